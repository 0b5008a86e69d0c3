package network

import (
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
)

const (
	// MaxFlows bounds the connections and UDP flows of one actor that the host tracks.
	MaxFlows = 16384
	// hostFlows is how many the host's table must have left for all else.
	hostFlows   = 4 * MaxFlows
	flowSetting = "/proc/sys/net/netfilter/nf_conntrack_max"
	// A flow is in the host's hash table twice, and the kernel drops one that would make a chain of 50 or more.
	bucketSetting, flowsPerBucket = "/proc/sys/net/netfilter/nf_conntrack_buckets", 4
	flowCount                     = "/proc/sys/net/netfilter/nf_conntrack_count"
)

func readNumber(path string) (n int, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(text), &n)
	}
	return n, err
}

// makeRoomForFlows raises the setting, if need be, so that no actor's flows are refused for those of the others.
// The kernel takes memory only for the flows that exist.
func makeRoomForFlows(setting string, links int) error {
	most, err := readNumber(setting)
	if err != nil {
		return err
	}
	if want := hostFlows + links*MaxFlows; most != 0 && most < want { // Zero is no limit.
		return os.WriteFile(setting, fmt.Append(nil, want), 0)
	}
	return nil
}

// makeBucketsForFlows raises the setting, if need be, so that chains stay short with the most flows. It goes by powers of two, as each change stops all tracking for a moment.
func makeBucketsForFlows(setting string, links int) error {
	buckets, err := readNumber(setting)
	if want := (hostFlows + links*MaxFlows) / flowsPerBucket; err == nil && buckets < want {
		return os.WriteFile(setting, fmt.Append(nil, 1<<bits.Len(uint(want-1))), 0)
	}
	return err
}

// fitFlows makes room and buckets for the worker's links. Only a worker in the host's first namespace may change those settings.
func (n *Node) fitFlows() {
	n.fitting.Lock()
	defer n.fitting.Unlock()
	n.mu.Lock()
	links := len(n.links)
	n.mu.Unlock()
	if err := Enter(n.ns, func() error {
		return errors.Join(makeRoomForFlows(flowSetting, links), makeBucketsForFlows(bucketSetting, links))
	}); err != nil && !n.warnedOfFlows {
		n.warnedOfFlows = true
		slog.Warn("actors can fill the host's table of flows: raise nf_conntrack_max and nf_conntrack_buckets", "error", err)
	}
}
