package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

type hostContent struct{ *bytes.Reader }

func (hostContent) Close() error { return nil }

func putHostFile(ctx context.Context, s blob.Store, hash string, content []byte) error {
	return packstore.New(s).PutHostFile(ctx, hash, func() (packstore.Content, error) { return hostContent{bytes.NewReader(content)}, nil })
}

type recordedPut struct {
	key  string
	data []byte
	cond blob.Condition
}

// A watchedStore tells of each put before it makes it.
type watchedStore struct {
	blob.Store
	before func(recordedPut)
}

func (s watchedStore) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	s.before(recordedPut{key, data, cond})
	return s.Store.Put(ctx, key, data, cond)
}

// putsOf returns the writes that would store content under a hash.
func putsOf(t *testing.T, hash string, content []byte) (puts []recordedPut) {
	must(0, putHostFile(t.Context(), watchedStore{blobtest.NewMemory(), func(p recordedPut) { puts = append(puts, p) }}, hash, content))
	return puts
}

// Before and after each write of a sound worker, another tries all those of wrong files.
func TestAWorkerStoresNoWrongHostFile(t *testing.T) {
	t.Parallel()
	c, ctx := startKeyedCluster(t, 3), t.Context()
	owner, other := c.clientWith(c.key.ForWorker("owner")), c.clientWith(c.key.ForWorker("other"))
	put := func(s blob.Store, p recordedPut) error {
		return packstore.New(s).PutPack(ctx, p.key, p.data, p.cond, func() {})
	}
	for _, size := range []int{0, 5, packstore.PartBytes, 2*packstore.PartBytes + 5} {
		content := make([]byte, size)
		if size == packstore.PartBytes { // Its first part is large enough for a direct upload.
			must(rand.NewChaCha8([32]byte{}).Read(content[:blob.MinDirect]))
		}
		hash := fmt.Sprintf("%x", sha256.Sum256(content))
		right, wrong := putsOf(t, hash, content), putsOf(t, hash, []byte("short"))
		for at := 0; at < size; at += packstore.PartBytes {
			changed := slices.Clone(content)
			changed[at]++
			wrong = append(wrong, putsOf(t, hash, changed)...)
		}
		for _, p := range right {
			wrong = append(wrong, recordedPut{key: p.key, data: p.data})
		}
		for done := range len(right) + 1 {
			for _, p := range wrong {
				if done < len(right) && slices.ContainsFunc(right[:done+1], func(r recordedPut) bool { return r.cond == p.cond && bytes.Equal(r.data, p.data) }) {
					continue
				}
				if err := put(other, p); !errors.Is(err, blob.ErrNotOwner) {
					t.Fatalf("%d bytes, after %d writes: a put of %s gave %v", size, done, p.key, err)
				}
			}
			if done < len(right) {
				if _, err := other.Commit(ctx, blob.Commit{Key: right[done].key, Data: []byte("x")}); !errors.Is(err, blob.ErrNotOwner) {
					t.Fatalf("a commit gave %v", err)
				}
				if must(0, put(owner, right[done])); other.Delete(ctx, right[done].key) == nil {
					t.Fatalf("it has deleted %s", right[done].key)
				}
			}
		}
		var got bytes.Buffer
		if err := packstore.New(c.admin).GetHostFile(ctx, hash, &got); err != nil || !bytes.Equal(got.Bytes(), content) {
			t.Errorf("the store has %d bytes for %d: %v", got.Len(), size, err)
		}
	}
}

func TestAHostFileCountsAsStoredOnlyIfSomeWorkerHasStoredIt(t *testing.T) {
	t.Parallel()
	c, ctx, content := startKeyedCluster(t, 3), t.Context(), []byte("x")
	worker, hash := c.clientWith(c.key.ForWorker("other")), fmt.Sprintf("%x", sha256.Sum256(content))
	if putHostFile(ctx, worker, hash, []byte("y")) == nil {
		t.Error("a refusal was taken for success")
	}
	overtaken := func() (packstore.Content, error) {
		return hostContent{bytes.NewReader(content)}, putHostFile(ctx, worker, hash, content)
	}
	if err := packstore.New(worker).PutHostFile(ctx, hash, overtaken); err != nil {
		t.Errorf("the second to store a host file failed: %v", err)
	}
}

func TestAWorkerStoresALostHostFileAgain(t *testing.T) {
	t.Parallel()
	c, ctx, file := startKeyedCluster(t, 3), t.Context(), content(1, 2*mib)
	worker, hash := c.clientWith(c.key.ForWorker("owner")), fmt.Sprintf("%x", sha256.Sum256(file))
	store := func() error {
		packs := packstore.New(worker)
		packs.FreshLosses(ctx)
		return packs.PutHostFile(ctx, hash, func() (packstore.Content, error) { return hostContent{bytes.NewReader(file)}, nil })
	}
	c.nodes[0].s3 = c.clientWith(c.key)
	c.eventually("store it", store)
	c.each(func(i int) { c.damage(i, 3) })
	c.scrub(0)
	c.waitLost(format.HostFilePrefix(hash) + "0")
	c.eventually("store it again", func() error { return cmp.Or(store(), packstore.New(worker).GetHostFile(ctx, hash, io.Discard)) })
	c.waitLost()
}
