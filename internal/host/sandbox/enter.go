package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/share"
)

// enter turns the builder's child into init. It returns only if it fails.
func enter(p plan) error {
	devices := devnum.InheritedLock(3)
	steps := []struct {
		name string
		run  func() error
	}{
		{"reset priority", priority.Reset},
		{"join cgroups", func() error { return joinCgroups(len(p.Paths.Legacy())) }},
		{"become root", becomeRoot},
		{"change root", func() error { return changeRoot(devices, p) }},
		{"set host name", func() error { return unix.Sethostname([]byte(p.Hostname)) }},
		{"bring up loopback", func() error { return SetLoopback(true) }},
		// A connection that the worker opens then keeps its mark on the accepting side,
		// which tells a cut that it leads outside.
		{"inherit socket marks", func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_fwmark_accept", []byte("1"), 0) }},
		{"open low ports to all users", func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_unprivileged_port_start", []byte("0"), 0) }},
		{"set clocks", func() error { return unshareClocks(p.Offsets) }},
		{"allow namespaces", func() error {
			if !p.Nests {
				return nil
			}
			return allowNesting()
		}},
		{"install filter", func() error { return installFilter(p.Config) }},
		{"execute init", func() error { return execInit(p.Init) }},
	}
	for _, step := range steps {
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

// joinCgroups moves this thread into n version 1 cgroups, whose task lists are open
// behind the lock's descriptors. Moving only oneself avoids a lock that waits for every processor.
func joinCgroups(n int) error {
	for i := range n {
		if _, err := unix.Write(3+devnum.LockFiles+i, []byte("0")); err != nil {
			return err
		}
	}
	return unix.Unshare(unix.CLONE_NEWCGROUP)
}

func becomeRoot() error {
	// These change only this thread, which is all that the exec keeps.
	for _, nr := range []uintptr{unix.SYS_SETGROUPS, unix.SYS_SETRESGID, unix.SYS_SETRESUID} {
		if _, _, errno := unix.RawSyscall(nr, 0, 0, 0); errno != 0 {
			return errno
		}
	}
	return changeCaps(func(c *caps) { c.inheritable = 0 }) // and with them the ambient ones
}

// changeRoot copies the builder's mounts, which locks them and their flags, adds
// those that belong to this process's namespaces, and drops all others.
func changeRoot(devices devnum.Lock, p plan) error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := mountAt(newRoot, newRoot, "", unix.MS_BIND|unix.MS_REC, ""); err != nil { // a locked mount cannot become the root
		return err
	}
	if err := devices.Guard(mountKernelDirs); err != nil {
		return err
	}
	if err := errors.Join(coverKernelFiles(), coverInitStreams(p), showCgroup(p), unix.Chdir(newRoot)); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return err
	}
	return errors.Join(unix.Unmount(".", unix.MNT_DETACH), unix.Chdir("/"))
}

// mountKernelDirs mounts what belongs to this process's namespaces. It cannot plug the device numbers that have
// come free, as a killed worker's do. So if it gets one, it gives that back and leaves the others a moment to do so.
func mountKernelDirs() error {
	const inert, tries, moment = unix.MS_NOSUID | unix.MS_NOEXEC, 3, 20 * time.Millisecond
	dirs := []string{newRoot + "/proc", newRoot + "/sys", newRoot + "/dev/pts", newRoot + "/dev/mqueue"}
	for try := 1; ; try++ {
		err := errors.Join(
			unix.Unshare(unix.CLONE_NEWIPC), // It comes with a file system.
			mountAt("proc", dirs[0], "proc", inert|unix.MS_NODEV, ""),
			mountAt("sysfs", dirs[1], "sysfs", inert|unix.MS_NODEV|unix.MS_RDONLY, ""),
			mountAt("devpts", dirs[2], "devpts", inert, "newinstance,"+share.TerminalOptions(share.MaxTerminals, 0)),
			mountAt("mqueue", dirs[3], "mqueue", inert|unix.MS_NODEV, ""))
		if err != nil || try == tries || !slices.ContainsFunc(dirs, hasPoolDevice) {
			return err
		}
		for _, dir := range dirs {
			if err := unix.Unmount(dir, 0); err != nil {
				return fmt.Errorf("unmount %s: %w", dir, err)
			}
		}
		time.Sleep(moment)
	}
}

func hasPoolDevice(path string) bool {
	var st unix.Stat_t
	return unix.Stat(path, &st) == nil && devnum.InPool(st.Dev)
}

func execInit(program []byte) error {
	exe, err := unix.MemfdCreate("init", unix.MFD_CLOEXEC|unix.MFD_EXEC)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(exe), "init")
	defer file.Close()
	if _, err := file.Write(program); err != nil {
		return err
	}
	null, err := unix.Open("/dev/null", unix.O_RDWR, 0)
	if err != nil {
		return err
	}
	stderr, err := unix.Dup(2)
	if err != nil {
		return err
	}
	os.Stderr = os.NewFile(uintptr(stderr), "stderr")
	if err := errors.Join(unix.Dup2(null, 0), unix.Dup2(null, 1), unix.Dup2(null, 2),
		unix.CloseRange(3, ^uint(0), unix.CLOSE_RANGE_CLOEXEC)); err != nil {
		return err
	}
	// An ignored signal stays ignored across exec; a handled one gets its default back.
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGINT, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU, unix.SIGCONT)
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, new(unix.Sigset_t), nil); err != nil {
		return err
	}
	unix.Umask(0o022)
	return unix.Exec(fmt.Sprintf("/proc/thread-self/fd/%d", exe), []string{"init"}, nil)
}
