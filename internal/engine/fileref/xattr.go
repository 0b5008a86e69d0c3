package fileref

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/sandbox"
)

// Xattrs are a file's extended attributes, in the kernel's order.
type Xattrs []Xattr

// An Xattr is one extended attribute.
type Xattr struct {
	_     struct{} `cbor:",toarray"`
	Name  Path
	Value []byte
}

// ReadXattrs returns the attributes that an actor's programs define themselves, and its ACLs. O_PATH will do.
func ReadXattrs(sb *sandbox.Sandbox, fd int) (all Xattrs, err error) {
	const largest = 64 << 10 // of a value, and of the list
	if n, err := unix.Listxattr(SelfLink(fd), nil); n == 0 || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	buf := make([]byte, largest)
	n, err := unix.Listxattr(SelfLink(fd), buf)
	if err != nil {
		return nil, fmt.Errorf("list extended attributes: %w", err)
	}
	for name := range strings.SplitSeq(string(buf[:n]), "\x00") {
		if !strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, aclPrefix) {
			continue
		}
		if n, err = unix.Getxattr(SelfLink(fd), name, buf); err != nil {
			return nil, fmt.Errorf("read attribute %q: %w", name, err)
		}
		x := Xattr{Name: Path(name), Value: append([]byte(nil), buf[:n]...)}
		if x.isACL() {
			x.Value = moveIDs(x.Value, sb.HostID(), 0)
		}
		all = append(all, x)
	}
	return all, nil
}

// Write gives the attributes to a file.
func (all Xattrs) Write(sb *sandbox.Sandbox, fd int) error {
	for _, x := range all {
		if x.isACL() {
			x.Value = moveIDs(x.Value, 0, sb.HostID())
		}
		if err := unix.Setxattr(SelfLink(fd), string(x.Name), x.Value, 0); err != nil && (!x.isACL() || !errors.Is(err, unix.ENOTSUP)) {
			return fmt.Errorf("set attribute %q: %w", x.Name, err)
		}
	}
	return nil
}
