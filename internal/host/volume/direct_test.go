package volume

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// Writeback can clean a page while a direct read is on its way into it. The kernel dirties it again after the read has returned.
func TestADirectReadIntoAMappedFileIsInTheCut(t *testing.T) {
	t.Parallel()
	const size, rounds = 1 << 20, 150
	_ = countDirectReads() // The cut must be right either way.
	v, im := newVolume(t, smallSize)
	content := writeRandom(t, v, "source", 2*size)
	writeRandom(t, v, "mapped", size)
	im.commit(t, v)
	source, err := os.OpenFile(filepath.Join(v.Path(), "source"), os.O_RDONLY|unix.O_DIRECT, 0)
	check(t, err)
	defer source.Close()
	mapped, err := os.OpenFile(filepath.Join(v.Path(), "mapped"), os.O_RDWR, 0)
	check(t, err)
	defer mapped.Close()
	m, err := unix.Mmap(int(mapped.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer func() { check(t, unix.Munmap(m)) }()

	for round := range rounds {
		var over atomic.Bool
		var flusher sync.WaitGroup
		flusher.Go(func() {
			for !over.Load() {
				_ = unix.SyncFileRange(int(mapped.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
			}
		})
		from := round % 2 * size
		_, err := source.ReadAt(m, int64(from))
		over.Store(true)
		flusher.Wait()
		cut, cutErr := v.Cut()
		check(t, err, cutErr)
		change, err := cut.Change()
		check(t, err)
		im.apply(t, change)
		check(t, cut.Close(true))
		if late := im.commit(t, v).Written.Len(); late > 0 {
			t.Fatalf("in round %d the cut lacked %d bytes, which the next one had", round, late)
		}
	}
	expectFile(t, openVolume(t, im.config(t)), "mapped", content[(rounds-1)%2*size:][:size])
}

// A heldImage serves no block while its lock is held.
type heldImage struct {
	*image
	sync.RWMutex
}

func (h *heldImage) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	h.RLock()
	defer h.RUnlock()
	return h.image.Load(ctx, want, put)
}

func TestACutWaitsForPagesThatTheKernelHasYetToDirty(t *testing.T) {
	t.Parallel()
	t.Run("from the volume", func(t *testing.T) { cutBehindTheWorkItem(t, false) })
	t.Run("from another disk", func(t *testing.T) { cutBehindTheWorkItem(t, true) })
}

// A directReader reads from a volume of its own into mappings that are written back meanwhile.
type directReader struct {
	disk    *Volume
	base    *heldImage
	source  *os.File
	content []byte
}

func newDirectReader(t *testing.T, v *Volume, im *image) directReader {
	r := directReader{content: writeRandom(t, v, "source", 2<<20)}
	im.commit(t, v)
	c := im.config(t)
	r.base = &heldImage{image: new(*im)}
	c.LoadAfter, c.Base = time.Hour, func(context.Context) (page.Space, error) { return r.base, nil }
	r.disk = openVolume(t, c)
	var err error
	r.source, err = os.OpenFile(filepath.Join(r.disk.Path(), "source"), os.O_RDONLY|unix.O_DIRECT, 0)
	check(t, err)
	t.Cleanup(func() { r.source.Close() })
	return r
}

const mappedSize = 2 * page.Size

func mapFile(t *testing.T, v *Volume) (*os.File, []byte) {
	writeRandom(t, v, "mapped", mappedSize)
	f, err := os.OpenFile(filepath.Join(v.Path(), "mapped"), os.O_RDWR, 0)
	check(t, err)
	m, err := unix.Mmap(int(f.Fd()), 0, mappedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err, v.flush(t.Context()))
	t.Cleanup(func() { check(t, unix.Munmap(m), f.Close()) })
	return f, m
}

// readIntoClean has the pages written back while the read waits for its blocks.
func (r directReader) readIntoClean(t *testing.T, m []byte, from int64, meanwhile func()) {
	read := make(chan error, 1)
	func() {
		r.base.Lock()
		defer r.base.Unlock()
		go func() { _, err := r.source.ReadAt(m, from); read <- err }()
		eventually(t, "the read waits", func() bool { reads, _ := r.disk.inFlight(); return reads > 0 })
		check(t, unix.Msync(m, unix.MS_SYNC))
		meanwhile()
	}()
	check(t, <-read)
}

// holdWorkItem puts it to sleep on a neighbour's page. A second writeback of a page holds its lock until the first has ended.
func (r directReader) holdWorkItem(t *testing.T) (resume func()) {
	neighbour, _ := newVolume(t, smallSize)
	file, m := mapFile(t, neighbour)
	var syncs sync.WaitGroup
	resume = sync.OnceFunc(func() { check(t, unix.Kill(neighbour.state.Pid, unix.SIGCONT)); syncs.Wait() })
	t.Cleanup(resume)
	r.readIntoClean(t, m, 0, func() {
		stopServer(t, neighbour)
		for range 2 {
			_, err := file.WriteAt([]byte{1}, 0)
			check(t, err)
			thread := make(chan int)
			syncs.Go(func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				thread <- unix.Gettid()
				_ = unix.Fdatasync(int(file.Fd()))
			})
			wchan := fmt.Sprintf("/proc/self/task/%d/wchan", <-thread)
			eventually(t, "the writeback waits", func() bool { in, _ := os.ReadFile(wchan); return strings.Contains(string(in), "folio_wait") })
		}
	})
	return resume
}

func cutBehindTheWorkItem(t *testing.T, foreign bool) {
	_ = countDirectReads() // The cut must be right either way.
	v, im := newVolume(t, smallSize)
	r := newDirectReader(t, v, im)
	if !foreign {
		v = r.disk
	} else {
		v.CountReadsBy(func() (uint64, bool) {
			stat, err := r.disk.deviceStat()
			return uint64(stat.reads), err == nil
		})
	}
	_, ours := mapFile(t, v)
	im.commit(t, v)
	_ = countQueuings() // The cut must be right either way.
	check(t, outlastWorkItem(t.Context()))
	resume := r.holdWorkItem(t)
	if workItemRests() {
		t.Error("the work item is taken to rest while it waits for a page")
	}
	r.readIntoClean(t, ours, 1<<20, func() {})

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	cut, err := v.CutContext(ctx)
	if resume(); errors.Is(err, context.DeadlineExceeded) {
		cut, err = v.Cut()
	}
	check(t, err)
	change, err := cut.Change()
	check(t, err)
	im.apply(t, change)
	expectFile(t, openVolume(t, im.config(t)), "mapped", r.content[1<<20:][:mappedSize])
}

func TestOnlyAThreadThatSleepsInAnotherItemIsPassed(t *testing.T) {
	const below = "[<0>] process_one_work+0x19e/0x3c0\n[<0>] worker_thread+0x1ba/0x330\n[<0>] kthread+0xe3/0x120\n"
	for name, c := range map[string]struct {
		stack, wchan string
		want         bool
	}{
		"asleep in another":     {"[<0>] msleep+0x2d/0x40\n[<0>] other_fn+0x10/0x20\n" + below, "msleep", true},
		"asleep in it":          {"[<0>] folio_wait_bit_common+0x1/0x2\n[<0>] bio_dirty_fn+0x3/0x4\n" + below, "folio_wait_bit_common", false},
		"running":               {"", "0", false},
		"preempted before it":   {below, "0", false},
		"asleep in it since":    {below, "folio_wait_bit_common", false},
		"preempted, and unread": {below, "", false},
	} {
		if got := sleepsElsewhere(c.stack, c.wchan); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// It is not parallel, as other tests queue the work item.
func TestAWorkItemThatWasNotQueuedNeedsNoSearch(t *testing.T) {
	symbols, _ := os.ReadFile("/proc/kallsyms")
	if _, err := functionAddress(symbols, "__bpf_trace_workqueue_queue_work"); err != nil {
		t.Skip(err)
	}
	check(t, countQueuings())
	eventually(t, "the work item is known to rest", func() bool { return outlastWorkItem(t.Context()) == nil && workItemRests() })
}

// It is not parallel, as other tests make direct reads. So may other programs, and then it tries again.
func TestOnlyADirectReadMakesACutWaitForTheKernel(t *testing.T) {
	symbols, _ := os.ReadFile("/proc/kallsyms")
	if _, err := functionAddress(symbols, "__bpf_trace_block_bio"); err != nil {
		t.Skip(err)
	}
	check(t, countDirectReads())
	v, im := newVolume(t, smallSize)
	asked := false
	v.CountReadsBy(func() (uint64, bool) { asked = true; return 0, false })
	writeRandom(t, v, "source", mappedSize)
	_, m := mapFile(t, v)
	waitsAfter := func(flags int) bool {
		source, err := os.OpenFile(filepath.Join(v.Path(), "source"), flags, 0)
		check(t, err, unix.Fadvise(int(source.Fd()), 0, 0, unix.FADV_DONTNEED))
		_, err = source.Read(m)
		check(t, err, source.Close(), v.flush(t.Context()))
		asked = false
		im.commit(t, v)
		return asked
	}
	if !waitsAfter(unix.O_DIRECT) {
		t.Error("a cut after a direct read did not wait")
	}
	for range 20 {
		before := directReadStamp()
		waitsAfter(0)
		if waited := waitsAfter(0); directReadStamp() == before {
			if waited {
				t.Error("a cut after a read through the cache waited")
			}
			return
		}
	}
	t.Skip("direct reads were counted all the time")
}

// A sleeping thread may have woken in its pause, and had a read under way.
func TestACutThatIsGivenUpSparesTheNextNoWait(t *testing.T) {
	_ = countDirectReads() // The cut must be right either way.
	v, im := newVolume(t, smallSize)
	asked := 0
	v.CountReadsBy(func() (uint64, bool) { asked++; return 1, true })
	writeRandom(t, v, "source", mappedSize)
	shell(t, v.Path(), "dd if=source of=copy iflag=direct bs=4096 count=1 conv=fsync")
	cut, _ := takeCut(t, v)
	check(t, cut.Close(false))
	if im.commit(t, v); asked != 2 {
		t.Errorf("%d of two cuts have looked for reads", asked)
	}
}
