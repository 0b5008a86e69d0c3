package record

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/test/check/history"
)

const (
	keys = 4
	// A value is a name of nameLength bytes, once or largeValue times over.
	nameLength, largeValue = 16, 8192
)

// A register is a client that reads and swaps a few keys through one server.
type register struct {
	r     *Recorder
	store blob.Store
}

// openStore returns a register for each of the store's servers.
func (r *Recorder) openStore(config blob.Config) (registers []register, err error) {
	if len(config.Endpoints) == 0 {
		return nil, nil
	}
	all, err := blob.NewS3(config)
	if err != nil {
		return nil, err
	}
	r.repo = snapshot.NewRepo(all)
	for _, endpoint := range config.Endpoints {
		config.Endpoints = []string{endpoint}
		one, err := blob.NewS3(config)
		if err != nil {
			return nil, err
		}
		registers = append(registers, register{r, one})
	}
	return registers, nil
}

func (g register) key(n int) string { return fmt.Sprintf("check/%s/%d", g.r.prefix, n) }

// read notes the value of a key, and reports whether it got one.
func (g register) read(ctx context.Context, key string) (value, etag string, ok bool) {
	start := g.r.Now()
	data, etag, err := g.store.Get(ctx, key)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return "", "", false
	}
	name := data[:min(len(data), nameLength)]
	if len(data) != len(name) && !bytes.Equal(data, bytes.Repeat(name, largeValue)) {
		name = []byte("damaged")
	}
	g.note(start, history.Access{Key: key, Value: string(name), Outcome: history.Done})
	return string(name), etag, true
}

// peek only reads, and so goes on asking a server that is cut off while a swap waits there.
func (g register) peek(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/4)
	defer cancel()
	g.read(ctx, g.key(mathrand.N(keys)))
}

// step reads a key, and soon afterwards swaps it from what it read.
func (g register) step(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key := g.key(mathrand.N(keys))
	old, etag, ok := g.read(ctx, key)
	if !ok {
		return
	}
	Sleep(ctx, mathrand.N(100*time.Millisecond))
	swap := history.Access{Key: key, Swap: true, Old: old, Value: rand.Text()[:nameLength], Outcome: history.Unknown}
	data := []byte(swap.Value)
	if mathrand.N(4) == 0 {
		data = bytes.Repeat(data, largeValue)
	}
	start := g.r.Now()
	if _, err := g.store.Put(ctx, key, data, blob.Condition{Absent: etag == "", ETag: etag}); err == nil {
		swap.Outcome = history.Done
	} else if errors.Is(err, blob.ErrPrecondition) {
		swap.Outcome = history.Refused
	}
	g.note(start, swap)
}

func (g register) note(start time.Duration, a history.Access) {
	g.r.note(start, func(s history.Span) { a.Span = s; g.r.h.Accesses = append(g.r.h.Accesses, a) })
}

// close deletes the keys.
func (g register) close(ctx context.Context) (err error) {
	for n := 0; n < keys && err == nil; n++ {
		err = blob.Retry(ctx, 0, func(ctx context.Context) error { return g.store.Delete(ctx, g.key(n)) })
	}
	return err
}

func (a *actor) readHead(ctx context.Context) { a.owner(ctx) }

// Owner reads the head of the nth actor and returns the node that it names, if any.
func (r *Recorder) Owner(ctx context.Context, n int) string { return r.actor(n).owner(ctx) }

func (a *actor) owner(ctx context.Context) string {
	if a.r.repo == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := a.r.Now()
	h, err := a.r.repo.Heads.Get(ctx, a.id)
	if err != nil && !errors.Is(err, heads.ErrNotFound) { // A missing head reads as one that went back to zero.
		return ""
	}
	a.r.note(start, func(s history.Span) {
		a.Heads = append(a.Heads, history.Head{Span: s, Epoch: h.Epoch, Generation: h.Generation, Node: h.Owner.Node, Suspended: h.State == heads.Suspended})
		for _, k := range h.Kept {
			c := history.Commit{Generation: k.Generation, Manifest: path.Base(k.Manifest.Key)}
			epoch, _, _ := strings.Cut(c.Manifest, "-")
			c.Epoch, _ = strconv.ParseUint(epoch, 10, 64) // Epoch 0 is out of order wherever it stands.
			if !a.listed[c] {
				a.listed[c], a.Commits = true, append(a.Commits, c)
			}
		}
	})
	return h.Owner.Node
}
