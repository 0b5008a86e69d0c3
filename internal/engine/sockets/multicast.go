package sockets

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// Sizes and offsets in struct group_req, and in struct group_filter, which starts alike.
const (
	groupAddressAt   = 8
	groupRequestSize = 136
	groupSourcesAt   = 140
	groupFilterSize  = 144
)

func (g Group) request(size int) (level int, b []byte) {
	b = make([]byte, size)
	native.PutUint32(b, uint32(g.Interface))
	copy(b[groupAddressAt:], encodeInet(familyOf(g.Addr), netip.AddrPortFrom(g.Addr, 0)))
	if g.Addr.Is4() {
		return unix.SOL_IP, b
	}
	return unix.SOL_IPV6, b
}

func (g Group) join(fd int) error {
	level, b := g.request(groupRequestSize)
	if err := unix.SetsockoptString(fd, level, unix.MCAST_JOIN_GROUP, string(b)); err != nil {
		return fmt.Errorf("join %v: %w", g.Addr, err)
	}
	return nil
}

// groupsOf returns the groups that a socket has joined. Nothing lists them, so it
// asks the socket about each group of the namespace, which the thread must be in.
func groupsOf(fd int, u *UDP) ([]Group, error) {
	// A membership takes option memory, and most sockets have none.
	const optionMemoryAt = 4 * unix.SK_MEMINFO_OPTMEM
	var memory [4 * unix.SK_MEMINFO_VARS]byte
	if _, err := getOption(fd, unix.SOL_SOCKET, unix.SO_MEMINFO, memory[:]); err != nil || native.Uint32(memory[optionMemoryAt:]) == 0 {
		return nil, err
	}
	all, err := namespaceGroups(u.Family)
	if err != nil {
		return nil, fmt.Errorf("list multicast groups: %w", err)
	}
	var joined []Group
	for _, g := range all {
		level, b := g.request(groupFilterSize)
		switch _, err := getOption(fd, level, unix.MCAST_MSFILTER, b); {
		case errors.Is(err, unix.EADDRNOTAVAIL):
		case err != nil:
			return nil, fmt.Errorf("ask about %v: %w", g.Addr, err)
		case native.Uint32(b[groupSourcesAt:]) != 0:
			return nil, tracee.Unsupported("multicast membership that filters by source")
		default:
			joined = append(joined, g)
		}
	}
	return joined, nil
}

// namespaceGroups lists the groups that a socket of the family could be in.
func namespaceGroups(family int) ([]Group, error) {
	text, err := os.ReadFile("/proc/thread-self/net/igmp")
	if err != nil {
		return nil, err
	}
	var groups []Group
	index := 0
	for line := range strings.Lines(string(text)) { // each interface, and its groups indented
		first := strings.Fields(line)[0]
		if line[0] != '\t' {
			index, _ = strconv.Atoi(first) // the heading has no groups
		} else if n, err := strconv.ParseUint(first, 16, 32); err == nil {
			groups = append(groups, Group{index, netip.AddrFrom4([4]byte(native.AppendUint32(nil, uint32(n))))})
		}
	}
	if family == unix.AF_INET {
		return groups, nil
	}
	if text, err = os.ReadFile("/proc/thread-self/net/igmp6"); err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) { // index, interface, group
		fields := strings.Fields(line)
		index, errIndex := strconv.Atoi(fields[0])
		addr, errAddr := hex.DecodeString(fields[2])
		if err := errors.Join(errIndex, errAddr); err != nil {
			return nil, err
		}
		groups = append(groups, Group{index, netip.AddrFrom16([16]byte(addr))})
	}
	return groups, nil
}
