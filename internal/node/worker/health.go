package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// healthEvery is the time between two looks at the machine.
	healthEvery = time.Second
	// leastStall is the shortest that counts as a fault.
	leastStall = 5 * time.Second
	// A disk that finishes other writes is only busy, unless the probe has waited for longestBusy.
	// One that does not count its writes is taken for busy until longestUncounted.
	longestBusy, longestUncounted = 5 * time.Minute, time.Minute
	// longestWrite is how long a device that is known to crawl may take over one write: 8 MB at 130 KB/s.
	longestWrite = time.Minute
)

// A health is why a worker should have no actors. The zero value says that it may.
type health struct {
	// fault is in words that follow the worker's name.
	fault string
	// stalled, if that is the fault, is for how long its disk has finished no write.
	stalled time.Duration
}

func (h health) err() error {
	if h.fault == "" {
		return nil
	}
	return errors.New("it " + h.fault)
}

// A diskWatch tells a disk that hangs from one that is busy. It counts looks and reads no clock, so a worker that was paused blames nothing.
type diskWatch struct {
	// probe writes to the disk, and written returns a text that changes with each write that its device finishes, or "".
	probe   func() error
	written func() string

	// result is that of the probe under way, if any, and failure that of the last.
	result  chan error
	failure error
	// That probe has waited for waited, and for stalled since the device's count became last.
	waited, stalled time.Duration
	last            string
	// before is the count as that probe began. Uncounted says that the last to succeed did not change it, as with iostats off.
	before    string
	uncounted bool
	// crawling is for how much longer the device counts as one whose single writes take seconds.
	crawling time.Duration
}

func newDiskWatch(dir string) *diskWatch {
	var stat unix.Stat_t
	_ = unix.Stat(dir, &stat) // It then has no device.
	counts := fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	return &diskWatch{
		probe: func() error { return writeThrough(filepath.Join(dir, "probe")) },
		written: func() string {
			const writes = 4
			text, _ := os.ReadFile(counts) // A file system on several devices, or on none, has no such file.
			if fields := strings.Fields(string(text)); len(fields) > writes {
				return fields[writes]
			}
			return ""
		},
	}
}

// writeThrough has the device write a page of a file. Where it can, it spares the device a flush of its cache.
func writeThrough(path string) error {
	aligned, err := unix.Mmap(-1, 0, page.Size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(aligned) }()
	write := func(how int) error {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|how, 0o600)
		if err != nil {
			return err
		}
		_, err = f.Write(aligned)
		return errors.Join(err, f.Close())
	}
	if err = write(unix.O_DIRECT); errors.Is(err, unix.EINVAL) {
		err = write(unix.O_DSYNC)
	}
	return err
}

// look is called every healthEvery, and never waits for the disk.
func (d *diskWatch) look() health {
	succeeded := false
	select {
	case d.failure = <-d.result:
		d.result, succeeded = nil, d.failure == nil
	default:
	}
	count := d.written()
	if succeeded {
		d.uncounted = count == d.before
	}
	uncounted := d.uncounted || count == ""
	d.waited, d.stalled = d.waited+healthEvery, d.stalled+healthEvery
	if d.crawling -= healthEvery; count != d.last && d.stalled > healthEvery && d.result != nil { // A thaw would have ended the probe too.
		d.crawling = longestBusy
	}
	if count != d.last || uncounted {
		d.last, d.stalled = count, 0
	}
	if d.result == nil {
		result := make(chan error, 1)
		d.result, d.before, d.waited, d.stalled = result, count, 0, 0
		go func() { result <- d.probe() }()
	}
	grace := longestBusy
	if uncounted {
		grace = longestUncounted
	}
	stalled := d.stalled
	if d.crawling > 0 && stalled < longestWrite {
		stalled = 0
	}
	if stalled = max(stalled, d.waited-grace); stalled >= leastStall {
		return health{"has a disk that does not answer", stalled}
	}
	for _, broken := range []error{unix.EIO, unix.EROFS, unix.EUCLEAN} { // A full disk is no fault.
		if errors.Is(d.failure, broken) {
			return health{fault: "has a disk that fails: " + broken.Error()}
		}
	}
	return health{}
}

// machineHealth returns a look at the disk that holds dir, and at the limits around the worker, which can change while it runs.
func machineHealth(disk *diskWatch, checkLimits func() error) func() health {
	return func() (limited health) {
		if err := checkLimits(); err != nil {
			limited.fault = "is unsafe: " + err.Error()
		}
		return cmp.Or(disk.look(), limited)
	}
}

// watchHealth tells the leader of a fault, and turns actors away for as long as it lasts.
func (w *worker) watchHealth(ctx context.Context) {
	for w.examine != nil && timers.Sleep(ctx, healthEvery) == nil {
		h := w.examine()
		if w.detour.taken() {
			h = cmp.Or(h, health{fault: "cannot reach the store but through other workers"})
		}
		if was := w.health.Swap(&h); was.fault != h.fault {
			w.hurry()
			w.lives.tell(func(time.Duration) { w.lives.node.SetFault(h.err()) })
			go slog.Warn("the worker's health has changed", "fault", h.fault) // The log may be on that disk.
		}
	}
}

// whileHealthy returns the result of work that may hang on the disk, or the worker's fault as soon as it has one.
func (w *worker) whileHealthy(work func() error) error {
	result, fault := make(chan error, 1), w.health.Load().err()
	if fault == nil {
		go func() { result <- work() }()
	}
	for ; fault == nil; fault = w.health.Load().err() {
		select {
		case err := <-result:
			return err
		case <-time.After(healthEvery):
		}
	}
	return connect.NewError(connect.CodeFailedPrecondition, fault)
}
