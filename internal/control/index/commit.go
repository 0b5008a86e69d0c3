package index

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/stet-run/stet/internal/base/version"
)

// A change is an encoded write. Its data is nil to delete the key.
type change struct {
	key  string
	data []byte
}

// Commit makes the writes in order, each only while this term lasts. With none, it still confirms that through a quorum.
// No value that a user's call has shaped can fail it: see [Writer.leaveOut].
func (w *Writer) Commit(ctx context.Context, entries []Write) error {
	for {
		txn, err := w.encodeFirst(entries)
		if err == nil {
			err = w.apply(ctx, txn)
		}
		if entries = entries[len(txn):]; err != nil || len(entries) == 0 {
			return err
		}
	}
}

// encodeFirst encodes as many of the first entries as go in one transaction.
func (w *Writer) encodeFirst(entries []Write) (txn []change, _ error) {
	seen := map[string]bool{} // Etcd does not take two writes of one key.
	size, tied := 0, false
	for i, e := range entries {
		full := len(txn) >= maxTxnOps-3 || size >= maxTxnBytes
		if seen[e.key] || full && (!tied || e.tied) || e.tied && i+1 < len(entries) && seen[entries[i+1].key] {
			break
		}
		if v, ok := e.value.(version.Version); ok {
			w.version.Raise(v)
		}
		c := change{key: e.key}
		if e.value != nil {
			var err error
			if c.data, err = json.Marshal(encrypt(w.writeCipher(), e.value)); err != nil && !w.leaveOut(&c, err) {
				return nil, err
			}
		}
		seen[e.key], tied = true, e.tied
		txn, size = append(txn, c), size+len(c.data)
	}
	return txn, nil
}

// apply makes one transaction, without the largest values if etcd refuses its size.
func (w *Writer) apply(ctx context.Context, txn []change) error {
	for {
		// Etcd answers a transaction without any operation from its local copy.
		ops, largest, incomplete := []clientv3.Op{clientv3.OpGet(leaderKey)}, &change{}, w.incomplete.Load()
		if incomplete {
			ops = append(ops, clientv3.OpDelete(completeKey))
		}
		for i, c := range txn {
			switch {
			case c.key == completeKey && incomplete:
			case c.data == nil:
				ops = append(ops, clientv3.OpDelete(c.key))
			default:
				ops = append(ops, clientv3.OpPut(c.key, string(c.data)))
			}
			if len(c.data) > len(largest.data) {
				largest = &txn[i]
			}
		}
		if err := w.transact(ctx, ops); !isTooLarge(err) || !w.leaveOut(largest, err) {
			return err
		}
	}
}

// isTooLarge knows the refusals of etcd and of gRPC below it. gRPC's code alone proves nothing: an overloaded server or proxy gives it too.
func isTooLarge(err error) bool {
	return errors.Is(err, rpctypes.ErrRequestTooLarge) || status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "message larger than max")
}

// leaveOut turns the write of an actor's or a call's entry into a deletion, and reports whether c is of that kind.
// Every later leader would fail at the same value, so the term goes on without it, as after a loss of the index:
// the next leader makes that actor's record from its head.
func (w *Writer) leaveOut(c *change, cause error) bool {
	isActor := strings.HasPrefix(c.key, actorKeys)
	if !isActor && !strings.HasPrefix(c.key, requestKeys) {
		return false
	}
	slog.Error("the index cannot take an entry, and does without it", "key", c.key, "bytes", len(c.data), "error", cause)
	if isActor {
		w.incomplete.Store(true)
	}
	c.data = nil
	return true
}

func (w *Writer) transact(ctx context.Context, ops []clientv3.Op) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	res, err := w.whileLeading(ctx).Then(ops...).Commit()
	if err != nil {
		return fmt.Errorf("write index: %w", err)
	} else if !res.Succeeded {
		return errDeposed
	}
	return nil
}
