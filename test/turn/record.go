package main

import (
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
)

// A record is all that a run has done and seen. Its lists are in the order of their spans' ends, except where they say otherwise.
type record struct {
	span
	// Nodes gives the role of each node by its name.
	Nodes  map[string]string
	Agents map[string]*agentRecord
	Steps  []step
	// Series has the figures that must not grow, by name.
	Series map[string]*series
	// Broken says why the run has ended early, or why its last checks have failed.
	Broken string `json:",omitempty"`
}

type span struct{ Start, End time.Time }

func since(start time.Time) span { return span{start, time.Now()} }

// The kinds of steps.
const (
	drained  = "drain"
	stopped  = "stop"
	replaced = "replacement"
	died     = "death"
)

// A step is something that was done to a node. A worker's death lasts until its agents work again.
type step struct {
	span
	Kind, Node string
	// Cost names the work and the connections that a drain says it has lost.
	Cost      []string         `json:",omitempty"`
	Failovers []bench.Failover `json:",omitempty"`
	// Err says why an agent could not be followed through a death. The turn goes on.
	Err string `json:",omitempty"`
}

// An agentRecord is what was seen of one agent.
type agentRecord struct {
	Durable bool
	// Requests are those that the model has had, in the order of their arrival.
	Requests    []*request
	Probes      []probe
	Echoes      []echo
	Checkpoints []checkpoint
	Losses      []loss
	// Verified says that it has compared all its memory and files after the last step.
	Verified bool
}

// A request asks the model for one reply. Its span ends when the model stops sending.
type request struct {
	span
	// Reply counts the replies that the agent had read whole, and Conn tells its connections apart.
	Reply, Conn int
	// Failure is what ended the agent's last attempt early, and Wrong says which bytes were not those that had been sent.
	Failure, Wrong string `json:",omitempty"`
}

// A probe asks an agent through a gateway how far it has come.
type probe struct {
	span
	Turn uint64
	// Bad is what the agent has found wrong in its own state.
	Bad, Err string `json:",omitempty"`
}

// An echo is one connection through a gateway. Without an error, its client has closed it.
type echo struct {
	span
	// Longest is the longest wait for an answer.
	Longest time.Duration
	Err     string `json:",omitempty"`
	Wrong   bool   `json:",omitempty"`
}

// A checkpoint is a request for one. Without an error, it was acknowledged.
type checkpoint struct {
	span
	// Before is the agent's answer just before the request.
	Before     probe
	Generation uint64
	Err        string `json:",omitempty"`
}

// A loss is a rollback that the cluster has reported.
type loss struct {
	At, Cut    time.Time
	Generation uint64
}

// A series is one figure over time.
type series struct {
	// Noise is by how much it may rise without meaning anything.
	Noise  float64
	Points []point
}

type point struct {
	At    time.Time
	Value float64
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
