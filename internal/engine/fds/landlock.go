package fds

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// captureLandlock needs all descriptions.
func (c *capture) captureLandlock() error {
	domains := c.files.Landlock.State()
	if domains == nil {
		return nil
	}
	socketFiles := map[uint64]uint64{}
	for _, d := range c.descs {
		if d.Kind == KindSocket {
			socketFiles[d.Socket] = d.address
		}
		if d.Flags&unix.O_PATH == 0 && (d.Kind == KindFile || d.Kind == KindTerminal) {
			d.Denied = c.files.Landlock.Denied(d.address)
		}
		if d.Owner != nil {
			owner := *d.Owner // An earlier cut may share it.
			owner.Unscoped, d.Owner = !c.files.Landlock.ScopesOwner(d.address), &owner
		}
		if d.Kind == KindTerminal {
			if d.Denied &= unix.LANDLOCK_ACCESS_FS_IOCTL_DEV; d.Denied != 0 && (d.Terminal.Master || d.Terminal.Own) {
				return tracee.Unsupported("%v, a terminal on which Landlock denies ioctl", d.slot)
			}
		}
	}
	for _, u := range c.state.Sockets.Unix { // A restore makes every socket with a name outside all domains.
		if file := socketFiles[u.ID]; u.Name == nil && file != 0 {
			u.InDomain = c.files.Landlock.MadeWithin(file, u.Creds.Pid)
		}
		if u.Name != nil && !u.Closed && (u.Listening || u.Type == unix.SOCK_DGRAM) && domains.JudgesSockets(domains.Of(u.Creds.Pid)) {
			return tracee.Unsupported("the Unix socket %q of pid %d, whose Landlock domain restricts such sockets", u.Name, u.Creds.Pid)
		}
	}
	return nil
}

func (r *Restorer) createRulesets() error {
	for _, i := range r.ofKind(KindRuleset) {
		fd, err := r.state.Descs[i].Ruleset.Create(r.sb, r.init)
		if err == nil {
			err = r.collect(r.init, []int{i}, []int{fd})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// denyRights opens each of descs that lacked a right once more, in a helper whose domain lacks just that.
func (r *Restorer) denyRights(descs []int) error {
	byRights := map[uint64][]int{}
	for _, i := range descs {
		denied, err := r.noticeablyDenied(i)
		if err != nil {
			return err
		} else if denied != 0 {
			byRights[denied] = append(byRights[denied], i)
		}
	}
	for denied, descs := range byRights {
		if err := nest.WithHelper(r.init, 0, func(h *tracee.Process) error {
			ruleset := landlock.Ruleset{Handled: landlock.Rights{Files: denied}}
			err := ruleset.Restrict(r.sb, r.init, h.Threads[0])
			for i := range slices.Values(descs) {
				if err == nil {
					err = r.reopenIn(h, i)
				}
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// noticeablyDenied returns those of a description's denied rights that it could use. An entry of a proc has
// neither a size nor a device, and the helper's domain would keep it from opening one of another process.
func (r *Restorer) noticeablyDenied(desc int) (uint64, error) {
	d := &r.state.Descs[desc]
	if d.Denied == 0 || r.gone(d) {
		return 0, nil
	}
	var st unix.Stat_t
	if err := fileref.Stat(r.copies[desc], &st); err != nil {
		return 0, err
	}
	switch {
	case st.Mode&unix.S_IFMT == unix.S_IFCHR:
		return d.Denied & unix.LANDLOCK_ACCESS_FS_IOCTL_DEV, nil
	case st.Mode&unix.S_IFMT == unix.S_IFREG && d.Flags&unix.O_ACCMODE != unix.O_RDONLY:
		if fs := new(unix.Statfs_t); unix.Fstatfs(r.copies[desc], fs) == nil && fs.Type == unix.PROC_SUPER_MAGIC {
			return 0, nil
		}
		return d.Denied & unix.LANDLOCK_ACCESS_FS_TRUNCATE, nil
	}
	return 0, nil
}

func (r *Restorer) reopenIn(p *tracee.Process, desc int) error {
	given, err := p.GiveFDs([]int{r.copies[desc]})
	if err != nil {
		return err
	}
	const kept = unix.O_ACCMODE | unix.O_DIRECTORY | unix.O_SYNC | unix.O_NONBLOCK
	flags := r.state.Descs[desc].Flags
	if flags&unix.O_TMPFILE == unix.O_TMPFILE {
		flags &^= unix.O_TMPFILE
	}
	fd, err := p.Call(unix.SYS_OPEN, fileref.SelfLink(given[0]), flags&kept|unix.O_NOCTTY)
	if err := errors.Join(err, script.Close(p, given)); err != nil {
		return err
	}
	unix.Close(r.copies[desc])
	r.copies[desc] = -1
	return r.collect(p, []int{desc}, []int{int(fd)})
}
