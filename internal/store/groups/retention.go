package groups

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A log keeps keepEntries applied entries at least, and in memory also those of the last keepFor or two, so that
// a busy group's follower needs no snapshot after a hiccup or an election. A leader keeps up to holdEntries
// for a follower that answers; one that is further behind gets a snapshot.
const (
	keepEntries = 128
	keepFor     = 5 * time.Second
	holdEntries = 8192
	// diskBytes bounds the applied entries on the disk, however few they are.
	diskBytes = 512 << 10
)

// For a follower that gets a snapshot, a leader keeps all later entries, until they take holdBytes more than the snapshot:
// the log then grows faster than the link carries it. It also gives up if the follower makes no progress for holdFor afterwards.
const (
	holdBytes = 256 << 20
	holdFor   = time.Minute
	// entryOverhead is about what an entry takes in memory besides its data.
	entryOverhead = 128
)

// A retention says which entries a replica may forget.
type retention struct {
	// recent was its applied index at since, and old that of keepFor earlier, or more.
	since       time.Time
	recent, old uint64
	// erased is up to where the disk has been told to forget, and erasedBytes what bytes was then.
	erased      uint64
	erasedBytes int64
	// bytes is the size of all entries that it has applied.
	bytes int64
	holds map[uint64]*hold // by follower
}

// A hold keeps the log for a follower from its snapshot on, until it has caught up.
type hold struct {
	// index is the snapshot's, and bytes the retention's at that index.
	index  uint64
	bytes  int64
	sent   atomic.Int64 // bytes of the snapshot
	failed bool
	// has is how far the follower has got, and moved when that last changed. It is zero while the snapshot is sent.
	has   uint64
	moved time.Time
}

func (k *retention) hold(follower, index uint64) *hold {
	h := &hold{index: index, bytes: k.bytes, has: index}
	k.keep(follower, h)
	return h
}

func (k *retention) keep(follower uint64, h *hold) {
	if k.holds == nil {
		k.holds = map[uint64]*hold{}
	}
	k.holds[follower] = h
}

// stands takes note of a follower's progress, and reports whether the log is still to be kept for it.
func (h *hold) stands(match, applied uint64, bytes int64) bool {
	if match > h.has {
		h.has, h.moved = match, time.Now()
	}
	held := float64(bytes-h.bytes) * float64(applied-min(h.has, applied)) / float64(max(applied-h.index, 1))
	caughtUp := match >= h.index && match+keepEntries >= applied
	return !h.failed && !caughtUp && held <= float64(holdBytes+h.sent.Load()) && (h.moved.IsZero() || time.Since(h.moved) < holdFor)
}

func (r *replica) truncateLocked() {
	applied, k := r.position.Index, &r.retention
	first, _ := r.log.FirstIndex()
	large := k.bytes-k.erasedBytes > diskBytes
	if !large && applied < max(first, k.erased)+2*keepEntries {
		return
	}
	if time.Since(k.since) >= keepFor {
		k.since, k.recent, k.old = time.Now(), applied, k.recent
	}
	upTo := applied - min(applied, keepEntries)
	erase := upTo
	if large {
		erase = applied
	}
	term, err := r.log.Term(erase)
	if err != nil {
		return // A snapshot has just replaced the log.
	}
	k.erased, k.erasedBytes = erase, k.bytes
	r.host.writes.push(write{replica: r, truncate: Position{Index: erase, Term: term}})

	upTo = min(upTo, k.old)
	holds := k.holds
	if k.holds = nil; r.leader == r.id {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if h := holds[id]; h != nil && h.stands(p.Match, applied, k.bytes) {
				upTo = min(upTo, h.has)
				k.keep(id, h)
			}
			if has := max(p.Match, p.PendingSnapshot, p.Next-1); p.RecentActive && has+holdEntries > applied {
				upTo = min(upTo, has)
			}
		})
	}
	if upTo >= first+keepEntries {
		_ = r.log.Compact(upTo) // It fails only if a snapshot has just replaced the log.
	}
}
