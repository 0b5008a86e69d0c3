package store

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file has the machine remember how far a disk has got, which no snapshot of that disk can take back.

const (
	anchorDir = "stet-anchors"
	// An anchor holds a stamp and a boot id. Its length is fixed, so that it is rewritten in place, also on a full disk.
	anchorFormat = "%20d %36s\n"
)

// A machine is what a node has beside its directory.
type machine struct {
	fs vfs.FS
	// dir holds anchors, and apart says that it is on another volume than the node's directory.
	dir   string
	apart bool
	// boot changes when the machine is restarted.
	boot string
}

// machineOf keeps anchors beside a node's directory, unless only /var/lib is on another volume. A temporary node leaves nothing there.
func machineOf(dir string) machine {
	if strings.HasPrefix(dir, path.Clean(os.TempDir())+"/") {
		return machineAmong(dir, path.Dir(dir))
	}
	return machineAmong(dir, path.Dir(dir), "/var/lib")
}

// machineAmong prefers a place on another volume than dir, also one that cannot be written:
// if the machine has several, the node's can be put back without a reboot, and an anchor on it with it.
func machineAmong(dir string, places ...string) machine {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it no anchor can be read, which errs on the safe side.
	m := machine{fs: vfs.Default, dir: path.Join(places[0], anchorDir), boot: strings.TrimSpace(string(boot))}
	for _, place := range places {
		var own, other unix.Stat_t
		if errors.Join(unix.Stat(dir, &own), unix.Stat(place, &other)) != nil || own.Dev == other.Dev {
			continue
		}
		m.dir, m.apart = path.Join(place, anchorDir), true
		if unix.Access(m.dir, unix.W_OK) == nil || unix.Access(place, unix.W_OK) == nil {
			break
		}
	}
	return m
}

// An anchor is a machine's note of one disk's stamp. It is never ahead of the disk itself.
type anchor struct {
	machine
	file    string
	log     *slog.Logger
	noted   uint64 // in this run
	failing bool
}

func newAnchor(m machine, node roster.NodeID, log *slog.Logger) *anchor {
	return &anchor{machine: m, file: path.Join(m.dir, fmt.Sprintf("%x", uint64(node))), log: log}
}

// doubt returns why the machine cannot vouch for a disk with this stamp, or nothing.
// Anchored says that the disk has had an anchor, as one from an earlier release has not.
func (a *anchor) doubt(stamp uint64, anchored bool) string {
	noted, boot, err := a.read()
	switch {
	case err != nil && !anchored:
		return ""
	case err != nil:
		return "this machine has no note of it in " + a.dir
	case noted > stamp:
		return "this machine has seen it further on"
	case !a.apart && boot != a.boot:
		return "this machine was restarted, and has no other volume to keep a note of it"
	}
	return ""
}

func (a *anchor) read() (stamp uint64, boot string, err error) {
	f, err := a.fs.Open(a.file)
	if err != nil {
		return 0, "", err
	}
	defer f.Close()
	_, err = fmt.Fscan(f, &stamp, &boot)
	return stamp, boot, err
}

// note records a stamp that the disk has synced. If it cannot, it removes the anchor, which would vouch for old copies.
func (a *anchor) note(stamp uint64) {
	if stamp == a.noted {
		return
	}
	err := a.write(stamp)
	if err != nil {
		stamp, err = 0, errors.Join(err, a.fs.Remove(a.file))
		if !a.failing {
			a.log.Warn("cannot keep the disk's anchor, so the next start will wait for every member", "err", err)
		}
	}
	a.noted, a.failing = stamp, err != nil
}

func (a *anchor) write(stamp uint64) error {
	if err := a.fs.MkdirAll(a.dir, 0o700); err != nil {
		return err
	}
	f, err := a.fs.OpenReadWrite(a.file, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(fmt.Appendf(nil, anchorFormat, stamp, a.boot), 0)
	if err := errors.Join(err, f.SyncData(), f.Close()); err != nil || a.noted != 0 {
		return err
	}
	return errors.Join(blobdir.SyncDir(a.fs, a.dir), blobdir.SyncDir(a.fs, path.Dir(a.dir)))
}
