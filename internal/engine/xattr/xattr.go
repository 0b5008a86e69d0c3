// Package xattr saves the extended attributes and ACLs of files that a restore makes anew.
package xattr

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/sandbox"
)

// A List is a file's extended attributes, in the kernel's order.
type List []Attribute

// An Attribute is one extended attribute.
type Attribute struct {
	_     struct{} `cbor:",toarray"`
	Name  cbor.ByteString
	Value []byte
}

// Read returns the attributes that an actor's programs define themselves, its ACLs and its capabilities. O_PATH will do.
func Read(sb *sandbox.Sandbox, fd int) (all List, err error) {
	const largest = 64 << 10 // of a value, and of the list
	if n, err := unix.Listxattr(selfLink(fd), nil); n == 0 || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	buf := make([]byte, largest)
	n, err := unix.Listxattr(selfLink(fd), buf)
	if err != nil {
		return nil, fmt.Errorf("list extended attributes: %w", err)
	}
	for name := range strings.SplitSeq(string(buf[:n]), "\x00") {
		if !strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, aclPrefix) && name != capabilities {
			continue
		}
		if n, err = unix.Getxattr(selfLink(fd), name, buf); err != nil {
			return nil, fmt.Errorf("read attribute %q: %w", name, err)
		}
		x := Attribute{Name: cbor.ByteString(name), Value: append([]byte(nil), buf[:n]...)}
		if x.isACL() {
			x.Value = moveIDs(x.Value, inward(sb))
		} else if name == capabilities {
			if x.Name, x.Value = savedCapabilities, moveRoot(x.Value, inward(sb)); x.Value == nil {
				continue
			}
		}
		all = append(all, x)
	}
	return all, nil
}

// Write gives the attributes to a file.
func (all List) Write(sb *sandbox.Sandbox, fd int) error {
	for _, x := range all {
		if x.Name == savedCapabilities || x.Name == capabilities {
			if x.Name, x.Value = capabilities, moveRoot(x.Value, outward(sb)); x.Value == nil {
				return errors.New("a file's capabilities are for a root outside its actor")
			}
		} else if x.isACL() {
			x.Value = moveIDs(x.Value, outward(sb))
		}
		if err := unix.Setxattr(selfLink(fd), string(x.Name), x.Value, 0); err != nil && (!x.isACL() || !errors.Is(err, unix.ENOTSUP)) {
			return fmt.Errorf("set attribute %q: %w", x.Name, err)
		}
	}
	return nil
}

func selfLink(fd int) string { return "/proc/thread-self/fd/" + strconv.Itoa(fd) }

// A translation gives an id's counterpart on the other side of a sandbox, and reports whether the sandbox has that id.
type translation func(id uint32) (uint32, bool)

func inward(sb *sandbox.Sandbox) translation {
	return func(host uint32) (uint32, bool) {
		id := sb.IDMap().Inner(host)
		return id, id <= sandbox.MaxID
	}
}

func outward(sb *sandbox.Sandbox) translation {
	return func(id uint32) (uint32, bool) { return sb.IDMap().Outer(id), id <= sandbox.MaxID }
}
