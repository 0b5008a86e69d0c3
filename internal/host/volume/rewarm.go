package volume

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	// A restored volume is watched for rewarmFor, for a period with this many reads of the device.
	rewarmFor, watchPeriod, coldReads = 5 * time.Minute, 250 * time.Millisecond, 64
	// Files up to wholeRead are brought in by the kernel's own readahead.
	wholeRead = 128 << 10
	// adviceStep is no more than the kernel reads for one piece of advice.
	adviceStep = 128 << 10
	// heldFor is how much of a file is asked for while it is open, and a cut has to wait.
	heldFor = 2 << 20
)

// Rewarm refills the page cache of a restored volume whose user is held up by small reads:
// while those go on, each file that it reads is fetched whole, up to budget bytes in all.
// A volume that is read little is left alone. It returns within a few minutes, or when ctx ends.
// To a watcher or a lease of such a file, it looks like one more reader.
func (v *Volume) Rewarm(ctx context.Context, budget int64) error {
	ctx, cancel := context.WithTimeout(ctx, rewarmFor)
	defer cancel()
	w := &rewarmer{volume: v, budget: budget}
	last, err := v.deviceStat()
	for tick := time.Tick(watchPeriod); err == nil && w.budget > 0; {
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
}

// follow fetches the files that are being read, until a period passes with no new one.
func (w *rewarmer) follow(ctx context.Context) error {
	// With handles in place of descriptors, the kernel opens nothing for us, such as a FIFO.
	group, err := unix.FanotifyInit(unix.FAN_REPORT_FID|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err != nil {
		return os.NewSyscallError("fanotify_init", err)
	}
	defer unix.Close(group)
	err = withFD(w.volume.root, func(root int) error {
		return unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_ACCESS, root, "")
	})
	// Only for this time: the kernel may drop a file again, or skip some of the advice.
	events, seen := make([]byte, 64<<10), map[string]bool{}
	for found := time.Now(); err == nil && ctx.Err() == nil && w.budget > 0 && time.Since(found) < watchPeriod; {
		n, readErr := unix.Read(group, events)
		if errors.Is(readErr, unix.EAGAIN) {
			time.Sleep(5 * time.Millisecond)
			continue
		} else if readErr != nil {
			return os.NewSyscallError("read fanotify events", readErr)
		}
		for _, handle := range handlesIn(events[:n]) {
			if key := string(handle.Bytes()); !seen[key] {
				seen[key] = true
				w.fetch(ctx, handle)
				found = time.Now()
			}
		}
	}
	return err
}

// handlesIn returns the file of each event: after its metadata come a record's header, a file system ID and a struct file_handle.
func handlesIn(events []byte) (handles []unix.FileHandle) {
	const handleAt = unix.FAN_EVENT_METADATA_LEN + 4 + 8
	for len(events) > 0 {
		event := events[:binary.NativeEndian.Uint32(events)]
		if events = events[len(event):]; len(event) > handleAt+8 { // An overflow has no file.
			size, kind := binary.NativeEndian.Uint32(event[handleAt:]), binary.NativeEndian.Uint32(event[handleAt+4:])
			handles = append(handles, unix.NewFileHandle(int32(kind), event[handleAt+8:][:size]))
		}
	}
	return handles
}

// fetch starts reading a regular file. One that has gone, or cannot be read, stays cold.
func (w *rewarmer) fetch(ctx context.Context, handle unix.FileHandle) {
	for off, more := int64(0), true; more && w.budget > 0 && w.volume.takeTurn(ctx, w.volume.holding) == nil; off += heldFor {
		more = withFD(w.volume.root, func(root int) error { return w.advise(root, handle, off) }) == nil
		<-w.volume.holding
	}
}

// advise opens a file for one part of it, and returns [io.EOF] at the last.
func (w *rewarmer) advise(root int, handle unix.FileHandle, from int64) error {
	path, err := unix.OpenByHandleAt(root, handle, unix.O_PATH|unix.O_CLOEXEC)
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
	for off := from; off < min(st.Size, from+heldFor) && w.budget > 0 && err == nil; off += adviceStep {
		var stat unix.Cachestat_t
		_ = unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(off), Len: adviceStep}, &stat, 0) // Else all counts as missing.
		if missing := min(adviceStep, st.Size-off) - int64(stat.Cache)*page.Size; missing > 0 {
			err, w.budget = unix.Fadvise(fd, off, adviceStep, unix.FADV_WILLNEED), w.budget-missing
		}
	}
	if from+heldFor >= st.Size {
		return io.EOF
	}
	return err
}
