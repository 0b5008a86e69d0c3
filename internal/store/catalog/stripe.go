package catalog

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/record"
)

// A Stripe says where the shards of a [Coded] extent are. They lie on any of the store's nodes, each on another.
type Stripe struct {
	_ struct{} `cbor:",toarray"`
	// ID is the extent's blob, and Key that of its object, which has no other extent.
	ID     Ticket
	Key    string
	Size   int64
	Code   erasure.Code
	Shards []Shard
	// Moves counts the changes of Shards.
	Moves int
}

// A Shard is a blob on one node. One that moves gets a new ticket, so a ticket that a node has lost never becomes its own again.
type Shard struct {
	_ struct{} `cbor:",toarray"`
	// Holder is a member's name. So the shard stays with a disk that rejoins under a new ID, and an empty disk knows what to rebuild.
	Holder string
	Blob   Ticket
	// Sum is the CRC32C of its bytes, or zero if that is unknown. Fold is their fold, which the other shards' imply.
	Sum  uint32
	Fold uint64
}

// Matches reports whether bytes with this sum and fold are the shard's.
func (s Shard) Matches(sum uint32, fold uint64) bool {
	return fold == s.Fold && (sum == s.Sum || s.Sum == 0)
}

// Extent returns a shard as its holder's directory knows it.
func (s *Stripe) Extent(shard int) Extent {
	return Extent{Blob: s.Shards[shard].Blob, Size: s.Code.ShardSize(s.Size)}
}

// A KeyedShard is a shard with its object's key.
type KeyedShard struct {
	Key string
	Shard
}

// A Holding names a shard and its stripe.
type Holding struct {
	_            struct{} `cbor:",toarray"`
	Stripe, Blob Ticket
}

// A Transfer puts a shard that its holder has synced in the place of another, unless the stripe has had other than so many moves.
type Transfer struct {
	_            struct{} `cbor:",toarray"`
	Stripe       Ticket
	Moves, Shard int
	To           Shard
}

// A stripe is recorded under its ID, and each of its shards under its holder. Both belong to the group of its key.
func (s Space) stripe(id Ticket) []byte       { return id.appendTo([]byte(s + "c")) }
func (s Space) holdings(holder string) []byte { return []byte(string(s) + "h" + holder + "\x00") }
func (s Space) holding(shard Shard) []byte    { return shard.Blob.appendTo(s.holdings(shard.Holder)) }

// addStripe records a new stripe, of which the shards with the given indexes were never stored.
func (t *Txn) addStripe(s *Stripe, unstored []int) {
	t.set(t.space.stripe(s.ID), s)
	for i, shard := range s.Shards {
		t.set(t.space.holding(shard), Holding{Stripe: s.ID, Blob: shard.Blob})
		if slices.Contains(unstored, i) {
			t.WantedShards = append(t.WantedShards, KeyedShard{s.Key, shard})
		}
	}
}

func (t *Txn) loadStripe(id Ticket) (s Stripe) {
	_, err := record.Load(t.batch, t.space.stripe(id), &s)
	t.note(err)
	return s
}

func (t *Txn) dropStripe(id Ticket) {
	s := t.loadStripe(id)
	for _, shard := range s.Shards {
		t.dropShard(s.Key, shard)
	}
	t.note(t.batch.Delete(t.space.stripe(id), nil))
}

func (t *Txn) dropShard(key string, shard Shard) {
	t.note(t.batch.Delete(t.space.holding(shard), nil))
	t.DroppedShards = append(t.DroppedShards, KeyedShard{key, shard})
}

// refuseShard drops a shard whose command has failed, unless a [Relocate] has put it to use.
func (t *Txn) refuseShard(key string, shard Shard) {
	if !t.inUse(shard) {
		t.dropShard(key, shard)
	}
}

func (t *Txn) inUse(shard Shard) bool {
	used, err := record.Load(t.batch, t.space.holding(shard), &Holding{})
	t.note(err)
	return used
}

// relocate orders no deletion, and leaves that to the holders' audits.
func (t *Txn) relocate(next Stripe) Code {
	s := t.loadStripe(next.ID)
	if s.Moves != next.Moves || s.Shards == nil || slices.ContainsFunc(next.Shards, func(o Shard) bool { return t.inUse(o) && !slices.Contains(s.Shards, o) }) {
		return ErrVoid
	}
	for i, shard := range s.Shards {
		t.note(t.batch.Delete(t.space.holding(shard), nil))
		if found := next.Shards[i].Blob; found != shard.Blob {
			t.session(found.Node).fence(found)
		}
	}
	next.Moves++
	t.addStripe(&next, nil)
	return 0
}

func (t *Txn) move(key string, m *Transfer) Code {
	s, i := t.loadStripe(m.Stripe), m.Shard
	if i >= len(s.Shards) || s.Moves != m.Moves || t.session(m.To.Blob.Node).void(m.To.Blob) || slices.ContainsFunc(s.Shards, func(o Shard) bool { return o.Holder == m.To.Holder }) {
		t.refuseShard(key, m.To)
		return ErrVoid
	}
	t.dropShard(key, s.Shards[i])
	s.Shards[i], s.Moves = m.To, s.Moves+1
	t.addStripe(&s, nil)
	return 0
}

// A ShardQuery asks a group about its stripes.
type ShardQuery struct {
	// Holder, if set, asks for all that this node should hold, or if Limit is positive, for so many.
	Holder string `cbor:",omitempty"`
	Limit  int    `cbor:",omitempty"`
	// Stripes asks for those of these that exist.
	Stripes []Ticket `cbor:",omitempty"`
}

// A ShardReport answers a [ShardQuery] as of one instant.
type ShardReport struct {
	Holdings []Holding `cbor:",omitempty"`
	// Fences comes with all of a node's holdings, unless the group is closed. It has the newest void ticket of each node that has one.
	Fences  []Ticket `cbor:",omitempty"`
	Stripes []Stripe `cbor:",omitempty"`
}

// Void reports whether a blob that is not among the holdings never will be.
func (r *ShardReport) Void(blob Ticket) bool {
	return slices.ContainsFunc(r.Fences, func(fence Ticket) bool { return fence.Node == blob.Node && blob.Compare(fence) <= 0 })
}

var errEnough = errors.New("enough")

// Shards answers a query.
func (v View) Shards(q ShardQuery) (r ShardReport, _ error) {
	for _, id := range q.Stripes {
		var s Stripe
		if found, err := record.Load(v.Reader, v.Space.stripe(id), &s); err != nil {
			return r, err
		} else if found {
			r.Stripes = append(r.Stripes, s)
		}
	}
	if q.Holder == "" {
		return r, nil
	}
	err := record.Each(v.Reader, v.Space.holdings(q.Holder), func(h Holding) error {
		if r.Holdings = append(r.Holdings, h); len(r.Holdings) == q.Limit {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return r, nil
	} else if err == nil {
		err = record.Each(v.Reader, []byte(v.Space+"s"), func(s session) error {
			r.Fences = append(r.Fences, s.Fence)
			return nil
		})
	}
	return r, err
}

// Stripes calls visit for every stripe of the group.
func (v View) Stripes(visit func(Stripe)) error {
	return record.Each(v.Reader, []byte(v.Space+"c"), func(s Stripe) error {
		visit(s)
		return nil
	})
}

// Holders returns the names of the nodes that should hold any of the group's shards.
func (v View) Holders() (names []string, _ error) {
	prefix := []byte(v.Space + "h")
	it, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: record.After(prefix)})
	if err != nil {
		return nil, err
	}
	for ok := it.First(); ok; ok = it.SeekGE(record.After(v.Space.holdings(names[len(names)-1]))) {
		name, _, _ := bytes.Cut(it.Key()[len(prefix):], []byte{0})
		names = append(names, string(name))
	}
	return names, it.Close()
}
