package trust

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file has the machine remember how far a disk has got, which no snapshot of that disk can take back.
// A snapshot of the whole machine can, so an anchor vouches only until a reboot. Until then it need not be synced to be exact.

const (
	anchorDir = "stet-anchors"
	// An anchor holds a stamp and a boot id. Its length is fixed, so that it is rewritten in place, also on a full disk.
	anchorFormat = "%20d %36s\n"
)

// A Machine is what a node has beside its directory.
type Machine struct {
	FS vfs.FS
	// Dir holds anchors.
	Dir string
	// Boot changes when the machine is restarted.
	Boot string
	// Mount, unless empty, changes when the node's volume is mounted again.
	Mount string
}

// MachineOf keeps anchors beside a node's directory, unless only /var/lib is on another volume. A temporary node leaves nothing there.
func MachineOf(dir string) Machine {
	if strings.HasPrefix(dir, path.Clean(os.TempDir())+"/") {
		return machineAmong(dir, path.Dir(dir))
	}
	return machineAmong(dir, path.Dir(dir), "/var/lib")
}

// machineAmong prefers a place on another volume than dir, also one that cannot be written:
// if the machine has several, the node's can be put back without a reboot, and an anchor on it with it.
func machineAmong(dir string, places ...string) Machine {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it no anchor can be read, which errs on the safe side.
	m := Machine{FS: vfs.Default, Dir: path.Join(places[0], anchorDir), Boot: strings.TrimSpace(string(boot))}
	for _, place := range places {
		var own, other unix.Stat_t
		if errors.Join(unix.Stat(dir, &own), unix.Stat(place, &other)) != nil || own.Dev == other.Dev {
			continue
		}
		m.Dir = path.Join(place, anchorDir)
		if unix.Access(m.Dir, unix.W_OK) == nil || unix.Access(place, unix.W_OK) == nil {
			break
		}
	}
	m.Mount = mountOf(dir, path.Dir(m.Dir))
	return m
}

func (m Machine) anchorOf(disk roster.NodeID) string {
	return path.Join(m.Dir, fmt.Sprintf("%x", uint64(disk)))
}

// forget removes the anchors of some disks, but for one's. That needs no sync, as no anchor vouches after a reboot.
func (m Machine) forget(disks iter.Seq[roster.NodeID], but roster.NodeID) (failure error) {
	for disk := range disks {
		if disk == but {
			continue
		}
		if err := m.FS.Remove(m.anchorOf(disk)); !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	return failure
}

// An Anchor is a machine's note of one disk's stamp. It is never ahead of the disk, nor behind a promise that was sent.
// Goroutines may share it.
type Anchor struct {
	Machine
	file string
	log  *slog.Logger

	mu    sync.Mutex
	stamp uint64
	// open is nil before the first keep, and after a failure.
	open    vfs.File
	failing bool

	synced uint64 // owned by keep
}

// NewAnchor returns a machine's anchor for a disk, and touches no file.
func NewAnchor(m Machine, node roster.NodeID, log *slog.Logger) *Anchor {
	return &Anchor{Machine: m, file: m.anchorOf(node), log: log}
}

// rebooted is the doubt about a disk that agrees with an anchor from an earlier boot.
var rebooted = Doubt{Why: "this machine was restarted"}

// Doubt returns why the machine cannot vouch for a disk with this stamp.
// Anchored says that the disk has had an anchor, as one from an earlier release has not.
func (a *Anchor) Doubt(stamp uint64, anchored bool) Doubt {
	noted, boot, err := a.read()
	switch {
	case err != nil && !anchored:
		return Doubt{}
	case err != nil:
		return Doubt{Why: "this machine has no note of it in " + a.Dir}
	case noted > stamp:
		return Doubt{Why: "this machine has seen it further on", Copy: true}
	case boot != a.Boot:
		return rebooted
	}
	return Doubt{}
}

func (a *Anchor) read() (stamp uint64, boot string, err error) {
	f, err := a.FS.Open(a.file)
	if err != nil {
		return 0, "", err
	}
	defer f.Close()
	_, err = fmt.Fscan(f, &stamp, &boot)
	return stamp, boot, err
}

// note records a stamp that the disk has synced. It writes only to the machine's cache, and only after a keep.
func (a *Anchor) note(stamp uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stamp = stamp; a.open != nil {
		a.checkLocked(a.writeLocked())
	}
}

// keep opens the anchor if need be, and syncs it, so that it tells an old copy also after a reboot. Calls must not overlap.
// A sync that fails costs only that.
func (a *Anchor) keep() {
	a.mu.Lock()
	stamp, fresh := a.stamp, a.open == nil
	if fresh {
		a.checkLocked(a.openLocked())
	}
	a.mu.Unlock()
	if stamp == a.synced && !fresh {
		return
	}
	f, err := a.FS.Open(a.file) // Notes go on meanwhile.
	if errors.Is(err, fs.ErrNotExist) {
		a.close() // The next call makes it again.
	}
	if err != nil {
		return
	}
	defer f.Close()
	if a.synced = stamp; f.SyncData() == nil && fresh {
		_ = errors.Join(blobdir.SyncDir(a.FS, a.Dir), blobdir.SyncDir(a.FS, path.Dir(a.Dir)))
	}
}

func (a *Anchor) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closeLocked()
}

func (a *Anchor) closeLocked() {
	if a.open != nil {
		a.open.Close()
		a.open = nil
	}
}

func (a *Anchor) openLocked() error {
	if err := a.FS.MkdirAll(a.Dir, 0o700); err != nil {
		return err
	}
	f, err := a.FS.OpenReadWrite(a.file, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	a.open = f
	return a.writeLocked()
}

func (a *Anchor) writeLocked() error {
	_, err := a.open.WriteAt(fmt.Appendf(nil, anchorFormat, a.stamp, a.Boot), 0)
	return err
}

// checkLocked removes an anchor that could not be written, as it would vouch for old copies.
func (a *Anchor) checkLocked(err error) {
	if err != nil {
		a.closeLocked()
		if err = errors.Join(err, a.FS.Remove(a.file)); !a.failing {
			a.log.Warn("cannot keep the disk's anchor, so the next start will wait for the members of its groups", "err", err)
		}
	}
	a.failing = err != nil
}
