package sockets

import (
	"slices"

	"golang.org/x/sys/unix"
)

// NeedsFormat4 reports whether s has something that earlier releases would not restore.
func (s *State) NeedsFormat4() bool {
	if s == nil {
		return false
	}
	byID := map[uint64]*Unix{}
	for _, u := range s.Unix {
		byID[u.ID] = u
	}
	return slices.ContainsFunc(s.Unix, func(u *Unix) bool { return u.needsFormat4(byID) }) || slices.ContainsFunc(s.TCP, (*TCP).needsFormat4) ||
		slices.ContainsFunc(s.UDP, func(u *UDP) bool { return len(u.Bounces) > 0 || u.hearsGroup() })
}

func (u *Unix) needsFormat4(byID map[uint64]*Unix) bool {
	if u.File != nil && (len(u.File.Links) > 0 || u.File.Xattrs.NeedsFormat4()) {
		return true
	}
	if _, refuses := u.option(unix.SOL_SOCKET, soPassRights); refuses && u.awaitsRights(byID) {
		return true
	}
	half := byID[u.Peer] // as for unpairThirds
	return u.Type == unix.SOCK_DGRAM && half != nil && half.Name == nil && half.Peer != u.ID && byID[half.Peer] != nil && byID[half.Peer].Closed
}

func (t *TCP) needsFormat4() bool {
	_, fastOpen := t.option(unix.SOL_TCP, unix.TCP_FASTOPEN)
	return fastOpen && t.Phase != Listening && t.Phase != Idle ||
		t.Phase == Ended && (t.Remote == t.Local || t.rawOption(unix.SOL_SOCKET, unix.SO_BINDTODEVICE) != nil)
}
