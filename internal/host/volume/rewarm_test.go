package volume

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRewarmFetchesWholeFilesThatAreReadAndNoOthers(t *testing.T) {
	t.Parallel()
	const files, pages = 40, 256
	v, im := newVolume(t, smallSize)
	shell(t, v.Path(), fmt.Sprintf("for i in $(seq 0 %d); do head -c 1M /dev/urandom > $i; done", files))
	im.commit(t, v)
	v = openVolume(t, im.config(t))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- v.Rewarm(ctx, 1<<30) }()

	open := make([]*os.File, files+1)
	for i := range open {
		var err error
		open[i], err = os.Open(filepath.Join(v.Path(), fmt.Sprint(i)))
		check(t, err, unix.Fadvise(int(open[i].Fd()), 0, 0, unix.FADV_RANDOM))
		defer open[i].Close()
	}
	cached := func(f *os.File) uint64 {
		var stat unix.Cachestat_t
		check(t, unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0))
		return stat.Cache
	}
	// The reader keeps missing the cache in a few pages of each file but the last.
	eventually(t, "the files that are read are cached", func() bool {
		warm := true
		for _, f := range open[:files] {
			for off := int64(0); off < 8<<12; off += 1 << 12 {
				check(t, unix.Fadvise(int(f.Fd()), off, 1<<12, unix.FADV_DONTNEED))
				_, err := f.ReadAt(make([]byte, 1), off)
				check(t, err)
			}
			warm = warm && cached(f) == pages
		}
		return warm
	})
	stop()
	check(t, <-ended)
	if n := cached(open[files]); n != 0 {
		t.Errorf("%d pages of a file that nobody read are cached", n)
	}
}

func TestRewarmFetchesTheRestOfADirectoryBehindTheLoad(t *testing.T) {
	t.Parallel()
	const read, size = manyFiles + 8, 256 << 10
	v, im := newVolume(t, smallSize)
	shell(t, v.Path(), fmt.Sprintf("mkdir a b; for f in a/sibling b/stranger $(seq -f a/%%g %d); do head -c %d /dev/urandom > $f; done", read, size))
	im.commit(t, v)
	c := scattered{im, 64}.hurried(t)
	held, load := context.WithCancel(t.Context())
	c.Bulk = func(ctx context.Context) context.Context { <-held.Done(); return ctx }
	v = openVolume(t, c)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- v.Rewarm(ctx, 1<<30) }()

	withFile := func(name string, use func(fd int) error) {
		f, err := os.Open(filepath.Join(v.Path(), name))
		check(t, err)
		check(t, use(int(f.Fd())), f.Close())
	}
	cached := func(name string) uint64 {
		var stat unix.Cachestat_t
		withFile(name, func(fd int) error { return unix.Cachestat(uint(fd), &unix.CachestatRange{}, &stat, 0) })
		return stat.Cache << 12
	}
	miss := func() {
		for i := range read {
			withFile(fmt.Sprint("a/", i+1), func(fd int) error {
				check(t, unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM), unix.Fadvise(fd, 0, 1<<12, unix.FADV_DONTNEED))
				_, err := unix.Read(fd, make([]byte, 1))
				return err
			})
		}
	}
	for began := time.Now(); time.Since(began) < 2*watchPeriod; {
		miss()
	}
	if n := cached("a/sibling"); n != 0 {
		t.Errorf("%d bytes were read ahead of the load", n)
	}
	load()
	eventually(t, "the sibling is cached", func() bool { miss(); return cached("a/sibling") == size })
	stop()
	if check(t, <-ended); cached("b/stranger") != 0 {
		t.Error("a file of another directory is cached")
	}
}

// If the read-ahead is the last to close a deleted file, it frees that while the actor is stopped.
func TestTheReadAheadOpensNoFileDuringACut(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	writeRandom(t, v, "file", 1<<20)
	im.commit(t, v)
	f, err := os.Open(filepath.Join(v.Path(), "file"))
	check(t, err, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	defer f.Close()
	handle, _, err := unix.NameToHandleAt(int(f.Fd()), "", unix.AT_EMPTY_PATH)
	check(t, err)
	fetches := func(ctx context.Context) bool {
		const budget = 1 << 30
		w := &rewarmer{volume: v, budget: budget}
		w.fetchSome(ctx, &fileQueue{next: []coldFile{{handle: handle}}})
		return w.left() < budget
	}

	writeRandom(t, v, "change", 1)
	before, _ := v.written()
	v.asking <- struct{}{} // holds up the mark
	cut := make(chan error)
	go func() { _, err := v.Cut(); cut <- err }()
	eventually(t, "the cut has begun", func() bool { now, _ := v.written(); return now > before })
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if fetches(brief) {
		t.Error("it reads ahead during a cut")
	}
	<-v.asking
	if check(t, <-cut); !fetches(t.Context()) {
		t.Error("it does not read ahead after a cut")
	}
}
