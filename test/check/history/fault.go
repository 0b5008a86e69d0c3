package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

// The kinds of fault that leave a node's memory and disk alone. The judge takes
// any other kind, such as "kill", as one that may end the node's actors.
const (
	Clock   = "clock"
	Isolate = "isolate"
	Pause   = "pause"
	Hang    = "hang"
	Restart = "restart"
	// Terminate is a planned restart: the process gets SIGTERM, and is started again once it has ended.
	Terminate = "terminate"
	// Tracer kills the process that holds threads in a pause.
	Tracer = "tracer"
	// Spoil damages the copies that a worker keeps of stored data.
	Spoil = "spoil"
	// Neighbour runs an actor that takes all it can get.
	Neighbour = "neighbour"
)

// Wipe empties a node's disk, OldDisk puts back an earlier copy of it, and Recover rebuilds the store from a node's last copy.
const (
	Wipe    = "wipe"
	OldDisk = "old-disk"
	Recover = "recover"
)

// HungDisk has every write to a node's disk wait.
const HungDisk = "hung-disk"

// ShortOfRoom leaves a store room for the live data, and not for their history.
const ShortOfRoom = "short-of-room"

// Egress is the role of the nodes that a cluster does not list. Their names begin with it.
const Egress = "egress"

// A Fault lasts from just before it was injected until it had been undone.
type Fault struct {
	Span
	Kind, Node string
	// Peers limits an isolation to some roles and nodes, and Direction to "in" or "out".
	Peers     []string `json:",omitempty"`
	Direction string   `json:",omitempty"`
	// Slow says that it only throttles the traffic.
	Slow bool `json:",omitempty"`
}

// ReadFaults adds faults that someone else injected, from JSON objects such as
//
//	{"start": 1799105400.2, "end": 1799105412, "kind": "kill", "nodes": ["worker-1"]}
//
// Times are Unix seconds. Without an end, a fault lasts to the end of the run.
func (h *History) ReadFaults(r io.Reader) error {
	since := func(unix float64) time.Duration { return time.UnixMicro(int64(unix * 1e6)).Sub(h.Began) }
	lines := json.NewDecoder(r)
	lines.DisallowUnknownFields()
	for n := 1; ; n++ {
		var line struct {
			Start, End   float64
			Kind         string
			Nodes, Peers []string
		}
		if err := lines.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("fault %d: %w", n, err)
		}
		span := Span{since(line.Start), h.Ended}
		if line.End != 0 {
			span.End = since(line.End)
		}
		if line.Start == 0 || line.Kind == "" || len(line.Nodes) == 0 || span.Length() < 0 {
			return fmt.Errorf("fault %d: give it a kind, nodes, and a start before its end", n)
		}
		for _, node := range line.Nodes {
			if strings.HasPrefix(node, Egress) {
				h.Roles[node] = Egress
			}
			if h.Roles[node] == "" {
				return fmt.Errorf("fault %d: no node %.80q: use the names in 'stet node ls', or egress-N", n, node)
			}
			if span.Overlaps(Span{0, h.Ended}) {
				h.Faults = append(h.Faults, Fault{Span: span, Kind: line.Kind, Node: node, Peers: line.Peers})
			}
		}
	}
}
