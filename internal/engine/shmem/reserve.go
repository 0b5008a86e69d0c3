package shmem

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// reserved lists the pages that fallocate has set aside and nothing has touched, also beyond the end. A seek takes them for holes.
func reserved(fd int, data page.Ranges) (found page.Ranges) {
	const blockSize = 512
	var st unix.Stat_t
	if unix.Fstat(fd, &st) != nil || uint64(st.Blocks)*blockSize <= data.Len() {
		return nil
	}
	var search func(page.Range)
	search = func(r page.Range) {
		var count unix.Cachestat_t
		if unix.Cachestat(uint(fd), &unix.CachestatRange{Off: r.Start, Len: r.Len()}, &count, 0) != nil || count.Cache == 0 {
			return
		}
		if count.Cache >= r.Len()/page.Size {
			found = found.Append(r)
			return
		}
		middle := page.Floor(r.Start + r.Len()/2)
		search(page.Range{Start: r.Start, End: middle})
		search(page.Range{Start: middle, End: r.End})
	}
	for _, hole := range (page.Ranges{{End: page.Floor(math.MaxInt64)}}).Subtract(data) {
		search(hole)
	}
	return found
}

// reserve has init set those pages aside again, through its descriptor. A host without the room leaves them holes.
func reserve(init *tracee.Process, fd int, pages page.Ranges) error {
	var s script.Script
	for _, r := range pages {
		s.Try("reserve", func(inject.Result) error { return nil }, unix.SYS_FALLOCATE, fd, unix.FALLOC_FL_KEEP_SIZE, r.Start, r.Len())
	}
	_, err := s.Run(init)
	return err
}

// Allocation returns the pages of a file in a tmpfs that have data, and those that fallocate has set aside. handle may be O_PATH.
func Allocation(handle int) (data, setAside page.Ranges, _ error) {
	fd, err := OpenToRead(handle)
	if err != nil {
		return nil, nil, err
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return nil, nil, err
	}
	data, err = allocatedIn(fd, 0, page.Ceil(uint64(st.Size)))
	return data, reserved(fd, data), err
}

// KeepingHoles is [Objects.KeepHoles] for a file of a tmpfs: it empties those pages within r again that write fills.
func (o *Objects) KeepingHoles(handle int, r page.Range, write func() error) error {
	o.punching.Lock()
	defer o.punching.Unlock()
	reader, err := OpenToRead(handle)
	if err != nil {
		return err
	}
	defer unix.Close(reader)
	var st unix.Stat_t
	data, err := allocatedIn(reader, r.Start, r.End)
	holes := page.Ranges{r}.Subtract(data)
	if err := errors.Join(err, unix.Fstat(reader, &st), write()); err != nil || len(holes) == 0 {
		return err
	}
	return errors.Join(punch(handle, holes), unix.UtimesNano(selfLink(handle), []unix.Timespec{st.Atim, st.Mtim}))
}

// ReserveFile is like reserve for a file of a tmpfs, which keeps its mode and times. handle may be O_PATH.
func ReserveFile(init *tracee.Process, handle int, pages page.Ranges) error {
	var st unix.Stat_t
	given, err := init.GiveFDs([]int{handle})
	if err := errors.Join(err, unix.Fstat(handle, &st)); err != nil {
		return err
	}
	fd, err := init.Call(unix.SYS_OPEN, selfLink(given[0]), unix.O_WRONLY|unix.O_NONBLOCK)
	if err == nil {
		given, err = append(given, int(fd)), reserve(init, int(fd), pages)
	} else if errors.Is(err, unix.ETXTBSY) || errors.Is(err, unix.EWOULDBLOCK) { // It runs or is leased, so the actor cannot write it either.
		err = nil
	}
	link := selfLink(handle)
	return errors.Join(err, script.Close(init, given), unix.Chmod(link, st.Mode), unix.UtimesNano(link, []unix.Timespec{st.Atim, st.Mtim}))
}
