package catalog

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/roster"
)

// A Plan says where a client sends the shards of one object, or its copies.
type Plan struct {
	_ struct{} `cbor:",toarray"`
	// Group commits the object. Bin is what its holders file it under, which for copies is the group.
	Group, Bin int
	// Blob is the extent's ticket.
	Blob Ticket
	Size int64
	Code erasure.Code
	// Nodes has the holder of each shard, and then the spares. An index into it is a slot.
	Nodes []roster.NodeID
	// Spares has, for each shard, the slot that may take it instead, or zero. It may be empty.
	Spares []int
	// Leave has the room that each slot's node must keep. It may be nil.
	Leave []int64
}

// Extent returns a shard as its holder's directory knows it.
func (p *Plan) Extent(shard int) Extent {
	e := Extent{Blob: p.Blob, Size: p.Code.ShardSize(p.Size)}
	if !p.Code.IsCopies() {
		e.Blob.N += uint64(shard)
	}
	return e
}

// Tickets returns how many a plan takes, from Blob on.
func (p *Plan) Tickets() int { return 2 * p.Code.Shards() }

// Rebuilt returns the ticket of a shard that is committed without a receipt. No client can write under it, so bytes that come too late for the check of parity are never used.
func (p *Plan) Rebuilt(shard int) Ticket { return p.Extent(p.Code.Shards() + shard).Blob }

// Allows reports whether a shard may go to a slot.
func (p *Plan) Allows(shard, slot int) bool {
	return shard >= 0 && shard < p.Code.Shards() && (slot == shard || slot > 0 && shard < len(p.Spares) && slot == p.Spares[shard])
}

// ETag returns the tag of the plan's object, which no other has. It has the form of a multipart upload's, as it is no MD5.
func (p *Plan) ETag() string {
	sum := sha256.Sum256(p.Blob.appendTo(nil))
	return hex.EncodeToString(sum[:16]) + "-1"
}

// A Receipt is a node's word that it has synced a shard.
type Receipt struct {
	_     struct{} `cbor:",toarray"`
	Shard int
	// Holder is the node's ID, or for a copy, its replica's.
	Holder uint64
	// Sum is the CRC32C of the shard, and Fold its fold.
	Sum  uint32
	Fold uint64
}

// A Location says where a client reads the shards of one object.
type Location struct {
	_     struct{} `cbor:",toarray"`
	Bin   int
	Size  int64
	Code  erasure.Code
	Nodes []roster.NodeID
	Blobs []Ticket
}
