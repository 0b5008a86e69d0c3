package history

import (
	"slices"
	"time"
)

// A Kind says which feature an actor and its clients put to the test.
type Kind string

// The kinds.
const (
	Plain Kind = ""
	// DurableReplies is saved only by answering.
	DurableReplies Kind = "durable"
	// SelfSaving is saved only when it asks through its socket.
	SelfSaving Kind = "self-saving"
	// Sleeper is suspended after IdleAfter, and gets requests at about that moment.
	Sleeper Kind = "sleeper"
	// Large is stored in patches. It is often suspended, and then restored on demand.
	Large Kind = "large"
	// Huge has so much memory and so many files that faults fall into its restores.
	Huge Kind = "huge"
	// Hot changes so much that its cuts go to its follower. It is only for the stories that begin with "hot-".
	Hot Kind = "hot"
	// Branching is moved, forked and rolled back by calls that are broken off and repeated.
	Branching Kind = "branching"
	// Tenant belongs to a tenant, who runs commands in it while others try to.
	Tenant Kind = "tenant"
	// Resting runs only for a request, so most of its routine checkpoints find nothing to do.
	Resting Kind = "resting"
	// Cramped has filled its disk with a deleted file, and fits its memory only while its processes share pages.
	Cramped Kind = "cramped"
	// Threaded has many threads that mostly sleep, so that some wake during each cut.
	Threaded Kind = "threaded"
	// Holding has connections inside it, long transfers under way, and its turn in each kind of state that the kernel keeps.
	Holding Kind = "holding"
	// Locking is Holding with a POSIX lock on its disk. On one kernel that cannot run beside an instance that hangs, so it is only for stories without one.
	Locking Kind = "locking"
	// Imaged runs on an image that an admin keeps trying to remove.
	Imaged Kind = "image"
	// Streaming always has one connection open from the gateway, and one to the outside.
	Streaming Kind = "streaming"
	// DurableStreams is Streaming with durable connections. It needs an egress node, and no node of an earlier release.
	DurableStreams Kind = "durable-streams"
)

// RepliesDurably reports whether each reply waits for a commit.
func (k Kind) RepliesDurably() bool { return k == DurableReplies || k == DurableStreams }

// MayBurst reports whether an actor of the kind can be bursty too.
func (k Kind) MayBurst() bool {
	return slices.Contains([]Kind{Plain, DurableReplies, Huge, Tenant, Threaded, Holding, Streaming, DurableStreams}, k)
}

// Special lists the kinds that suit every story, but for the plain one.
var Special = []Kind{DurableReplies, SelfSaving, Sleeper, Large, Huge, Branching, Tenant, Resting, Cramped, Threaded, Imaged, Streaming, Holding}

// IdleAfter is the setting of a [Sleeper].
const IdleAfter = time.Second

// A Miss is a request through the gateway that the actor did not answer.
type Miss struct {
	Span
	Request uint64
	Why     string
	// Abandoned says that the client gave up, and Undelivered that the gateway said the actor has not seen it.
	Abandoned, Undelivered bool
}

// A Claim is a checkpoint that the program asked for when it had taken Writes, and had acknowledged.
// Its span holds that exchange.
type Claim struct {
	Span
	Epoch, Generation, Writes uint64
}

// A Mark is a generation whose cut is known to hold from Least to Most writes of an epoch.
type Mark struct {
	Generation, Epoch, Least, Most uint64
	// Passed is a later generation that holds more.
	Passed uint64
}

// A Repeat is a call made again, with its request id, some time after it had succeeded.
type Repeat struct {
	Span
	Verb  string
	First Span
	// Want is the first answer, and Got the new one or "" if none came.
	Want, Got string
	// Revived says that a fork which had been removed was there again.
	Revived bool
}

// A Fork is a copy that was made of the state Of.
type Fork struct {
	Span
	// Of is nil if a new instance of the parent came in between.
	Of *Mark
	// SameIdentity says that it had its parent's id or URL.
	SameIdentity bool
	// NoURL says that the call's answer had none.
	NoURL bool `json:",omitempty"`
	// Looks are its answers before and after a move. Nobody writes to it.
	Looks []Reply
	// Damage is what fsck reported.
	Damage []string
	Err    string `json:",omitempty"`
}

// A Command is a durable command whose output follows from its arguments.
type Command struct {
	Span
	// Streamed is all that arrived, and Result what the client made of it after the Gaps.
	Want, Streamed, Result string
	Gaps                   []string
	ExitCode               int
	Err                    string `json:",omitempty"`
}

// A Stream is a connection on which both sides send numbered blocks for some seconds.
type Stream struct {
	Span
	Outbound bool
	Blocks   int
	// Heard is set for one that has fresh random bytes under TLS, to when its actor last proved to have had all so far.
	Heard time.Duration `json:",omitempty"`
	// Bad describes a wrong byte at either end, and Err why it ended early.
	Bad, Err string `json:",omitempty"`
	// Orderly says that the early end looked like a close, and Silent that the client gave up waiting.
	Orderly, Silent bool `json:",omitempty"`
}

// A Probe is a call that its token must not be able to make.
type Probe struct {
	Span
	What    string
	Refused bool
}
