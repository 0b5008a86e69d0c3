package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// Limits of an object.
const (
	// MinCopies is how many of a group's replicas must hold a blob before it is committed.
	MinCopies = 2
	// MinPart is the least size of any part of an upload but the last.
	MinPart = 5 << 20
	// MaxSize is the greatest size of an object.
	MaxSize = 256 << 30
)

// An Op is a kind of command.
type Op uint8

// The ops.
const (
	Put      Op = iota + 1 // set Key to Object, inside Upload if that is set
	Delete                 // remove Key
	Complete               // set Key to Parts of Upload, with Object's tag and time
	Abort                  // remove Upload and its parts
	Fence                  // make Blob void, and the earlier blobs of its node, unless already committed
	Close                  // refuse all commands and reads but the privileged; see package groups
	Reopen                 // undo Close
	Commit                 // unless Guard fails: remove Drop; and if Swap's condition holds, set Key to Object, if there is one, and make Swap
	Assemble               // Put of one extent that a client has sent to its holders. It takes effect once, through however many nodes it comes.
	Discard                // see to it that Assemble of Object fails, unless it has taken effect
	Move                   // make Transfer in the stripe of Key
	Relocate               // give a stripe the shards of Stripe, whatever their tickets, unless it has had other than its moves
)

// These ops are applied by package groups.
const (
	Split   Op = iota + 32 // keep only the keys of Span
	Release                // drop what was kept for the child of Span
)

// A Condition guards a change of a key. The zero value allows any.
type Condition struct {
	Absent  bool   `cbor:"1,keyasint,omitempty"`
	ETag    string `cbor:"2,keyasint,omitempty"` // "*" matches any object
	NotETag string `cbor:"3,keyasint,omitempty"`
}

// A Part is one entry of a request to complete an upload.
type Part struct {
	Number int
	ETag   string
}

// A Command is one entry of a group's log. However often it is proposed, it takes effect once.
type Command struct {
	Ticket Ticket `cbor:"1,keyasint"`
	// Oldest is the least N among the tickets that the proposer still waits for in this group.
	Oldest uint64 `cbor:"2,keyasint"`
	// Settled is an N up to which the proposer has committed or given up all its blobs in this group.
	Settled uint64 `cbor:"11,keyasint,omitempty"`

	Op        Op        `cbor:"3,keyasint"`
	Key       string    `cbor:"4,keyasint,omitempty"`
	Condition Condition `cbor:"5,keyasint,omitzero"`
	Object    Object    `cbor:"6,keyasint,omitzero"`
	// Holders lists, for each extent of Object, the replicas that have synced it.
	Holders [][]uint64 `cbor:"7,keyasint,omitempty"`
	Upload  string     `cbor:"8,keyasint,omitempty"`
	Parts   []Part     `cbor:"9,keyasint,omitempty"`
	Blob    Ticket     `cbor:"10,keyasint,omitzero"`
	// Privileged marks a command of an admin or of the store itself.
	Privileged bool `cbor:"12,keyasint,omitempty"`

	Swap *Swap    `cbor:"13,keyasint,omitempty"`
	Drop []string `cbor:"14,keyasint,omitempty"`
	// Guard, if set, fails the command once a recovery has changed its key.
	Guard *Guard `cbor:"15,keyasint,omitempty"`

	// Then has a [Commit] remove Drop after its swap, and only if that is made. Guard then fails nothing else.
	Then bool `cbor:"18,keyasint,omitempty"`
	// Stripe goes with an extent that is [Coded]. Unstored has the indexes of the shards that their holders lack.
	Stripe   *Stripe   `cbor:"20,keyasint,omitempty"`
	Unstored []int     `cbor:"21,keyasint,omitempty"`
	Transfer *Transfer `cbor:"22,keyasint,omitempty"`

	Span Span `cbor:"16,keyasint,omitzero"`
	// Founded says that the child of a [Split] exists already.
	Founded bool `cbor:"17,keyasint,omitempty"`
	// Staged is the group under which the blobs of Object were written.
	Staged int `cbor:"-"`
}

// A Guard fails if Key exists and does not hold Value inline.
type Guard struct {
	_          struct{} `cbor:",toarray"`
	Key, Value string
}

// A Swap sets a key to an inline object whose tag no other swap has.
type Swap struct {
	_         struct{} `cbor:",toarray"`
	Key       string
	Condition Condition
	Object    Object
}

// Keys returns the keys that a [Commit] reads or changes.
func (c *Command) Keys() (keys []string) {
	if c.Swap != nil {
		keys = append(keys, c.Swap.Key)
	}
	if c.Key != "" {
		keys = append(keys, c.Key)
	}
	if c.Guard != nil {
		keys = append(keys, c.Guard.Key)
	}
	return append(keys, c.Drop...)
}

// A session is what a group remembers of one proposing node.
type session struct {
	Run, Oldest uint64
	Results     map[uint64]Code
	Fence       Ticket
	// Spent has the blobs beyond Fence that have been dropped.
	Spent []Ticket `cbor:",omitempty"`
}

// void reports whether no later command can commit a blob of the session's node.
func (s *session) void(blob Ticket) bool {
	return blob.Compare(s.Fence) <= 0 || slices.Contains(s.Spent, blob)
}

func (s *session) fence(blob Ticket) {
	if blob.Compare(s.Fence) > 0 {
		s.Fence = blob
		s.Spent = slices.DeleteFunc(s.Spent, func(spent Ticket) bool { return spent.Compare(blob) <= 0 })
	}
}

// Effects are what a run of commands means for one replica's blobs.
type Effects struct {
	Wanted  []Extent // committed without this replica's copy
	Dropped []Ticket // never to be needed again
	// Released says that a child has copies of some of Dropped.
	Released bool
	// WantedShards and DroppedShards are the same for the holders of shards, who must be told.
	WantedShards, DroppedShards []KeyedShard
}

// A Txn applies a run of commands to a batch.
type Txn struct {
	Effects
	// Freed counts the inline bytes of the objects that were deleted or replaced.
	Freed int

	batch    *pebble.Batch
	space    Space
	span     Span
	replica  uint64
	sessions map[roster.NodeID]*session
	err      error // the first failure of the database
}

// Begin starts to apply commands for a replica. The batch must be indexed.
func (s Space) Begin(batch *pebble.Batch, replica uint64) *Txn {
	span, err := View{batch, s}.Span()
	return &Txn{batch: batch, space: s, span: span, err: err, replica: replica, sessions: map[roster.NodeID]*session{}}
}

// Finish completes the batch. After an error, neither the batch nor any result is valid.
func (t *Txn) Finish() error {
	for node, s := range t.sessions {
		t.set(t.space.session(node), s)
	}
	return t.err
}

// Apply runs a command in a group made of these replicas, or repeats its first result.
// A command that its proposer has given up on does nothing.
func (t *Txn) Apply(c *Command, replicas []uint64) Code {
	s := t.session(c.Ticket.Node)
	if c.Ticket.Run > s.Run {
		*s = session{Run: c.Ticket.Run, Results: map[uint64]Code{}, Fence: s.Fence, Spent: s.Spent}
	}
	if c.Ticket.Run < s.Run || c.Ticket.N < s.Oldest {
		return ErrUnavailable
	}
	if code, ok := s.Results[c.Ticket.N]; ok {
		return code
	}
	if c.Oldest > s.Oldest {
		s.Oldest = c.Oldest
		maps.DeleteFunc(s.Results, func(n uint64, _ Code) bool { return n < s.Oldest })
	}
	s.fence(Ticket{Node: c.Ticket.Node, Run: s.Run, N: c.Settled})
	code := t.run(c, replicas)
	s.Results[c.Ticket.N] = code
	return code
}

func (t *Txn) run(c *Command, replicas []uint64) Code {
	if t.moved(c) {
		return ErrMoved
	}
	switch c.Op {
	case Put:
		code := t.put(c, replicas)
		if code != 0 {
			t.drop(c.Object.Extents)
		}
		return code
	case Assemble, Discard:
		return t.assemble(c, replicas)
	case Move:
		return t.move(c.Key, c.Transfer)
	case Relocate:
		return t.relocate(*c.Stripe)
	case Delete:
		old, code := t.check(c)
		if code == 0 {
			t.remove(c.Key, old)
		}
		return code
	case Commit:
		return t.commit(c, replicas)
	case Complete:
		return t.complete(c)
	case Abort:
		if !t.exists(c.Upload) {
			return ErrNoUpload
		}
		t.closeUpload(c.Upload, t.parts(c.Upload))
	case Fence:
		t.session(c.Blob.Node).fence(c.Blob)
	case Reopen:
	default:
		t.note(fmt.Errorf("command of unknown kind %d: upgrade this node", c.Op))
	}
	return 0
}

func (t *Txn) put(c *Command, replicas []uint64) Code {
	if c.Upload != "" && !t.exists(c.Upload) {
		return ErrNoUpload
	}
	old, code := t.check(c)
	if code != 0 {
		return code
	}
	for i, e := range c.Object.Extents {
		copies := 0
		for _, holder := range c.Holders[i] {
			if slices.Contains(replicas, holder) {
				copies++
			}
		}
		if copies < MinCopies && e.Layout != Coded || t.session(e.Blob.Node).void(e.Blob) {
			return ErrVoid
		}
	}
	t.release(old)
	for i, e := range c.Object.Extents {
		if e.Layout == Coded {
			t.addStripe(c.Stripe, c.Unstored)
			continue
		}
		t.set(t.space.blob(e.Blob), e)
		if !slices.Contains(c.Holders[i], t.replica) {
			t.Wanted = append(t.Wanted, e)
		}
	}
	t.set(t.space.object(c.Key), c.Object)
	return 0
}

func (t *Txn) assemble(c *Command, replicas []uint64) Code {
	if old, _ := t.get(c.Key); old.ETag == c.Object.ETag {
		return 0
	}
	code := ErrVoid
	if c.Op == Assemble {
		code = t.put(c, replicas)
	}
	if code != 0 {
		if t.drop(c.Object.Extents); c.Stripe != nil {
			for _, shard := range c.Stripe.Shards {
				t.refuseShard(c.Key, shard)
			}
		}
	}
	return code
}

func (t *Txn) commit(c *Command, replicas []uint64) Code {
	if !c.Then {
		if code := t.removeAll(c.Drop, c.Guard); code != 0 || c.Swap == nil {
			return code
		}
	}
	code := t.swap(c, replicas)
	if code == 0 && c.Then {
		_ = t.removeAll(c.Drop, c.Guard) // The swap stands.
	}
	return code
}

func (t *Txn) removeAll(keys []string, guard *Guard) Code {
	if guard != nil {
		if o, found := t.get(guard.Key); found && string(o.Inline) != guard.Value {
			return ErrPrecondition
		}
	}
	for _, key := range keys {
		if old, found := t.get(key); found {
			t.remove(key, old)
		}
	}
	return 0
}

func (t *Txn) swap(c *Command, replicas []uint64) Code {
	old, code := t.check(&Command{Key: c.Swap.Key, Condition: c.Swap.Condition})
	if old.ETag == c.Swap.Object.ETag { // A client has sent it through two nodes.
		t.drop(c.Object.Extents)
		return 0
	}
	if code == 0 && c.Key != "" {
		code = t.put(c, replicas)
	}
	if code != 0 {
		t.drop(c.Object.Extents)
		return code
	}
	t.release(old)
	t.set(t.space.object(c.Swap.Key), c.Swap.Object)
	return 0
}

func (t *Txn) complete(c *Command) Code {
	if !t.exists(c.Upload) {
		return ErrNoUpload
	}
	old, code := t.check(c)
	if code != 0 {
		return code
	}
	upload, _ := t.get(c.Upload)
	whole := Object{ETag: c.Object.ETag, Modified: c.Object.Modified, Header: upload.Header}
	unused := t.parts(c.Upload)
	for i, p := range c.Parts {
		key := PartKey(c.Upload, p.Number)
		part, ok := unused[key]
		switch {
		case !ok || part.ETag != p.ETag:
			return ErrInvalidPart
		case part.Size < MinPart && i < len(c.Parts)-1:
			return ErrSmallPart
		}
		delete(unused, key)
		whole.Size += part.Size
		whole.Extents = append(whole.Extents, part.Extents...)
	}
	if whole.Size > MaxSize {
		return ErrTooLarge
	}
	for _, p := range c.Parts {
		t.remove(PartKey(c.Upload, p.Number), Object{})
	}
	t.closeUpload(c.Upload, unused)
	t.release(old)
	t.set(t.space.object(c.Key), whole)
	return 0
}

func (t *Txn) closeUpload(upload string, parts map[string]Object) {
	for key, part := range parts {
		t.remove(key, part)
	}
	t.remove(upload, Object{})
}

func (t *Txn) parts(upload string) map[string]Object {
	prefix, parts := PartsPrefix(upload), map[string]Object{}
	t.note(record.Scan(t.batch, t.space.object(prefix), func(key, value []byte) error {
		var part Object
		err := record.Decode(value, &part)
		parts[prefix+string(key)] = part
		return err
	}))
	return parts
}

// check returns the object that c would replace, and whether its condition holds.
func (t *Txn) check(c *Command) (Object, Code) {
	old, found := t.get(c.Key)
	switch want := c.Condition; {
	case want.ETag != "" && !found:
		return old, ErrNotFound
	case found && (want.Absent || want.NotETag != "" && want.NotETag == old.ETag),
		want.ETag != "" && want.ETag != "*" && want.ETag != old.ETag:
		return old, ErrPrecondition
	}
	return old, 0
}

func (t *Txn) remove(key string, o Object) {
	t.release(o)
	t.note(t.batch.Delete(t.space.object(key), nil))
}

// release gives up the bytes of an object that is deleted or replaced.
func (t *Txn) release(o Object) {
	t.Freed += len(o.Inline)
	t.drop(o.Extents)
}

func (t *Txn) drop(extents []Extent) {
	for _, e := range extents {
		if e.Layout != Unnamed && e.Size >= blob.MinDirect { // Another node may yet propose to assemble it.
			if s := t.session(e.Blob.Node); !s.void(e.Blob) {
				s.Spent = append(s.Spent, e.Blob)
			}
		}
		if e.Layout == Coded {
			t.dropStripe(e.Blob)
			continue
		}
		t.note(t.batch.Delete(t.space.blob(e.Blob), nil))
		t.Dropped = append(t.Dropped, e.Blob)
	}
}

func (t *Txn) session(node roster.NodeID) *session {
	s := t.sessions[node]
	if s == nil {
		s = &session{}
		_, err := record.Load(t.batch, t.space.session(node), s)
		t.note(err)
		t.sessions[node] = s
	}
	return s
}

func (t *Txn) get(key string) (o Object, found bool) {
	found, err := record.Load(t.batch, t.space.object(key), &o)
	t.note(err)
	return o, found
}

func (t *Txn) exists(key string) bool {
	_, found := t.get(key)
	return found
}

func (t *Txn) set(key []byte, v any) { t.note(t.batch.Set(key, record.Encode(v), nil)) }

func (t *Txn) note(err error) {
	if t.err == nil {
		t.err = err
	}
}
