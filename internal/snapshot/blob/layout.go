package blob

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
)

// On Stet's own store a client sends a large object straight to its holders, as shards or as copies:
//
//  1. POST KEY?plan=SIZE gives a [Layout].
//  2. PUT KEY?shard=I&slot=J, with the layout's token, gives a receipt. Any node passes it on to the one in that slot.
//     Or PUT KEY?whole takes the object itself, for the node to code and send, and gives all receipts.
//  3. POST KEY?finish, with the token and the receipts, commits the object. It may go to any nodes, and takes effect once.
//
// A GET with [LayoutHeader] gives, for an object that has shards, a layout in place of the bytes. GET KEY?shard=I then reads from their holders.
const (
	// MinDirect and MaxDirect bound the size of such an object.
	MinDirect, MaxDirect = 512 << 10, 16 << 20

	// The parameters of those requests.
	PlanParam, ShardParam, SlotParam, WholeParam, FinishParam = "plan", "shard", "slot", "whole", "finish"

	// NodeHeader is how a node that takes them says which it is.
	NodeHeader = "Stet-Node"
	// The headers that carry a layout, its token, each receipt and a shard's checksum.
	LayoutHeader, TokenHeader, ReceiptHeader, SumHeader = "Stet-Layout", "Stet-Token", "Stet-Receipt", "X-Amz-Checksum-Crc32c"

	// SpokenForCode is how a node refuses a shard that would not leave the room which its upload asks to.
	SpokenForCode = "SpokenFor"
)

// A Layout says where the shards of an object are, or are to go.
type Layout struct {
	_     struct{} `cbor:",toarray"`
	Token string
	Size  int64
	Code  erasure.Code
	// Nodes has the holder of each shard, and then any spares. An index into it is a slot.
	Nodes []uint64
	// Spares has, for each shard, the slot that may take it instead, or zero. It may be empty. A slot takes one shard at most.
	Spares []int
}

// String returns the value of a [LayoutHeader].
func (l Layout) String() string {
	raw, _ := cbor.Marshal(l) // Plain data cannot fail.
	return base64.RawURLEncoding.EncodeToString(raw)
}

func parseLayout(header string) (*Layout, error) {
	var l Layout
	raw, err := base64.RawURLEncoding.DecodeString(header)
	if err != nil || cbor.Unmarshal(raw, &l) != nil || !l.Code.Valid() || l.Size <= 0 || len(l.Nodes) < l.Code.Shards() ||
		slices.ContainsFunc(l.Spares, func(slot int) bool { return slot < 0 || slot >= len(l.Nodes) }) {
		return nil, errors.New("the store has sent a malformed layout")
	}
	return &l, nil
}

// fewestDirect is the least number of endpoints with which a client reaches holders itself. Fewer are not all of a store's nodes.
const fewestDirect = 3

// direct reports whether the store takes and gives shards, and this client can make use of that.
func (b *bucket) direct() bool { return b.named.Load() && len(b.endpoints) >= fewestDirect }

// endpointOf returns the endpoint of a node, or nil if that is unknown or suspect. It then has those probed which may be it.
func (b *bucket) endpointOf(node uint64) *endpoint {
	if known, ok := b.nodes.Load(node); ok {
		if e := known.(*endpoint); e.router.node.Load() == node {
			if !e.suspect.Load() {
				return e
			} else if e.probing.CompareAndSwap(false, true) {
				go b.probe(e)
			}
			return nil
		}
	}
	b.introductions.Do(func() {
		for _, e := range b.endpoints {
			if e.router.node.Load() != 0 {
				continue
			}
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), attemptTime)
				defer cancel()
				_, _ = e.exchange(ctx, http.MethodHead, "", "", nil, nil) // Any answer tells.
			}()
		}
	})
	return nil
}

// exchange makes a request whose answer has only headers. It does not keep body.
func (e *endpoint) exchange(ctx context.Context, method, key, query string, header http.Header, body []byte) (answer http.Header, _ error) {
	err := e.call(ctx, strings.ToLower(method), key, func(*s3.Client) error {
		resp, err := e.request(ctx, method, key, query, header, body)
		if err != nil {
			return err
		}
		answer = resp.Header
		return resp.Body.Close()
	})
	return answer, err
}
