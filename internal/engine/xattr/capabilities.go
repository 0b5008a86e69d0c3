package xattr

import (
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// A file's capabilities end with the id of the root that they are for. Releases that would not translate that
// pass over savedCapabilities, as an ACL that no file system has.
const capabilities, savedCapabilities = "security.capability", aclPrefix + "capabilities"

// capabilitiesSize is that of a struct vfs_ns_cap_data.
const capabilitiesSize = 24

// moveRoot returns them with their root translated, or nil if that is not the sandbox's.
func moveRoot(value []byte, move translation) []byte {
	const rootAt = capabilitiesSize - 4
	if len(value) != capabilitiesSize {
		return nil
	}
	root, ok := move(binary.LittleEndian.Uint32(value[rootAt:]))
	if !ok {
		return nil
	}
	return binary.LittleEndian.AppendUint32(slices.Clone(value[:rootAt]), root)
}

// KeepCapabilities makes a change that takes those from the file, such as a chown or a truncation, and gives them back.
func KeepCapabilities(fd int, change func() error) error {
	value := make([]byte, capabilitiesSize)
	n, err := unix.Getxattr(selfLink(fd), capabilities, value)
	if err != nil { // It has none.
		return change()
	}
	return errors.Join(change(), unix.Setxattr(selfLink(fd), capabilities, value[:n], 0))
}
