package sandbox

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// With [Config.Nests], programs may make namespaces, and have every capability in those. This file
// keeps from them what those capabilities would open, as far as a filter can. Package broker of the engine does the rest.

// Nests returns [Config.Nests].
func (s *Sandbox) Nests() bool { return s.state.Nests }

// NamespaceLimits has how many of each kind an actor may have.
var NamespaceLimits = map[string]string{"user": "256", "mnt": "128", "net": "256", "ipc": "128", "uts": "128", "cgroup": "128", "pid": "1024"}

// allowNesting runs in the actor's root, before its filter.
func allowNesting() (err error) {
	for kind, most := range NamespaceLimits {
		err = errors.Join(err, os.WriteFile("/proc/sys/user/max_"+kind+"_namespaces", []byte(most), 0))
	}
	// The kernel lets a program mount a proc only if its namespace has one with nothing mounted on it, be that out of reach.
	// So one lies in another, under a bind of the empty directory that was there.
	empty, treeErr := unix.OpenTree(unix.AT_FDCWD, privateDir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	return errors.Join(err, treeErr,
		mountAt("/proc", privateDir, "", unix.MS_BIND, ""), mountAt("/proc", privateDir+"/fs", "", unix.MS_BIND, ""), attachMount(empty, privateDir))
}

// socketRequests are those of ioctl's for sockets that only ask, and the one that brings loopback up.
var socketRequests = []uint32{
	0x8901, unix.SIOCSPGRP, 0x8903, unix.SIOCGPGRP, unix.SIOCATMARK, unix.SIOCGSTAMP, unix.SIOCGSTAMPNS, unix.SIOCOUTQNSD, // with FIOSETOWN and FIOGETOWN
	unix.SIOCGIFNAME, unix.SIOCGIFCONF, unix.SIOCGIFFLAGS, unix.SIOCGIFADDR, unix.SIOCGIFDSTADDR, unix.SIOCGIFBRDADDR, unix.SIOCGIFNETMASK,
	unix.SIOCGIFMETRIC, unix.SIOCGIFMTU, unix.SIOCGIFHWADDR, unix.SIOCGIFINDEX, unix.SIOCGIFTXQLEN, unix.SIOCGIFMAP, unix.SIOCGARP, unix.SIOCETHTOOL,
	unix.SIOCSIFFLAGS,
}

// nestingRules come before the other rules for the calls that they are about. They pass on what they do not decide, with the call's number loaded.
func nestingRules() program {
	const (
		firstNetfilterOption, originalDestination = 64, 80
		ipv6Match, ipv6Target                     = 68, 69
		socketRequest, typeMask                   = 0x8900, 0xf
	)
	allow, refused, unknown := program{bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}}, answer(unix.EPERM), answer(unix.ENOPROTOOPT)
	argument := func(n uint32) program { return load(dataArgs + 8*n) }
	masked := func(mask uint32) program { return program{bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: mask}} }
	is := func(value uint32, body ...program) program { return when(bpf.JumpEqual, []uint32{value}, body...) }
	call := func(nr uint32, body ...program) program { return is(nr, append(body, load(dataNr))...) }
	level := func(level uint32, body ...program) program {
		return slices.Concat(argument(1), is(level, append([]program{argument(2)}, body...)...))
	}
	netfilter := when(bpf.JumpGreaterOrEqual, []uint32{firstNetfilterOption}, when(bpf.JumpNotEqual, []uint32{originalDestination}, unknown))
	return slices.Concat(
		when(bpf.JumpEqual, []uint32{unix.SYS_CLONE, unix.SYS_UMOUNT2, unix.SYS_PIVOT_ROOT}, allow),
		call(unix.SYS_UNSHARE, argument(0), when(bpf.JumpBitsNotSet, []uint32{unix.CLONE_NEWTIME}, allow)),
		// Mounts do not propagate, and a file system keeps the options that it was made with.
		call(unix.SYS_MOUNT,
			argument(3), when(bpf.JumpBitsSet, []uint32{unix.MS_SHARED | unix.MS_UNBINDABLE}, refused),
			masked(unix.MS_REMOUNT|unix.MS_BIND), is(unix.MS_REMOUNT, refused),
			allow),
		// Programs fall back from these to mount.
		when(bpf.JumpEqual, []uint32{unix.SYS_OPEN_TREE, unix.SYS_MOVE_MOUNT, unix.SYS_MOUNT_SETATTR, unix.SYS_FSOPEN, unix.SYS_FSCONFIG, unix.SYS_FSMOUNT, unix.SYS_FSPICK}, answer(unix.ENOSYS)),
		call(unix.SYS_IOCTL, argument(1), masked(^uint32(0xff)), is(socketRequest, argument(1), when(bpf.JumpEqual, socketRequests, allow), refused)),
		call(unix.SYS_SETSOCKOPT,
			level(unix.SOL_IP, when(bpf.JumpEqual, []uint32{unix.IP_IPSEC_POLICY, unix.IP_XFRM_POLICY, unix.IP_TRANSPARENT}, refused), netfilter),
			level(unix.SOL_IPV6,
				when(bpf.JumpEqual, []uint32{unix.IPV6_IPSEC_POLICY, unix.IPV6_XFRM_POLICY, unix.IPV6_TRANSPARENT}, refused),
				when(bpf.JumpEqual, []uint32{firstNetfilterOption, firstNetfilterOption + 1}, unknown)),
			level(unix.SOL_TCP, is(unix.TCP_REPAIR, refused)),
			level(unix.SOL_SOCKET, is(unix.SO_MARK, refused))),
		call(unix.SYS_GETSOCKOPT,
			level(unix.SOL_IP, netfilter),
			level(unix.SOL_IPV6, when(bpf.JumpEqual, []uint32{firstNetfilterOption, firstNetfilterOption + 1, ipv6Match, ipv6Target}, unknown))),
		when(bpf.JumpEqual, []uint32{unix.SYS_SOCKET, unix.SYS_SOCKETPAIR},
			argument(0), when(bpf.JumpEqual, []uint32{unix.AF_INET, unix.AF_INET6},
				argument(1), masked(typeMask), when(bpf.JumpEqual, []uint32{unix.SOCK_RAW, unix.SOCK_PACKET}, answer(unix.EPROTONOSUPPORT))),
			load(dataNr)),
	)
}
