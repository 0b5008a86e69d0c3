package sandbox

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

type caps struct{ effective, permitted, inheritable uint64 }

// changeCaps edits the capabilities of the calling thread.
func changeCaps(edit func(*caps)) error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var d [2]unix.CapUserData
	if err := unix.Capget(&header, &d[0]); err != nil {
		return err
	}
	join := func(low, high uint32) uint64 { return uint64(low) | uint64(high)<<32 }
	c := caps{join(d[0].Effective, d[1].Effective), join(d[0].Permitted, d[1].Permitted), join(d[0].Inheritable, d[1].Inheritable)}
	edit(&c)
	for i := range d {
		shift := 32 * i
		d[i] = unix.CapUserData{Effective: uint32(c.effective >> shift), Permitted: uint32(c.permitted >> shift), Inheritable: uint32(c.inheritable >> shift)}
	}
	return unix.Capset(&header, &d[0])
}

// withFileCreds runs f with uid and gid as the owner of new files, and with only the given
// capabilities in effect. The caller must be root, and locked to its thread.
func withFileCreds(uid, gid int, effective uint64, f func() error) error {
	become := func(uid, gid int, effective uint64) error {
		err := errors.Join(
			changeCaps(func(c *caps) { c.effective = c.permitted }),
			unix.Setfsgid(gid), unix.Setfsuid(uid),
			changeCaps(func(c *caps) { c.effective = c.permitted & effective }))
		if err != nil {
			return fmt.Errorf("change credentials: %w", err)
		}
		return nil
	}
	err := become(uid, gid, effective)
	if err == nil {
		err = f()
	}
	return errors.Join(err, become(0, 0, ^uint64(0)))
}

// setEffectiveUser changes that id of the calling thread alone, which keeps its capabilities and stays root for files.
func setEffectiveUser(uid int) error {
	const noSetuidFixup, unchanged = 1 << 2, ^uintptr(0) // SECBIT_NO_SETUID_FIXUP
	if err := unix.Prctl(unix.PR_SET_SECUREBITS, noSetuidFixup, 0, 0, 0); err != nil {
		return err
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, uintptr(uid), unchanged); errno != 0 {
		return errno
	}
	return errors.Join(unix.Setfsuid(0), unix.Prctl(unix.PR_SET_SECUREBITS, 0, 0, 0, 0))
}
