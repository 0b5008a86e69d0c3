package shmem

import (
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
