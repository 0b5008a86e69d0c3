package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

var shrink = pflag.Int("shrink", 500, "emulate, scale: by how much actors' changes and workers' bandwidth are scaled down")

// A pace is how an emulated actor changes its memory.
type pace struct {
	name string
	// rate is the bytes that it changes in a second, at full size.
	rate float64
	// size is the pages of its memory, of which one part in ratio does not compress.
	size, ratio int
}

// An idle actor changes a page a minute, whatever the scale.
var (
	idle    = &pace{"idle", 0, 8, 4}
	typical = &pace{"typical", 5 << 20, 32, 4}
	hot     = &pace{"hot", 300 << 20, 256, 2}
)

// paceOf makes 60% of all actors idle, 36% typical and 4% hot, by chance, and so unevenly over the workers.
func paceOf(id string) *pace {
	switch n := xxh3.HashString(id) % 100; {
	case n < 60:
		return idle
	case n < 96:
		return typical
	}
	return hot
}

const memorySpace = "mem/1"

// Pages are an emulated actor's memory. Each page's content follows from its version, and the versions are the actor's state.
type pages struct {
	*pace
	seed     uint64
	versions []byte
	// dirty is what no commit holds yet, and owed the pages that it has yet to write for the time up to ran.
	dirty page.Ranges
	owed  float64
	ran   time.Time
}

// newPages returns the memory that a generation's state describes, or without a state that of a new actor.
func newPages(id string, state []byte) *pages {
	m := &pages{pace: paceOf(id), versions: slices.Clone(state), owed: rand.Float64(), ran: time.Now()}
	if len(state) == 0 {
		m.versions, m.dirty = make([]byte, 8+4*m.size), page.Ranges{{End: uint64(m.size) * page.Size}}
		binary.LittleEndian.PutUint64(m.versions, rand.Uint64())
	}
	m.seed = binary.LittleEndian.Uint64(m.versions)
	return m
}

// run writes the pages that the time since the last call is worth.
func (m *pages) run() {
	now := time.Now()
	m.owed += now.Sub(m.ran).Seconds() * max(m.rate/float64(*shrink)/page.Size, 1.0/60)
	m.ran, m.owed = now, min(m.owed, float64(4*m.size))
	for ; m.owed >= 1; m.owed-- {
		i := rand.Uint64N(uint64(m.size))
		binary.LittleEndian.PutUint32(m.versions[8+4*i:], rand.Uint32())
		m.dirty = m.dirty.Union(page.Ranges{{Start: i * page.Size, End: (i + 1) * page.Size}})
	}
}

func (m *pages) cut() snapshot.Cut {
	return snapshot.Cut{At: m.ran, State: m.versions, Changes: []page.Change{{Space: memorySpace, Written: m.dirty, Data: m}}}
}

// ReadAt reads whole pages.
func (m *pages) ReadAt(p []byte, off int64) (int, error) {
	clear(p)
	for at := 0; at < len(p); at += page.Size {
		i := (int(off) + at) / page.Size
		random := rand.NewPCG(m.seed, uint64(i)<<32|uint64(binary.LittleEndian.Uint32(m.versions[8+4*i:])))
		for word := range slices.Chunk(p[at:at+page.Size/m.ratio], 8) {
			binary.LittleEndian.PutUint64(word, random.Uint64())
		}
	}
	return len(p), nil
}

// checkHead fails unless an actor's head has an acknowledged generation or a later one, whose pages are as its state says.
func checkHead(ctx context.Context, repo *snapshot.Repo, id string, acknowledged uint64) error {
	head, err := repo.Heads.Get(ctx, id)
	if err != nil {
		return err
	}
	if head.Generation < acknowledged {
		return fmt.Errorf("the head has generation %d, and %d was acknowledged", head.Generation, acknowledged)
	}
	if head.Generation == 0 {
		return nil
	}
	saved, err := repo.Heads.Open(ctx, head, head.Latest())
	if err != nil {
		return err
	}
	m := newPages(id, saved.State)
	want := make([]byte, m.size*page.Size)
	_, _ = m.ReadAt(want, 0)
	return holds(ctx, saved, want)
}

// judgeHead repeats checkHead until the store has answered all its reads. The repo's store must mark its failures.
func judgeHead(ctx context.Context, repo *snapshot.Repo, id string, acknowledged uint64) error {
	return retry.Do(ctx, 200*time.Millisecond, 5*time.Second, func() error {
		err := checkHead(ctx, repo, id, acknowledged)
		if !request.FromStore(err) {
			return retry.Stop(err)
		}
		slog.Warn("a head is read again", "actor", id, "error", err)
		return err
	})
}

// holds fails unless a generation's memory is want.
func holds(ctx context.Context, saved *packstore.Generation, want []byte) error {
	got := make([]byte, len(want))
	err := saved.Space(memorySpace).Load(ctx, page.All(), func(p []byte, off uint64) error {
		copy(got[off:], p)
		return nil
	})
	if err == nil && !bytes.Equal(got, want) {
		return errors.New("its pages are not those that were committed")
	}
	return err
}
