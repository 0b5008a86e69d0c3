package sandbox

import (
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// lastReviewed is the highest system call whose state has been considered. Later
// ones, and the x32 ones above them, answer ENOSYS as on an older kernel.
const lastReviewed = unix.SYS_REMOVEXATTRAT

// getpid32 is the number of getpid among the 32-bit calls.
const getpid32 = 20

// hugeSegment is SHM_HUGETLB.
const hugeSegment = 0o4000

// Requests of arch_prctl.
const (
	archRequestComponent = 0x1023
	archTagAddresses     = 0x4002
	archEnableShadow     = 0x5001
)

// absent calls answer ENOSYS, so that programs fall back.
var absent = []uint32{
	// They make state that cannot be saved.
	unix.SYS_IO_URING_SETUP, unix.SYS_IO_URING_ENTER, unix.SYS_IO_URING_REGISTER,
	unix.SYS_IO_SETUP, unix.SYS_IO_DESTROY, unix.SYS_IO_SUBMIT, unix.SYS_IO_CANCEL, unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS,
	unix.SYS_USERFAULTFD, unix.SYS_PERF_EVENT_OPEN, unix.SYS_BPF, unix.SYS_FANOTIFY_INIT, unix.SYS_FANOTIFY_MARK,
	unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_KEYCTL,
	unix.SYS_LANDLOCK_CREATE_RULESET, unix.SYS_LANDLOCK_ADD_RULE, unix.SYS_LANDLOCK_RESTRICT_SELF, unix.SYS_LSM_SET_SELF_ATTR,
	unix.SYS_MEMFD_SECRET, unix.SYS_MSEAL, unix.SYS_MAP_SHADOW_STACK, unix.SYS_MODIFY_LDT, unix.SYS_MQ_NOTIFY,
	unix.SYS_PKEY_ALLOC, unix.SYS_PKEY_FREE, unix.SYS_PKEY_MPROTECT,
	unix.SYS_MBIND, unix.SYS_SET_MEMPOLICY, unix.SYS_GET_MEMPOLICY, unix.SYS_SET_MEMPOLICY_HOME_NODE, unix.SYS_MIGRATE_PAGES, unix.SYS_MOVE_PAGES,
	// A filter cannot read its flags.
	unix.SYS_CLONE3,
	// They tell of the host.
	unix.SYS_SYSLOG, unix.SYS_USTAT, unix.SYS_SYSFS, unix.SYS_QUOTACTL, unix.SYS_QUOTACTL_FD, unix.SYS_USELIB,
}

// forbidden calls answer EPERM. The actor lacks the capabilities for them anyway.
var forbidden = []uint32{
	unix.SYS_MOUNT, unix.SYS_UMOUNT2, unix.SYS_PIVOT_ROOT, unix.SYS_OPEN_TREE, unix.SYS_MOVE_MOUNT, unix.SYS_MOUNT_SETATTR,
	unix.SYS_FSOPEN, unix.SYS_FSCONFIG, unix.SYS_FSMOUNT, unix.SYS_FSPICK, unix.SYS_SETNS, unix.SYS_OPEN_BY_HANDLE_AT,
}

const newNamespaces = unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWNET |
	unix.CLONE_NEWIPC | unix.CLONE_NEWUTS | unix.CLONE_NEWCGROUP | unix.CLONE_NEWTIME

// Offsets in the kernel's struct seccomp_data. An argument's low half comes first.
const (
	dataNr   = 0
	dataArch = 4
	dataArgs = 16
)

type program = []bpf.Instruction

func load(offset uint32) program { return program{bpf.LoadAbsolute{Off: offset, Size: 4}} }

func answer(errno unix.Errno) program {
	return program{bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}}
}

// when runs body if the loaded word compares so with any of values.
func when(cond bpf.JumpTest, values []uint32, body ...program) (p program) {
	then := slices.Concat(body...)
	for i, v := range values {
		jump := bpf.JumpIf{Cond: cond, Val: v, SkipTrue: uint8(len(values) - 1 - i)}
		if i == len(values)-1 {
			jump.SkipFalse = uint8(len(then))
		}
		p = append(p, jump)
	}
	return append(p, then...)
}

// filter returns the actor's seccomp program. The kernel caches its verdict on every
// allowed call whose arguments it does not read.
func filter(c Config) program {
	allow := program{bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}}
	var nesting program
	if c.Nests {
		nesting = nestingRules()
	}
	if c.Nests && c.Landlock {
		calls := []uint32{unix.SYS_LANDLOCK_CREATE_RULESET, unix.SYS_LANDLOCK_ADD_RULE, unix.SYS_LANDLOCK_RESTRICT_SELF}
		nesting = append(nesting, when(bpf.JumpEqual, calls, allow)...)
	}
	protocols := func(allowed ...uint32) program {
		return slices.Concat(load(dataArgs+2*8), when(bpf.JumpEqual, allowed, allow), answer(unix.EPROTONOSUPPORT))
	}
	refuse := func(nr, argument uint32, commands ...uint32) program {
		return when(bpf.JumpEqual, []uint32{nr}, load(dataArgs+argument*8), when(bpf.JumpEqual, commands, answer(unix.EINVAL)), allow)
	}
	refuseFlag := func(nr, argument, flag uint32, errno unix.Errno) program {
		return when(bpf.JumpEqual, []uint32{nr}, load(dataArgs+argument*8), when(bpf.JumpBitsSet, []uint32{flag}, answer(errno)), allow)
	}
	options := func(level uint32, errno unix.Errno, names ...uint32) program {
		return when(bpf.JumpEqual, []uint32{level}, load(dataArgs+2*8), when(bpf.JumpEqual, names, answer(errno)), allow)
	}
	bySource := []uint32{unix.MCAST_JOIN_SOURCE_GROUP, unix.MCAST_BLOCK_SOURCE, unix.MCAST_MSFILTER}
	return slices.Concat(
		load(dataArch),
		// A 32-bit program could not even exit, so it ends at its first call. A 64-bit one may probe for such calls.
		when(bpf.JumpNotEqual, []uint32{unix.AUDIT_ARCH_X86_64},
			load(dataNr),
			when(bpf.JumpEqual, []uint32{getpid32}, answer(unix.ENOSYS)),
			program{bpf.RetConstant{Val: unix.SECCOMP_RET_KILL_PROCESS}}),
		load(dataNr),
		nesting,
		// As on a host that has set no huge pages aside.
		refuseFlag(unix.SYS_MMAP, 3, unix.MAP_HUGETLB, unix.ENOMEM),
		refuseFlag(unix.SYS_SHMGET, 2, hugeSegment, unix.ENOMEM),
		refuseFlag(unix.SYS_MEMFD_CREATE, 1, unix.MFD_HUGETLB, unix.EINVAL),
		// A restore's own calls pass by the filter, so a process that an earlier release let have AMX keeps it.
		refuse(unix.SYS_ARCH_PRCTL, 0, archRequestComponent, archTagAddresses, archEnableShadow),
		refuse(unix.SYS_PRCTL, 0, unix.PR_SET_SYSCALL_USER_DISPATCH, unix.PR_SET_MDWE, unix.PR_FUTEX_HASH),
		refuse(unix.SYS_FCNTL, 1, unix.F_NOTIFY),
		when(bpf.JumpEqual, []uint32{unix.SYS_IOCTL},
			load(dataArgs+8),
			when(bpf.JumpEqual, []uint32{unix.TIOCSETD}, answer(unix.EINVAL)),
			// PAGEMAP_SCAN reads and sets the write protection by which cuts find changed pages.
			when(bpf.JumpEqual, []uint32{pagemapScan}, answer(unix.ENOTTY)),
			// The keys of encrypted directories would not be saved.
			when(bpf.JumpEqual, []uint32{unix.FS_IOC_SET_ENCRYPTION_POLICY, unix.FS_IOC_ADD_ENCRYPTION_KEY}, answer(unix.EOPNOTSUPP)),
			allow),
		// Nor would those of kernel TLS, the notices of sends without a copy, or a multicast group's filter by source.
		when(bpf.JumpEqual, []uint32{unix.SYS_SETSOCKOPT},
			load(dataArgs+8),
			options(unix.SOL_SOCKET, unix.ENOPROTOOPT, unix.SO_ZEROCOPY),
			options(unix.SOL_TCP, unix.ENOENT, unix.TCP_ULP),
			options(unix.SOL_IP, unix.ENOPROTOOPT, slices.Concat(bySource, []uint32{unix.IP_ADD_SOURCE_MEMBERSHIP, unix.IP_BLOCK_SOURCE, unix.IP_MSFILTER})...),
			options(unix.SOL_IPV6, unix.ENOPROTOOPT, bySource...),
			allow),
		when(bpf.JumpGreaterThan, []uint32{lastReviewed}, answer(unix.ENOSYS)),
		when(bpf.JumpEqual, absent, answer(unix.ENOSYS)),
		when(bpf.JumpEqual, forbidden, answer(unix.EPERM)),
		// sync would wait for every volume on the host. Only a cut makes writes last,
		// and it takes them all, so there is nothing to do.
		when(bpf.JumpEqual, []uint32{unix.SYS_SYNC}, answer(0)),
		when(bpf.JumpEqual, []uint32{unix.SYS_CLONE, unix.SYS_UNSHARE},
			load(dataArgs),
			when(bpf.JumpBitsSet, []uint32{newNamespaces}, answer(unix.EPERM)),
			allow),
		when(bpf.JumpEqual, []uint32{unix.SYS_SOCKET, unix.SYS_SOCKETPAIR},
			load(dataArgs),
			when(bpf.JumpEqual, []uint32{unix.AF_UNIX}, allow),
			when(bpf.JumpEqual, []uint32{unix.AF_INET, unix.AF_INET6}, protocols(0, unix.IPPROTO_TCP, unix.IPPROTO_UDP)),
			when(bpf.JumpEqual, []uint32{unix.AF_NETLINK}, protocols(unix.NETLINK_ROUTE)),
			answer(unix.EAFNOSUPPORT)),
		allow,
	)
}

// pagemapScan is the request of that name in linux/fs.h.
const pagemapScan = 0xc0606610
