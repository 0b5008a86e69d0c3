package volume

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A restored volume is watched for rewarmFor, for a period with this many reads of the device.
	rewarmFor, watchPeriod, coldReads = 5 * time.Minute, 250 * time.Millisecond, 64
	// Files up to wholeRead are brought in by the kernel's own readahead.
	wholeRead = 128 << 10
	// adviceStep is no more than the kernel reads for one piece of advice.
	adviceStep = 1 << 20
	// heldFor is how much of a file is asked for while it is open, and a cut has to wait.
	heldFor = 2 << 20
	// filesAtOnce are asked for side by side, as the caller has to allocate their pages.
	filesAtOnce = 4
	// Once manyFiles of a directory have been read, up to mostSiblings of its others are fetched too.
	manyFiles, mostSiblings = 64, 1 << 14
)

// Rewarm refills the page cache of a restored volume whose user is held up by small reads:
// while those go on, each file that it reads is fetched whole, up to budget bytes in all. It leaves the base to the volume's load.
// A volume that is read little is left alone. It returns within a few minutes of that load's end, or when ctx ends.
// To a watcher or a lease of such a file, it looks like one more reader.
func (v *Volume) Rewarm(ctx context.Context, budget int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-v.local:
			_ = timers.Sleep(ctx, rewarmFor)
			cancel()
		case <-ctx.Done():
		}
	}()
	w := &rewarmer{volume: v, budget: budget}
	last, err := v.deviceStat()
	for tick := time.Tick(watchPeriod); err == nil && w.left() > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		var now deviceStat
		if now, err = v.deviceStat(); err == nil && now.reads-last.reads >= coldReads {
			if err = w.follow(ctx); err == nil {
				now, err = v.deviceStat()
			}
		}
		last = now
	}
	return err
}

type rewarmer struct {
	volume *Volume
	budget int64
	spent  atomic.Int64
}

func (w *rewarmer) left() int64 { return w.budget - w.spent.Load() }

// follow fetches the files that are being read, until a period passes with no new one.
func (w *rewarmer) follow(ctx context.Context) error {
	// With handles in place of descriptors, the kernel opens nothing for us, such as a FIFO.
	group, err := unix.FanotifyInit(unix.FAN_REPORT_FID|unix.FAN_REPORT_DIR_FID|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err != nil {
		return os.NewSyscallError("fanotify_init", err)
	}
	defer unix.Close(group)
	err = withFD(w.volume.root, func(root int) error {
		return unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_ACCESS, root, "")
	})
	// Only for this time: the kernel may drop a file again, or skip some of the advice.
	events, files := make([]byte, 64<<10), &fileQueue{seen: map[string]bool{}, readIn: map[string]int{}}
	for busy := time.Now(); err == nil && ctx.Err() == nil && w.left() > 0 && time.Since(busy) < watchPeriod; {
		n, readErr := unix.Read(group, events)
		if readErr != nil && !errors.Is(readErr, unix.EAGAIN) {
			return os.NewSyscallError("read fanotify events", readErr)
		}
		for file, dir := range handlesIn(events[:max(n, 0)]) {
			if files.add(file) && dir != nil && files.countRead(*dir) == manyFiles {
				w.addSiblings(ctx, *dir, files)
			}
		}
		if len(files.next)+len(files.later) > 0 {
			busy = time.Now()
		}
		if some := files.take(); len(some) > 0 {
			files.putOff(w.fetch(ctx, some...))
		} else if n < len(events)/2 {
			time.Sleep(2 * time.Millisecond)
		}
	}
	return err
}

// A coldFile is still to be fetched from an offset on.
type coldFile struct {
	handle unix.FileHandle
	from   int64
}

// A fileQueue is the files that are to be fetched, each once.
type fileQueue struct {
	seen   map[string]bool
	readIn map[string]int // by directory
	// later is those whose blocks have yet to be loaded. They are looked at again when it is due.
	next, later []coldFile
	due         time.Time
}

// add reports whether the file is new.
func (q *fileQueue) add(file unix.FileHandle) bool {
	key := string(file.Bytes())
	if q.seen[key] {
		return false
	}
	q.seen[key], q.next = true, append(q.next, coldFile{handle: file})
	return true
}

func (q *fileQueue) countRead(dir unix.FileHandle) int {
	q.readIn[string(dir.Bytes())]++
	return q.readIn[string(dir.Bytes())]
}

func (q *fileQueue) take() (some []coldFile) {
	if len(q.next) == 0 && time.Now().After(q.due) {
		q.next, q.later = q.later, nil
	}
	n := min(len(q.next), filesAtOnce)
	some, q.next = q.next[:n], q.next[n:]
	return some
}

func (q *fileQueue) putOff(files []coldFile) {
	const rest, restForEach = 20 * time.Millisecond, 40 * time.Microsecond
	if len(q.later) == 0 {
		q.due = time.Now().Add(rest)
	}
	q.later, q.due = append(q.later, files...), q.due.Add(restForEach*time.Duration(len(files)))
}

// handlesIn yields the file of each event, and its directory or nil. After an event's metadata come
// records, each a header, a file system ID and a struct file_handle. An overflow has none.
func handlesIn(events []byte) iter.Seq2[unix.FileHandle, *unix.FileHandle] {
	const handleAt = 4 + 8
	return func(yield func(unix.FileHandle, *unix.FileHandle) bool) {
		for len(events) > 0 {
			event := events[:binary.NativeEndian.Uint32(events)]
			events = events[len(event):]
			var file, dir *unix.FileHandle
			for record := event[unix.FAN_EVENT_METADATA_LEN:]; len(record) > 0; record = record[binary.NativeEndian.Uint16(record[2:]):] {
				size, kind := binary.NativeEndian.Uint32(record[handleAt:]), binary.NativeEndian.Uint32(record[handleAt+4:])
				if handle := unix.NewFileHandle(int32(kind), record[handleAt+8:][:size]); record[0] == unix.FAN_EVENT_INFO_TYPE_FID {
					file = &handle
				} else {
					dir = &handle
				}
			}
			if file != nil && !yield(*file, dir) {
				return
			}
		}
	}
}

// holding runs f, which may have the actor's files open, unless the volume has failed or ctx ends.
func (w *rewarmer) holding(ctx context.Context, f func(root int) error) error {
	if err := w.volume.takeTurn(ctx, w.volume.holding); err != nil {
		return err
	}
	defer func() { <-w.volume.holding }()
	return withFD(w.volume.root, f)
}

// addSiblings queues the regular files of a directory. To wait for a reader to come by each takes several times as long as to fetch them.
func (w *rewarmer) addSiblings(ctx context.Context, handle unix.FileHandle, files *fileQueue) {
	entries, position, listed := make([]byte, page.Size), int64(0), 0
	some := func(root int) error {
		dir, err := unix.OpenByHandleAt(root, handle, unix.O_DIRECTORY|unix.O_CLOEXEC)
		if err != nil {
			return err
		}
		defer unix.Close(dir)
		_, seekErr := unix.Seek(dir, position, io.SeekStart)
		n, err := unix.Getdents(dir, entries)
		if seekErr != nil || n <= 0 {
			return cmp.Or(seekErr, err, io.EOF)
		}
		_, count, names := unix.ParseDirent(entries[:n], -1, nil)
		for _, name := range names {
			if file, _, err := unix.NameToHandleAt(dir, name, 0); err == nil {
				files.add(file)
			}
		}
		listed += count
		position, err = unix.Seek(dir, 0, io.SeekCurrent)
		return err
	}
	for listed < mostSiblings && w.holding(ctx, some) == nil {
	}
}

var errNotLoaded = errors.New("its blocks are not loaded yet")

// fetch starts reading regular files, and returns those that must wait for the load. One that has gone, or cannot be read, stays cold.
func (w *rewarmer) fetch(ctx context.Context, files ...coldFile) (later []coldFile) {
	errs := make([]error, len(files))
	parts := func(root int) error {
		var advisers sync.WaitGroup
		for i := range files {
			if errs[i] == nil {
				advisers.Go(func() { errs[i] = w.advise(root, &files[i]) })
			}
		}
		advisers.Wait()
		return nil
	}
	for slices.Contains(errs, nil) && w.left() > 0 && w.holding(ctx, parts) == nil {
	}
	for i, err := range errs {
		if errors.Is(err, errNotLoaded) {
			later = append(later, files[i])
		}
	}
	return later
}

// advise opens a file for its next part, and returns [io.EOF] at the last.
func (w *rewarmer) advise(root int, f *coldFile) error {
	path, err := unix.OpenByHandleAt(root, f.handle, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(path)
	var st unix.Stat_t
	if err := unix.Fstat(path, &st); err != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || st.Size <= wholeRead {
		return cmp.Or(err, io.EOF)
	}
	fd, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", path), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	end := min(st.Size, f.from+heldFor)
	if !w.loaded(fd, f.from, end) {
		return errNotLoaded
	}
	for ; f.from < end && w.left() > 0 && err == nil; f.from += adviceStep {
		var stat unix.Cachestat_t
		_ = unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(f.from), Len: adviceStep}, &stat, 0) // Else all counts as missing.
		if missing := min(adviceStep, st.Size-f.from) - int64(stat.Cache)*page.Size; missing > 0 {
			w.spent.Add(missing)
			err = unix.Fadvise(fd, f.from, adviceStep, unix.FADV_WILLNEED)
		}
	}
	if f.from >= st.Size {
		return io.EOF
	}
	return err
}

// loaded reports whether the volume's load has passed a part of a file.
func (w *rewarmer) loaded(fd int, from, to int64) bool {
	if !w.volume.Fetching() {
		return true
	}
	extents, err := extentsOf(uintptr(fd), from, to)
	return err == nil && !slices.ContainsFunc(extents, func(e extent) bool {
		blocks := page.Range{Start: uint64(e.physical + max(from-e.at, 0)), End: page.Ceil(uint64(e.physical + min(to-e.at, e.length)))}
		return e.physical != 0 && !w.volume.supplier.hasSent(blocks) // One with no place yet is in the cache.
	})
}
