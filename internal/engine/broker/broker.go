// Package broker makes, for an actor's programs, the few calls whose arguments a seccomp filter cannot judge.
//
// A program has every capability in a user namespace that it makes. That would let it mount any file
// system that the kernel offers there, and configure traffic control and devices through netlink. So the
// broker mounts for it, from its own copy of the arguments, and gives it netlink sockets that can change nothing.
// It never lets a call go on because of what it has read in the program's memory.
package broker

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Broker serves one actor, one call at a time.
type Broker struct {
	sb      *sandbox.Sandbox
	version func() version.Version // The cluster's.
	dirs    *mounts.Collector
	decoys  []decoy
	devpts  []int // A watch on each one that it has mounted, which ends with that.
}

// New returns the broker for a sandbox.
func New(sb *sandbox.Sandbox, version func() version.Version, dirs *mounts.Collector) *Broker {
	return &Broker{sb: sb, version: version, dirs: dirs}
}

// Filter returns the part of a seccomp program that sends the broker its calls. It begins with the
// call's number loaded, and leaves that so for any other call.
func Filter() []bpf.Instruction {
	const arguments, magicMask = 16, 0xffff0000
	load := func(n uint32) bpf.Instruction { return bpf.LoadAbsolute{Off: arguments + 8*n, Size: 4} }
	ends := []bpf.Instruction{bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF}, bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}}
	// The call is allowed as soon as one of the tests holds.
	unless := func(nr uint32, body ...bpf.Instruction) []bpf.Instruction {
		for i, instruction := range body {
			if test, ok := instruction.(bpf.JumpIf); ok {
				test.SkipTrue = uint8(len(body) - i)
				body[i] = test
			}
		}
		return slices.Concat([]bpf.Instruction{bpf.JumpIf{Val: nr, SkipFalse: uint8(len(body) + len(ends))}}, body, ends)
	}
	return slices.Concat(
		unless(unix.SYS_SOCKET, load(0), bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.AF_NETLINK}),
		unless(unix.SYS_SENDTO,
			load(5), bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.SizeofSockaddrNetlink},
			load(2), bpf.JumpIf{Cond: bpf.JumpLessThan, Val: linkRequestSize}, bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: addressRequestSize}),
		unless(unix.SYS_UMOUNT2, load(1), bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: unix.MNT_DETACH}),
		// The kernel ignores the upper half of the flags if that is its magic number.
		[]bpf.Instruction{
			bpf.JumpIf{Val: unix.SYS_MOUNT, SkipFalse: 7},
			load(3),
			bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: unix.MS_BIND | unix.MS_REMOUNT | unix.MS_MOVE, SkipTrue: 4},
			bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: magicMask},
			bpf.JumpIf{Val: unix.MS_MGC_VAL, SkipTrue: 1},
			bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: unix.MS_PRIVATE | unix.MS_SLAVE, SkipTrue: 1},
		}, ends)
}

// Wants reports whether a call that Filter has sent needs Serve. Any other may go on.
func (b *Broker) Wants(c Call) bool {
	if c.Nr == unix.SYS_UMOUNT2 {
		return !b.shares(c.Caller, "mnt")
	}
	return c.Nr == unix.SYS_MOUNT || !b.shares(c.Caller, "net")
}

// shares reports whether a thread has one of init's namespaces. Only its own calls can change that.
func (b *Broker) shares(tid pidns.HostPID, name string) bool {
	its, _ := os.Readlink(hostproc.Path(tid, "ns/"+name)) // One that has gone shares none.
	own, err := os.Readlink(hostproc.Path(b.sb.Pid(), "ns/"+name))
	return its == own && err == nil
}

// Serve makes and answers a call. Init must be stopped, and no pause may begin meanwhile.
// After an error the call may still wait.
func (b *Broker) Serve(c Call, init *tracee.Process) error {
	caller := &caller{Call: c}
	defer caller.close()
	var err error
	if caller.status, err = hostproc.ReadStatus(c.Caller); err != nil {
		return err
	}
	switch c.Nr {
	case unix.SYS_MOUNT:
		err = b.mount(caller, init)
	case unix.SYS_UMOUNT2:
		leavingNoCopies(func() {
			defer caller.close()
			_ = caller.uncover() // The kernel reports what is wrong with the call.
		})
		return c.Continue()
	case unix.SYS_SOCKET:
		err = b.openNetlink(caller, init)
	default:
		err = b.configureLoopback(caller)
	}
	if failure, ok := errors.AsType[unix.Errno](err); ok {
		return c.Fail(failure)
	}
	return err
}

// Close lets go of what the broker holds of the actor's.
func (b *Broker) Close() {
	for _, d := range b.decoys {
		unix.Close(d.fd)
	}
	b.decoys = nil
}

// A caller is the thread that has made a call. It keeps the first error of its methods.
type caller struct {
	Call
	status hostproc.Status
	opened []int
	err    error
}

func (c *caller) keep(fd int, err error) int {
	if err == nil {
		c.opened = append(c.opened, fd)
	} else if c.err == nil {
		c.err = err
	}
	return fd
}

// open returns a descriptor for an entry of its directory in /proc.
func (c *caller) open(name string, flags int) int {
	return c.keep(unix.Open(hostproc.Path(c.Caller, name), flags|unix.O_CLOEXEC, 0))
}

// take returns a copy of one of its descriptors.
func (c *caller) take(fd int) int {
	return c.keep(unix.PidfdGetfd(c.keep(unix.PidfdOpen(int(c.Caller), unix.PIDFD_THREAD)), fd, 0))
}

// text returns the string that an argument points at, or "" for NULL.
func (c *caller) text(argument int) string {
	const piece = 256 // It divides a page.
	var text []byte
	for at := c.Args[argument]; at != 0; {
		part := make([]byte, piece-at%piece)
		if !hostproc.ReadMemory(c.Caller, part, at) {
			c.keep(-1, unix.EFAULT)
		} else if len(text) >= unix.PathMax {
			c.keep(-1, unix.ENAMETOOLONG)
		}
		if end := slices.Index(part, 0); end >= 0 || c.err != nil {
			return string(append(text, part[:max(end, 0)]...))
		}
		text, at = append(text, part...), at+uint64(len(part))
	}
	return ""
}

// check returns an error unless all that has been read of the caller is sound.
func (c *caller) check() error {
	if !c.Waits() {
		return fmt.Errorf("the call has been interrupted: %w", unix.ENOENT)
	}
	return c.err
}

func (c *caller) close() {
	for _, fd := range c.opened {
		unix.Close(fd)
	}
	c.opened = nil
}
