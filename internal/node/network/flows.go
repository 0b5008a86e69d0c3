package network

import (
	"fmt"
	"log/slog"
	"os"
)

const (
	// MaxFlows bounds the connections and UDP flows of one actor that the host tracks.
	MaxFlows = 16384
	// hostFlows is how many the host's table must have left for all else.
	hostFlows   = 4 * MaxFlows
	flowSetting = "/proc/sys/net/netfilter/nf_conntrack_max"
	flowCount   = "/proc/sys/net/netfilter/nf_conntrack_count"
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

// fitFlows is makeRoomForFlows for the worker's links. Only a worker in the host's first namespace may change that setting.
func (n *Node) fitFlows() {
	n.fitting.Lock()
	defer n.fitting.Unlock()
	n.mu.Lock()
	links := len(n.links)
	n.mu.Unlock()
	if err := Enter(n.ns, func() error { return makeRoomForFlows(flowSetting, links) }); err != nil && !n.warnedOfFlows {
		n.warnedOfFlows = true
		slog.Warn("actors can fill the host's table of flows: raise nf_conntrack_max", "error", err)
	}
}
