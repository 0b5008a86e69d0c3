package fds

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// An Interest is one entry of an epoll instance.
type Interest struct {
	_ struct{} `cbor:",toarray"`
	// FD is the number under which the target was added. It may be closed or reused by now.
	FD int
	// Target is an index into State.Descs.
	Target int
	Events uint32
	Data   uint64
}

// spent reports whether it is a one-shot entry that has fired. Every other has EPOLLHUP.
func (in Interest) spent() bool { return in.Events&unix.EPOLLHUP == 0 }

// captureEpolls fills the instances among some from /proc.
func captureEpolls(some, all []*description) error {
	var byInode map[inode][]*description
	epolls := ofKind(some, KindEpoll)
	if len(epolls) > 0 {
		byInode = make(map[inode][]*description, len(all))
		for _, d := range all {
			byInode[d.inode] = append(byInode[d.inode], d)
		}
	}
	return parallel.Each(epolls, 2, func(d *description) error {
		seen := map[int]int{}
		d.Epoll = nil
		inPlace, err := probeEntries(d.slot)
		if err != nil {
			return fmt.Errorf("%v: %w", d.slot, err)
		}
		for line := range linesOf(d.slot.info.rest, "tfd:") {
			f := fields{text: "tfd:" + line}
			in := Interest{FD: int(f.number("tfd:", 10)), Events: uint32(f.number("events:", 16)), Data: f.number("data:", 16)}
			candidates := byInode[inode{userDevice(f.number("sdev:", 16)), f.number("ino:", 16)}]
			if len(candidates) == 0 {
				candidates = all // stat and fdinfo can disagree about an inode, as on an overlay
			}
			if target := inPlace[in.FD]; target != nil {
				in.Target = target.index
			} else if f.err == nil {
				in.Target, f.err = findTarget(d.slot, in.FD, seen[in.FD], candidates, inPlace)
			}
			if f.err != nil {
				return fmt.Errorf("%v: %w", d.slot, f.err)
			}
			seen[in.FD]++
			d.Epoll = append(d.Epoll, in)
		}
		return nil
	})
}

// sharingInodes are the usual kinds of target that their inode does not tell apart.
var sharingInodes = []Kind{KindEventfd, KindTimerfd, KindPipe}

// probeEntries finds, by their numbers, such targets that epoll watches under the number
// that they still have. Each comparison by kcmp walks the whole instance, but adding a file
// that is there already fails at once.
func probeEntries(epoll *slot) (map[int]*description, error) {
	// Below the first, kcmp is quicker. The second fits one stop, which no death cuts short.
	const fewest, mostAtOnce = 64, 2000
	entries := map[int]int{}
	for line := range linesOf(epoll.info.rest, "tfd:") {
		f := fields{text: "tfd:" + line}
		entries[int(f.number("tfd:", 10))]++ // The caller reports a bad line.
	}
	var suspects []*slot
	for fd, count := range entries {
		if s := epoll.table.slotAt(fd); count == 1 && s != nil && slices.Contains(sharingInodes, s.desc.Kind) {
			suspects = append(suspects, s)
		}
	}
	if len(suspects) < fewest || epoll.table.proc.Caller().Vforked != nil {
		return nil, nil
	}
	inPlace, nothing := map[int]*description{}, epollEvent(0, 0)
	for some := range slices.Chunk(suspects, mostAtOnce) {
		var calls []inject.Call
		for _, s := range some {
			// The second call undoes the first if that returned 0, and is otherwise invalid.
			undo := inject.ResultPlus{Of: inject.ResultOf(len(calls)), Added: unix.EPOLL_CTL_DEL}
			calls = append(calls,
				inject.NewCall(unix.SYS_EPOLL_CTL, epoll.fd, unix.EPOLL_CTL_ADD, s.fd, nothing),
				inject.NewCall(unix.SYS_EPOLL_CTL, epoll.fd, undo, s.fd, nil))
		}
		results, err := epoll.table.proc.Batch(calls)
		if err != nil {
			return nil, err
		}
		for i, s := range some {
			if errors.Is(results[2*i].Err, unix.EEXIST) {
				inPlace[s.fd] = s.desc
			}
		}
	}
	return inPlace, nil
}

// slotAt returns the table's descriptor with that number, if there are both.
func (t *table) slotAt(fd int) *slot {
	if t == nil {
		return nil
	}
	if i, ok := slices.BinarySearchFunc(t.slots, fd, func(s *slot, fd int) int { return cmp.Compare(s.fd, fd) }); ok && t.slots[i].desc != nil {
		return t.slots[i]
	}
	return nil
}

// findTarget returns the index of the nth description that epoll watches under the
// number fd. candidates are those of the right inode.
func findTarget(epoll *slot, fd, nth int, candidates []*description, inPlace map[int]*description) (int, error) {
	var likely []*description
	if s := epoll.table.slotAt(fd); s != nil {
		likely = append(likely, s.desc)
	}
	// The kernel walks the whole instance for each comparison, so avoid them.
	if len(candidates) == 1 && slices.Equal(likely, candidates) {
		return candidates[0].index, nil
	}
	for i, list := range [][]*description{likely, candidates, candidates} {
		for _, d := range list {
			if watched := inPlace[d.slot.fd] == d; i > 0 && watched != (i == 2) {
				continue // One that has an entry already is the last to try.
			}
			if order, err := kcmpTarget(d.slot, epoll, fd, nth); err != nil || order == 0 {
				return d.index, err
			}
		}
	}
	return 0, fmt.Errorf("epoll entry %d is for a file that no process has open: %w", fd, obstacle.Busy)
}

func epollEvent(events uint32, data uint64) []byte {
	return binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint32(nil, events), data)
}

// restoreEpoll fills the instance Descs[desc], whose home is l.
func (r *Restorer) restoreEpoll(l *layout, desc int) error {
	interests := l.entries[desc]
	var s script.Script
	// Only firing makes an entry spent. So those go in first, asking for every
	// event, and nearly every file has one to give. Their data is never seen again.
	unfired := map[uint64]bool{}
	for i, in := range interests {
		if in.spent() {
			const anything = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLPRI | unix.EPOLLRDHUP
			r.control(&s, l, desc, unix.EPOLL_CTL_ADD, in, epollEvent(in.Events|anything, uint64(i)))
			unfired[uint64(i)] = true
		}
	}
	if len(unfired) > 0 {
		if _, err := s.Run(l.proc); err != nil {
			return err
		}
		events := make([]unix.EpollEvent, len(unfired))
		n, err := unix.EpollWait(r.copies[desc], events, 0)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("epoll_wait: %w", err)
		}
		for _, e := range events[:max(n, 0)] {
			delete(unfired, uint64(e.Fd))
		}
	}
	for i, in := range interests {
		if !in.spent() {
			r.control(&s, l, desc, unix.EPOLL_CTL_ADD, in, epollEvent(in.Events, in.Data))
		} else if unfired[uint64(i)] {
			// The nearest that can be had: it reports only an error or a hang-up.
			r.control(&s, l, desc, unix.EPOLL_CTL_MOD, in, epollEvent(in.Events, in.Data))
		}
	}
	_, err := s.Run(l.proc)
	return err
}

// addGuests follows restoreEpoll, which takes events from the instances that it fills.
func (r *Restorer) addGuests(l *layout) error {
	var s script.Script
	for _, g := range l.guests {
		r.control(&s, l, g.epoll, unix.EPOLL_CTL_ADD, g.Interest, epollEvent(g.Events, g.Data))
	}
	_, err := s.Run(l.proc)
	return err
}

// control adds an epoll_ctl call. If the entry's number now holds something else, or
// nothing, the target takes that number for the length of the call.
func (r *Restorer) control(s *script.Script, l *layout, epoll, op int, in Interest, event []byte) {
	gone := r.gone(&r.state.Descs[in.Target])
	judge := func(result inject.Result) error {
		// A stand-in may be of a kind that cannot be polled, or be one description in place of several.
		if gone && (errors.Is(result.Err, unix.EPERM) || errors.Is(result.Err, unix.EEXIST)) {
			return nil
		}
		return result.Err
	}
	now, open := l.slots[in.FD]
	if open && now.Desc == in.Target {
		s.Try("epoll_ctl", judge, unix.SYS_EPOLL_CTL, l.numbers[epoll], op, in.FD, event)
		return
	}
	instance := l.numbers[epoll]
	if open {
		s.Add("dup", unix.SYS_DUP3, in.FD, l.spare, 0)
		if instance == in.FD {
			instance = l.spare
		}
	}
	s.Add("dup", unix.SYS_DUP3, l.numbers[in.Target], in.FD, 0)
	s.Try("epoll_ctl", judge, unix.SYS_EPOLL_CTL, instance, op, in.FD, event)
	if open {
		s.Add("dup", unix.SYS_DUP3, l.spare, in.FD, now.dupFlags())
		s.Add("close", unix.SYS_CLOSE, l.spare)
	} else {
		s.Add("close", unix.SYS_CLOSE, in.FD)
	}
}
