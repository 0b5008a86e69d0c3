package fileref

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A file on a mount that a program has made goes by its source path (see package mounts), and is opened
// through that mount again. On any other it could lead out of its sandbox, or be written though it was read-only.

// A Link is what /proc would show for a file in the actor's own mount namespace.
type Link struct {
	Text string
	At   mounts.Location
	// onHost says that the file has been found unchanged in a system directory already.
	onHost bool
}

// Readlink returns the link of the caller's descriptor.
func (t *Table) Readlink(fd int) (l Link, err error) {
	if l.At, err = t.Mounts.Locate(fd); err != nil {
		return l, err
	} else if l.At.Mount == 0 {
		if l.Text, err = Readlink(fd); errors.Is(err, errLongPath) {
			l.Text, err = t.longLink(fd)
		}
	} else if l.Text = cmp.Or(l.At.Path, "/"); l.At.Deleted && !mounts.Private(l.Text) {
		l.Text += deletedSuffix
	}
	return l, err
}

// ofOpener matches the entries of a proc that only a member of the right namespaces finds, or that a restore makes too late.
var ofOpener = regexp.MustCompile(`^/(sys/|\d+(/task/\d+)?/(fd|fdinfo|map_files)/)`)

// classifyNested reports whether it has done all for a file on such a mount.
func (e *entry) classifyNested(st *unix.Stat_t, link Link) (done bool, _ error) {
	switch entry := "/proc" + link.At.Entry; {
	case processEntry.MatchString(entry) && (link.At.Deleted || st.Dev == 0): // It leads nowhere, on any mount.
		e.file = File{Path: Path(entry), Dead: true}
	case ofOpener.MatchString(link.At.Entry):
		return true, fmt.Errorf("%s is open in a sandbox: %w", entry, obstacle.Busy)
	case mounts.Private(link.Text):
		e.file = File{Path: Path(link.Text), Mount: link.At.Mount}
	default:
		e.file.Mount = link.At.Mount
		return false, nil
	}
	return true, nil
}

// InSandbox reports whether id names a file in a file system that a program has made.
func (o *Opener) InSandbox(id ID) bool { return id != 0 && mounts.Private(string(o.File(id).Path)) }

// mountedHandle returns a handle, which the caller closes, on a file that must be opened through a mount, or whose path no call takes. Otherwise it returns -1.
func (o *Opener) mountedHandle(id ID) (int, error) {
	f, deleted := o.File(id), o.handles[id-1]
	if f.Mount == 0 && deleted < 0 && len(f.Path) >= unix.PathMax {
		return o.Handle(id)
	} else if f.Mount == 0 || f.Dead || deleted >= 0 && f.Ghost == 0 { // The last is another host's, or stands in for one.
		return -1, nil
	}
	handle, err := o.Mounts.Open(f.Mount, string(f.Path), deleted)
	if err != nil {
		return -1, fmt.Errorf("open %q in a sandbox: %w", f.Path, err)
	}
	return handle, nil
}

// openFor has init open files for a process that lacks the capabilities.
func (o *Opener) openFor(p *tracee.Process, requests []Request) ([]int, error) {
	numbers, err := o.OpenAll(o.init, requests)
	if err != nil {
		return nil, err
	}
	return script.Pass(o.init, p, numbers)
}

// enterDead makes a directory of a dead process the working directory of a confined thread, which could not enter that of a child of init.
func enterDead(t *tracee.Thread, f File, chroot bool) error {
	child, err := t.CloneNested(unix.CLONE_VM|unix.CLONE_FS|unix.CLONE_FILES, nil)
	if err != nil {
		return err
	}
	call := inject.NewCall(unix.SYS_CHDIR, "/proc/self"+processEntry.FindStringSubmatch(string(f.Path))[3])
	if chroot {
		call.Nr = unix.SYS_CHROOT
	}
	return errors.Join(child.Run(call), nest.Reap(t, child.Process))
}

// PrepareChroot returns a function that makes a directory t's root, on the terms of [Opener.Open].
func (o *Opener) PrepareChroot(t *tracee.Thread, id ID) (change func() error, _ error) {
	if f := o.File(id); f.Dead { // Chromium's is.
		return func() error { return enterDead(t, f, true) }, nil
	}
	root, err := o.openToEnter(t.Table(), id)
	return func() error { return o.enter(t, id, inject.NewCall(unix.SYS_CHROOT, SelfLink(root)), root) }, err
}

// openToEnter gives p an O_PATH descriptor for a directory. One on a sandbox's mount needs no call of init's, for which all others would wait.
func (o *Opener) openToEnter(p *tracee.Process, id ID) (int, error) {
	handle, err := o.mountedHandle(id)
	if err != nil {
		return -1, err
	} else if handle < 0 {
		return o.Open(p, id, unix.O_PATH)
	}
	defer unix.Close(handle)
	given, err := p.GiveFDs([]int{handle})
	if err != nil {
		return -1, err
	}
	return given[0], nil
}

// enter has t make a call that needs the right to search a directory, and close its descriptor for that.
// A confined thread may have lost the right since, so it is given to all for a moment.
func (o *Opener) enter(t *tracee.Thread, id ID, call inject.Call, fd int) error {
	closing := inject.NewCall(unix.SYS_CLOSE, fd)
	if !t.Process.Confined {
		return t.Run(call, closing)
	} else if err := t.Run(call); !errors.Is(err, unix.EACCES) {
		return errors.Join(err, t.Run(closing))
	}
	o.unlocking.Lock()
	defer o.unlocking.Unlock()
	handle, err := o.Handle(id)
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	var st unix.Stat_t
	if err := unix.Fstat(handle, &st); err != nil {
		return err
	}
	return errors.Join(unix.Chmod(SelfLink(handle), st.Mode|0o111), t.Run(call, closing), unix.Chmod(SelfLink(handle), st.Mode))
}

// namespacePath returns one in /proc for the namespace with that link.
func (t *Table) namespacePath(link string) (Path, error) {
	kind, _, _ := strings.Cut(link, ":")
	if own, _ := os.Readlink(hostproc.Path(t.sb.Pid(), "ns/"+kind)); own == link {
		return Path("/proc/1/ns/" + kind), nil
	} else if member := t.Namespaces.MemberOf(kind, link); member != nil {
		return Path(fmt.Sprintf("/proc/%d/ns/%s", member.NSTid, kind)), nil
	}
	return "", tracee.Unsupported("a file without a path")
}
