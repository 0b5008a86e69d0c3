// Package history holds what the checker's clients sent and got back, and the
// faults that were injected meanwhile. It is all that the judge knows.
//
// Every time is a reading of the recorder's monotonic clock, counted from Began.
package history

import (
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// A Span is the time from just before a call to just after its return.
type Span struct{ Start, End time.Duration }

// Overlaps reports whether the spans share an instant.
func (s Span) Overlaps(o Span) bool { return s.Start <= o.End && o.Start <= s.End }

// Times returns the span, also of a type that embeds it.
func (s Span) Times() Span { return s }

// Length returns how long the span lasted.
func (s Span) Length() time.Duration { return s.End - s.Start }

// A History is one run.
type History struct {
	Began time.Time
	Ended time.Duration
	// Roles gives each node's role.
	Roles     map[string]string
	Actors    map[string]*Actor
	Handovers []Handover
	Accesses  []Access
	// Entries are the keys that Listings look for, by their numbers.
	Entries  []Entry
	Listings []Listing
	Probes   []Probe
	Errands  []Errand
	Faults   []Fault
	// Stories counts those that were played, by name.
	Stories map[string]int `json:",omitempty"`
	// ImageRemovals are the calls that succeeded in removing an image which an actor had.
	ImageRemovals []Span
	// Unhealthy has, by worker, the listings which called it that. The leader then moves its actors.
	Unhealthy map[string][]Span `json:",omitempty"`
	// Mended are the times at which the whole cluster was seen to work.
	Mended []time.Duration
	// Stuck says what did not come back by itself once all faults had ended.
	Stuck []string
}

// An Actor is all that was seen of one actor. Each list is in the order of its ends.
type Actor struct {
	Kind Kind
	// Bursty says that it keeps turning hot and calm, and that each instance tells its word on every channel.
	Bursty bool `json:",omitempty"`
	// Instances are by epoch.
	Instances map[uint64]Instance
	Replies   []Reply
	// Denials are the requests for which the gateway said that there is no such actor.
	Denials []Span
	Misses  []Miss
	Acks    []Ack
	Views   []View
	Heads   []Head
	// Blanks are the answers of inspect that said it does not know the generation.
	Blanks []Span
	// Commits has each distinct entry that any head listed.
	Commits       []Commit
	Beats         []Beat
	Words         []Word
	Confirmations []Confirmation `json:",omitempty"`
	// Damage is what fsck reported.
	Damage []string
	// Pinned is the generation that got a label before the first fault, and Kept the one that had it after the last.
	Pinned, Kept uint64
	// Listed says that the run got as far as asking.
	Listed bool
	// Log is its output after the last fault.
	Log *Log `json:",omitempty"`

	// Each of these is filled for one [Kind].
	Claims   []Claim
	Repeats  []Repeat
	Forks    []Fork
	Commands []Command
	Streams  []Stream
}

// An Instance is what the program noted when it found itself in a new epoch.
type Instance struct {
	Epoch uint64
	Node  string
	// Generation is the one that it was told it came from.
	Generation uint64
	// Parent is the epoch that its memory was last in, and Writes its count then.
	Parent, Writes uint64
	// Nonce is drawn at that moment.
	Nonce uint64
}

// A Reply answers a request through the gateway. Every request is a write.
type Reply struct {
	Span
	Epoch, Nonce uint64
	// Writes counts the requests that the program remembers, with this one.
	Writes uint64
	// Gap is the longest that the program stood still since it last replied.
	Gap time.Duration
	// Bad is the first disagreement that it found among its memory, files and processes.
	Bad string `json:",omitempty"`
	// Request numbers the client's requests. Bit n of Took says that the program has had the nth before this one.
	Request, Took uint64
	// Twice is the last request that reached it a second time, or 0.
	Twice uint64 `json:",omitempty"`
	// Interrupted counts its calls that failed with EINTR, though it handles no signal, and Shortened its transfers that ended early.
	Interrupted, Shortened uint64 `json:",omitempty"`
}

// A Log is a read of the program's output, in which each write has a line with its count.
type Log struct {
	Span
	// Lines counts those that stand in order from the start, and Bad is the first that does not.
	Lines uint64
	Bad   string `json:",omitempty"`
}

// An Ack is an acknowledged checkpoint.
type Ack struct {
	Span
	Generation, Epoch uint64
}

// A View is an answer of inspect.
type View struct {
	Span
	State                           string
	Epoch, Generation, RestoredFrom uint64
	// Live says that the figures come from a running instance.
	Live bool
	// Pause is its last pause by its worker's own account.
	Pause time.Duration
	// Age is that of its last committed cut, if it has one.
	Age *time.Duration `json:",omitempty"`
	// FollowerAge is that of a later cut on its follower, if there is one.
	FollowerAge *time.Duration `json:",omitempty"`
	// Loss is the last rollback that nobody asked for, if any.
	Loss *Loss `json:",omitempty"`
}

// A Loss is an instance on a node that went back to a generation.
type Loss struct {
	Node       string
	Generation uint64
	// Cut is the instant that the generation is said to hold, by the wall clock.
	Cut time.Time `json:",omitzero"`
}

// A Head is a read of the actor's head from the store.
type Head struct {
	Span
	Epoch, Generation uint64
	Node              string
	Suspended         bool `json:",omitempty"`
}

// A Commit is a generation in a head, with the epoch that uploaded its manifest.
type Commit struct {
	Generation, Epoch uint64
	Manifest          string
}

// A Beat is a datagram that reached the outside service.
type Beat struct {
	At    time.Duration
	Epoch uint64
	// After is the time in the last answer that the program had when it sent this.
	After time.Duration
	// Carried says that it was a line on a connection, which a later instance may deliver.
	Carried bool `json:",omitempty"`
	// Stream is when that connection began.
	Stream time.Duration `json:",omitempty"`
	// Line is its number there. The program had sent From lines when it found itself in the epoch Noticed.
	Line, From int    `json:",omitempty"`
	Noticed    uint64 `json:",omitempty"`
}

// A Handover is a call that may replace instances but must lose nothing: a move,
// suspend or drain. It concerns one Actor, one Node, or with neither every actor.
// A rollback is noted as one too, and loses what came after its Target.
type Handover struct {
	Span
	Verb, Actor, Node string
	Err               string `json:",omitempty"`
	Target            *Mark  `json:",omitempty"`
	// To is the worker that a move asked for, if any.
	To string `json:",omitempty"`
	// Force lets a drain stop the actors that remain at its timeout.
	Force bool `json:",omitempty"`
	// Aborted says that the call ran to its end and reported a loss.
	Aborted bool `json:",omitempty"`
	// Ended are the connections that a drain said it had to end.
	Ended []string `json:",omitempty"`
}

// Rebalancing is the verb for a time in which the cluster may move any of a node's actors, and need not move all.
const Rebalancing = "rebalancing"

// An Outcome is how a call on the store ended.
type Outcome string

// The outcomes.
const (
	Done    Outcome = "done"
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
)

// An Access is a read of a key in the store, or a swap from Old. No value is
// written twice, and "" stands for no object.
type Access struct {
	Span
	Key, Old, Value string
	Swap            bool
	Outcome         Outcome
}

// An Entry is a key that is put once, and later deleted.
type Entry struct{ Put, Delete Change }

// A Change has the times at which a call began and was acknowledged. Each is 0 if that never happened.
type Change struct{ Began, Done time.Duration }

// A Listing has the numbers of the entries that the store listed.
type Listing struct {
	Span
	Entries []int
}

// Save writes the history to a file.
func (h *History) Save(path string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// Load reads what Save wrote.
func Load(path string) (*History, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	h := &History{}
	if err := json.Unmarshal(data, h); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return h, nil
}
