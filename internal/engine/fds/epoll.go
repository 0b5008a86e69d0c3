package fds

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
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

func captureEpolls(all []*description) error {
	var byInode map[inode][]*description
	epolls := ofKind(all, KindEpoll)
	if len(epolls) > 0 {
		byInode = make(map[inode][]*description, len(all))
		for _, d := range all {
			byInode[d.inode] = append(byInode[d.inode], d)
		}
	}
	return parallel(epolls, 2, func(d *description) error {
		seen := map[int]int{}
		d.Epoll = nil
		for line := range linesOf(d.slot.info.rest, "tfd:") {
			f := fields{text: "tfd:" + line}
			in := Interest{FD: int(f.number("tfd:", 10)), Events: uint32(f.number("events:", 16)), Data: f.number("data:", 16)}
			candidates := byInode[inode{userDevice(f.number("sdev:", 16)), f.number("ino:", 16)}]
			if len(candidates) == 0 {
				candidates = all // stat and fdinfo can disagree about an inode, as on an overlay
			}
			if f.err == nil {
				in.Target, f.err = findTarget(d.slot, in.FD, seen[in.FD], candidates)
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

// findTarget returns the index of the nth description that epoll watches under the
// number fd. candidates are those of the right inode.
func findTarget(epoll *slot, fd, nth int, candidates []*description) (int, error) {
	var likely []*description
	if t := epoll.table; t != nil {
		if i, ok := slices.BinarySearchFunc(t.slots, fd, func(s *slot, fd int) int { return cmp.Compare(s.fd, fd) }); ok && t.slots[i].desc != nil {
			likely = append(likely, t.slots[i].desc)
		}
	}
	// The kernel walks the whole instance for each comparison, so avoid them.
	if len(candidates) == 1 && slices.Equal(likely, candidates) {
		return candidates[0].index, nil
	}
	for _, list := range [][]*description{likely, candidates} {
		for _, d := range list {
			if order, err := kcmpTarget(d.slot, epoll, fd, nth); err != nil || order == 0 {
				return d.index, err
			}
		}
	}
	return 0, fmt.Errorf("epoll entry %d is for a file that no process has open: %w", fd, tracee.ErrBusy)
}

func epollEvent(events uint32, data uint64) []byte {
	return binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint32(nil, events), data)
}

// restoreEpoll fills the instance Descs[desc], whose home is l.
func (r *Restorer) restoreEpoll(l *layout, desc int) error {
	interests := r.state.Descs[desc].Epoll
	var s script.Script
	// Only firing makes an entry spent. So those go in first, asking for every
	// event, and nearly every file has one to give. Their data is never seen again.
	unfired := map[uint64]bool{}
	for i, in := range interests {
		if in.spent() {
			const anything = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLPRI | unix.EPOLLRDHUP
			l.control(&s, desc, unix.EPOLL_CTL_ADD, in, epollEvent(in.Events|anything, uint64(i)))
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
			l.control(&s, desc, unix.EPOLL_CTL_ADD, in, epollEvent(in.Events, in.Data))
		} else if unfired[uint64(i)] {
			// The nearest that can be had: it reports only an error or a hang-up.
			l.control(&s, desc, unix.EPOLL_CTL_MOD, in, epollEvent(in.Events, in.Data))
		}
	}
	_, err := s.Run(l.proc)
	return err
}

// control adds an epoll_ctl call. If the entry's number now holds something else, or
// nothing, the target takes that number for the length of the call.
func (l *layout) control(s *script.Script, epoll, op int, in Interest, event []byte) {
	now, open := l.slots[in.FD]
	if open && now.Desc == in.Target {
		s.Add("epoll_ctl", unix.SYS_EPOLL_CTL, l.numbers[epoll], op, in.FD, event)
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
	s.Add("epoll_ctl", unix.SYS_EPOLL_CTL, instance, op, in.FD, event)
	if open {
		s.Add("dup", unix.SYS_DUP3, l.spare, in.FD, now.dupFlags())
		s.Add("close", unix.SYS_CLOSE, l.spare)
	} else {
		s.Add("close", unix.SYS_CLOSE, in.FD)
	}
}
