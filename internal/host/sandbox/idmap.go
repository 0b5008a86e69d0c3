package sandbox

import "syscall"

// MaxID is the highest id of a user or group inside a sandbox. Docker's is one more.
const MaxID = 1<<31 - 2

// The ids from [IDs] on are the same on the host for all sandboxes, since no host has enough to give each its own.
// They lie in the upper half of the host's, which neither useradd nor systemd hands out. See journal/images-as-under-docker.md.
const sharedBase = 1 << 31

// An IDMap translates the ids of a sandbox's users and groups. Its value is the host's id for the sandbox's root.
type IDMap uint32

// IDMap returns the sandbox's.
func (s *Sandbox) IDMap() IDMap { return IDMap(s.state.HostID) }

// Outer returns the host's id for one of the sandbox's. It also undoes [IDMap.Inner] for the host's own accounts.
func (m IDMap) Outer(id uint32) uint32 {
	if id >= IDs && id <= MaxID {
		return sharedBase + id
	}
	return uint32(m) + id
}

// Inner returns the sandbox's id for one of the host's, or a value above [MaxID] if it has none.
func (m IDMap) Inner(host uint32) uint32 {
	if host >= sharedBase+IDs {
		return host - sharedBase
	} else if host >= uint32(m)+IDs {
		return ^uint32(0)
	}
	return host - uint32(m)
}

// InnerOr is [IDMap.Inner], but gives other for an id that the sandbox lacks.
func (m IDMap) InnerOr(host, other uint32) uint32 {
	if id := m.Inner(host); id <= MaxID {
		return id
	}
	return other
}

func (m IDMap) extents() []syscall.SysProcIDMap {
	return []syscall.SysProcIDMap{{HostID: int(m), Size: IDs}, {ContainerID: IDs, HostID: sharedBase + IDs, Size: MaxID + 1 - IDs}}
}
