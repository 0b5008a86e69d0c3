package index

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// The index has a key of its own, which lies in etcd under the cluster's, like an actor's in its head.
// So a change of the cluster's key is one write, and a new leader needs no store to read the index.

// keyOwner stands where an actor's ID would.
const keyOwner = "index"

// loadKey fails with [keyring.ErrNoKey] if the controller lacks the cluster's key that wraps it.
func (w *Writer) loadKey(ctx context.Context) error {
	return w.scanRange(ctx, wrappedKey, wrappedKey+"\x00", func(kv *mvccpb.KeyValue) error {
		if err := json.Unmarshal(kv.Value, &w.wrapped); err != nil {
			return err
		}
		err := w.useKey()
		if errors.Is(err, keyring.ErrNoKey) && w.version.Heard() == 0 {
			w.wrapped, err = keyring.Wrapped{}, nil // An older leader has changed the cluster's key. This one has encrypted nothing.
		}
		return err
	})
}

// writeCipher returns nil while the index has no key or no version.
func (w *Writer) writeCipher() *keyring.Cipher {
	if w.version.Heard() == 0 {
		return nil
	}
	return w.cipher.Load()
}

func (w *Writer) useKey() error {
	ring, err := w.db.config.Keys.Ring(keyOwner, w.wrapped)
	if err == nil {
		w.storedBy = w.wrapped.By
		w.cipher.Store(ring.Own(keyOwner))
	}
	return err
}

// Rewrap puts the index's key under the cluster's key in use, and makes one if there is none. Later writes are encrypted
// if the version allows. It comes after [Writer.Load], and is for one goroutine.
func (w *Writer) Rewrap(ctx context.Context) error {
	wrapped, err := w.db.config.Keys.Rewrap(keyOwner, w.wrapped)
	if err != nil || wrapped.By == w.storedBy {
		return err
	}
	w.wrapped = wrapped // A write that fails can still land, so the next has the same key.
	if err := w.Commit(ctx, []Write{{key: wrappedKey, value: wrapped}}); err != nil {
		return err
	}
	return w.useKey()
}

// EncryptAll encrypts what was committed before the index had a key and a version. It leaves etcd to other writes for half of the time.
func (w *Writer) EncryptAll(ctx context.Context) error {
	var ops []clientv3.Op
	size := 0
	flush := func() error {
		began := time.Now()
		if err := w.transact(ctx, ops); err != nil {
			return err
		}
		ops, size = nil, 0
		return timers.Sleep(ctx, time.Since(began))
	}
	for _, prefix := range []string{actorKeys, requestKeys} {
		err := w.scanRange(ctx, prefix, clientv3.GetPrefixRangeEnd(prefix), func(kv *mvccpb.KeyValue) error {
			key := string(kv.Key)
			value, err := plainValue(key, kv.Value)
			if value == nil {
				return err
			}
			data, err := json.Marshal(encrypt(w.writeCipher(), value))
			if err != nil {
				return err
			}
			unchanged := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", kv.ModRevision)}
			ops, size = append(ops, clientv3.OpTxn(unchanged, []clientv3.Op{clientv3.OpPut(key, string(data))}, nil)), size+len(data)
			if len(ops) < maxTxnOps/2 && size < maxTxnBytes {
				return nil
			}
			return flush()
		})
		if err != nil {
			return err
		}
	}
	return flush()
}
