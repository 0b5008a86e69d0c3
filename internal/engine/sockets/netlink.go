package sockets

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

func (c *capture) addNetlink(fd int, com Common) error {
	ready, err := events(fd)
	if err != nil {
		return err
	}
	own, err := getAddress(unix.SYS_GETSOCKNAME, fd)
	if err != nil {
		return fmt.Errorf("get address: %w", err)
	}
	peer, err := getAddress(unix.SYS_GETPEERNAME, fd)
	if err != nil {
		return fmt.Errorf("get peer's address: %w", err)
	}
	if native.Uint64(peer[4:]) != 0 {
		return tracee.Unsupported("netlink socket connected to a process or group")
	}
	n := &Netlink{Common: com, Port: native.Uint32(own[4:]), Overrun: ready&unix.POLLERR != 0}
	groups := make([]byte, 256)
	size, err := getOption(fd, unix.SOL_NETLINK, unix.NETLINK_LIST_MEMBERSHIPS, groups)
	if err != nil {
		return fmt.Errorf("list groups: %w", err)
	}
	for bit := range min(size, len(groups)) * 8 {
		if groups[bit/8]>>(bit%8)&1 != 0 {
			n.Groups = append(n.Groups, bit+1)
		}
	}
	c.state.Netlink = append(c.state.Netlink, n)
	if ready&unix.POLLIN != 0 {
		return c.saveNetlinkQueue(fd, n)
	}
	return nil
}

func (r *Restored) restoreNetlink(n *Netlink) error {
	fd, err := r.create(&n.Common)
	if err != nil {
		return err
	}
	if n.Port != 0 {
		if err := unix.Bind(fd, &unix.SockaddrNetlink{Pid: n.Port}); err != nil {
			return fmt.Errorf("bind: %w", err)
		}
	}
	for _, g := range n.Groups {
		if err := unix.SetsockoptInt(fd, unix.SOL_NETLINK, unix.NETLINK_ADD_MEMBERSHIP, g); err != nil {
			return fmt.Errorf("join group %d: %w", g, err)
		}
	}
	// A request means what the socket's options say, such as the one for strict checks.
	for _, o := range n.Options {
		if o.Level == unix.SOL_NETLINK {
			err = errors.Join(err, unix.SetsockoptString(fd, o.Level, o.Name, string(o.Value)))
		}
	}
	if err = errors.Join(err, refillNetlink(fd, n)); err != nil {
		return err
	}
	return r.complete(&n.Common)
}
