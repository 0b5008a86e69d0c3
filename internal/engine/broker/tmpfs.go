package broker

import (
	"errors"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// onlyMode matches the options of a tmpfs that a directory can stand in for.
var onlyMode = regexp.MustCompile(`^(?:mode=0*([0-7]{1,4}))?$`)

// mountAttributes has the flags of mount that such a directory's bind can have too.
var mountAttributes = map[uint64]uint64{
	unix.MS_NOSUID: unix.MOUNT_ATTR_NOSUID, unix.MS_NODEV: unix.MOUNT_ATTR_NODEV, unix.MS_NOEXEC: unix.MOUNT_ATTR_NOEXEC,
	unix.MS_NOSYMFOLLOW: unix.MOUNT_ATTR_NOSYMFOLLOW, unix.MS_NODIRATIME: unix.MOUNT_ATTR_NODIRATIME,
	unix.MS_NOATIME: unix.MOUNT_ATTR_NOATIME, unix.MS_STRICTATIME: unix.MOUNT_ATTR_STRICTATIME, unix.MS_RELATIME: 0, unix.MS_SILENT: 0,
}

// asDirectory returns the mode and the attributes for a directory of the volume that stands in for a tmpfs, or false if none can.
// Only a real tmpfs keeps to a size, and only that lets a sandbox start while the volume is full.
func (m *mounting) asDirectory() (mode uint32, attributes uint64, ok bool) {
	options := onlyMode.FindStringSubmatch(m.data)
	if m.kind != "tmpfs" || options == nil || m.version() < version.TmpfsOnVolume || !m.sb.HasRoomForTmpfs() {
		return 0, 0, false
	}
	flags := m.Args[3]
	if flags&unix.MS_MGC_MSK == unix.MS_MGC_VAL {
		flags &^= unix.MS_MGC_MSK
	}
	if flags&unix.MS_STRICTATIME != 0 {
		flags &^= unix.MS_NOATIME
	}
	for flag, attribute := range mountAttributes {
		if flags&flag != 0 {
			flags, attributes = flags&^flag, attributes|attribute
		}
	}
	given, err := strconv.ParseUint(options[1], 8, 32)
	if err != nil {
		given = 0o1777
	}
	return uint32(given), attributes, flags == 0
}

// bindDirectory has a helper, which has the caller's rights, mount a new directory of the volume.
func (m *mounting) bindDirectory(h *tracee.Process, mode uint32, attributes uint64) error {
	var tree int
	if err := m.dirs.Add(func() (err error) {
		tree, err = m.sb.NewTmpfsDir(mode, int(m.sb.IDMap().Inner(m.user.Files)), int(m.sb.IDMap().Inner(m.group.Files)), attributes)
		return err
	}); err != nil {
		return err
	}
	defer unix.Close(tree)
	given, err := h.GiveFDs([]int{tree})
	if err != nil {
		return err
	}
	_, err = h.Call(unix.SYS_MOVE_MOUNT, given[0], "", unix.AT_FDCWD, m.target, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
	if errors.Is(err, unix.EINVAL) { // The target is no directory, or is in another namespace.
		_, err = h.Call(unix.SYS_MOUNT, m.source, m.target, m.kind, m.Args[3], m.data)
	}
	return err
}
