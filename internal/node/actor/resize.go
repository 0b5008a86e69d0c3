package actor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/share"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// limitsFile has the limits of an instance that has been given others than those in its record.
const limitsFile = "limits.json"

// sourceFile has their [limitsSource], so that the next worker takes no older ones from a recovered head either.
const sourceFile = "limits-source.json"

// A limitsSource names the head that an instance's limits are from, by its last update, if any, and its last recovery.
type limitsSource struct {
	Update   string `json:"update"`
	Recovery string `json:"recovery"`
}

// A sizing is the limits that a user can change while an instance runs. See journal/restart-and-update.md.
type sizing struct {
	// reading is held from a read of the head until its limits apply, so that no older ones follow.
	reading sync.Mutex
	// memory is wanted.Memory, for those who must not wait for the disk.
	memory atomic.Int64

	mu       sync.Mutex // guards the rest; taken after reading
	member   *share.Member
	wanted   share.Limits
	outbound *spec.Outbound
	source   limitsSource
}

// noteSource takes the head whose limits the instance has, and keeps that in file.
func (s *sizing) noteSource(file string, h heads.Head) {
	s.mu.Lock()
	defer s.mu.Unlock()
	source := limitsSource{Recovery: h.Recovery}
	if len(h.Updates) > 0 {
		source.Update = h.Updates[len(h.Updates)-1]
	}
	if source != s.source {
		s.source = source
		_ = statefile.Save(file, source) // Without the file, the next worker relies on the leader to mend a recovered head.
	}
}

// firstSource takes the head under which the instance begins to be saved, unless a Resize or an earlier worker has noted another.
func (s *sizing) firstSource(file string, h heads.Head) {
	s.reading.Lock()
	defer s.reading.Unlock()
	source, err := statefile.Load[limitsSource](file)
	s.mu.Lock()
	if err == nil && s.source.Update == "" {
		s.source = source
	}
	noted := s.source.Update != ""
	s.mu.Unlock()
	if !noted {
		s.noteSource(file, h)
	}
}

// newerThan reports whether a recovery has taken the instance's limits out of a head. The leader puts them back.
func (s *sizing) newerThan(h heads.Head) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Update != "" && h.Recovery != s.source.Recovery && !slices.Contains(h.Updates, s.source.Update)
}

// surplus returns how much of its present limit an instance needs beyond the wanted one.
func (s *sizing) surplus(r cgroup.Resident) int64 {
	wanted := s.memory.Load()
	if wanted == 0 { // It has yet to be confined.
		return 0
	}
	return max(0, min(r.Limit, spec.MemoryFor(r.Private+r.Shared))-r.Extra-wanted)
}

func limitsOf(a spec.Actor) share.Limits { return share.Limits{Memory: a.Memory, CPUs: a.CPUs} }

// firstLimits returns those of the record, or those that an earlier worker has given the instance since.
func (in *parts) firstLimits() share.Limits {
	if l, err := statefile.Load[share.Limits](in.path(limitsFile)); err == nil {
		return l
	}
	return limitsOf(in.record.Spec)
}

// Resize gives the instance the limits that its head has. It returns [heads.ErrFenced] if that names another.
func (in *parts) Resize(ctx context.Context) error {
	return in.resizeUnless(ctx, func(heads.Head) bool { return false })
}

func (in *parts) resizeUnless(ctx context.Context, outdated func(heads.Head) bool) error {
	in.sizing.reading.Lock()
	defer in.sizing.reading.Unlock()
	head, err := in.host.repo.Heads.Get(ctx, in.ID())
	if err = errors.Join(err, in.confined()); err != nil {
		return err
	} else if !head.Owned() || head.Epoch != in.record.Epoch {
		return heads.ErrFenced
	} else if outdated(head) {
		return nil
	}
	in.sizing.noteSource(in.path(sourceFile), head)
	return in.resize(head.Spec)
}

// resize needs the instance to be confined.
func (in *parts) resize(a spec.Actor) error {
	s, l := &in.sizing, limitsOf(a)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := errors.Join(in.restrictLocked(a.Outbound), in.injectLocked(injectedHostsOf(a))); err != nil || l == s.wanted {
		return err
	}
	if l.CPUs != s.wanted.CPUs {
		if err := in.sandbox.Cgroup().LimitCPUs(l.CPUs); err != nil {
			return err
		}
	}
	if err := errors.Join(in.approach(l.Memory), s.member.Resize(l), statefile.Save(in.path(limitsFile), l)); err != nil {
		return err
	}
	s.wanted = l
	s.memory.Store(l.Memory)
	return nil
}

// approach brings the limit on memory as near to the wanted one as it can without a kill.
func (in *parts) approach(wanted int64) error {
	present := in.sandbox.MemoryLimit()
	if wanted == present || wanted == 0 { // It has yet to be confined.
		return nil
	}
	r, err := in.sandbox.Cgroup().Resident()
	if err == nil {
		err = in.sandbox.Resize(max(wanted, min(present, spec.MemoryFor(r.Private+r.Shared)-r.Extra)))
	}
	if errors.Is(err, syscall.EBUSY) {
		return nil
	}
	return err
}

// keepLimits finishes a change that was left half done: by an actor that had grown meanwhile, or by a leader that died.
func (in *saver) keepLimits() {
	const every, patience = 2 * time.Second, 5 * time.Second
	in.sizing.firstSource(in.path(sourceFile), in.writer.Load().Head())
	for seen := (spec.Actor{}); timers.Sleep(in.ctx, every) == nil; {
		in.sizing.mu.Lock()
		wanted, outbound := in.sizing.wanted, in.sizing.outbound
		_ = in.approach(wanted.Memory) // The next round tries again.
		in.sizing.mu.Unlock()
		// The writer's head is that of its last commit, and may be the older.
		if committed := in.writer.Load().Head().Spec; limitsOf(committed) == wanted && committed.Outbound.Equal(outbound) && injectedHostsOf(committed).equal(in.injectedHosts()) {
			seen = committed
		} else if limitsOf(committed) != limitsOf(seen) || !committed.Outbound.Equal(seen.Outbound) || !slices.Equal(committed.Inject, seen.Inject) {
			ctx, cancel := context.WithTimeout(in.ctx, patience)
			if in.resizeUnless(ctx, in.sizing.newerThan) == nil {
				seen = committed
			}
			cancel()
		}
	}
}
