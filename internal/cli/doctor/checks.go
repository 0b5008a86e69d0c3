package doctor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/reexec"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/node/network"
)

func isRoot() error {
	if uid := os.Geteuid(); uid != 0 {
		return fmt.Errorf("running as user %d", uid)
	}
	return nil
}

func hasCapabilities() error {
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return err
	}
	var missing []string
	for _, c := range []struct {
		name string
		bit  int
	}{
		{"SYS_ADMIN", unix.CAP_SYS_ADMIN}, {"SYS_PTRACE", unix.CAP_SYS_PTRACE}, {"NET_ADMIN", unix.CAP_NET_ADMIN},
		{"DAC_READ_SEARCH", unix.CAP_DAC_READ_SEARCH}, {"SETUID", unix.CAP_SETUID}, {"SETGID", unix.CAP_SETGID},
	} {
		if sets[0].Effective&(1<<c.bit) == 0 {
			missing = append(missing, "CAP_"+c.name)
		}
	}
	if len(missing) > 0 {
		return errors.New("missing " + strings.Join(missing, ", "))
	}
	return nil
}

const idleName = "stet-doctor-idle"

func init() {
	reexec.Register(idleName, func() { _, _ = os.Stdin.Read([]byte{0}) })
}

// withNamespaces calls f with the pid of a process in an actor's kinds of namespace.
func withNamespaces(f func(pid int) error) error {
	ids := []syscall.SysProcIDMap{{ContainerID: 0, HostID: os.Geteuid(), Size: 1}}
	cmd := reexec.Command(idleName)
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS,
		UidMappings: ids, GidMappings: []syscall.SysProcIDMap{{ContainerID: 0, HostID: os.Getegid(), Size: 1}},
	}
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	start := cmd.Start
	if os.Geteuid() == 0 { // An IPC namespace comes with a file system.
		start = func() error { return devnum.Guard(cmd.Start) }
	}
	if err := start(); err != nil {
		return fmt.Errorf("create namespaces: %w", err)
	}
	return errors.Join(f(cmd.Process.Pid), stdin.Close(), cmd.Wait())
}

func namespaces() error {
	return withNamespaces(func(pid int) error {
		_, err := os.Stat(fmt.Sprintf("/proc/%d/ns/time", pid))
		return err
	})
}

func idmappedMounts(dirs func() []string) func() error {
	return func() error {
		return withNamespaces(func(pid int) error {
			userns, err := os.Open(fmt.Sprintf("/proc/%d/ns/user", pid))
			if err != nil {
				return err
			}
			defer userns.Close()
			for _, dir := range dirs() {
				tree, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
				if err == nil {
					err = unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(userns.Fd())})
					unix.Close(tree)
				}
				if err != nil {
					return fmt.Errorf("map the owners of %s: %w", dir, err)
				}
			}
			return nil
		})
	}
}

func checkpointSupport() error {
	_, err := os.Stat("/proc/sys/kernel/ns_last_pid")
	return err
}

func ptraceAllowed() error {
	if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); bytes.HasPrefix(scope, []byte("3")) {
		return errors.New("the Yama module forbids all tracing")
	}
	return nil
}

// unfiltered fails under a seccomp filter, because only a tracer with none may suspend its tracees'.
func unfiltered() error {
	status, err := hostproc.ReadStatus(pidns.Self())
	if err == nil && status.SeccompFilters > 0 {
		return errors.New("this process has a seccomp filter, so it cannot make calls in actors")
	}
	return err
}

func usableVDSO() error {
	_, err := tracee.VDSO()
	return err
}

func socketDiagnostics() error {
	return withNetwork(func(ns *os.File) error {
		return network.Enter(ns, func() error {
			_, unixErr := netlink.UnixSocketDiag()
			_, tcpErr := netlink.SocketDiagTCP(unix.AF_INET)
			_, udpErr := netlink.SocketDiagUDP(unix.AF_INET)
			return errors.Join(unixErr, tcpErr, udpErr)
		})
	})
}

func cgroups() error {
	p, err := cgroup.Below("stet")
	if err != nil {
		return err
	}
	own := filepath.Dir(p.Unified)
	if err := unix.Access(own, unix.W_OK); err != nil {
		return fmt.Errorf("write to %s: %w", own, err)
	}
	available, err := os.ReadFile(filepath.Join(own, "cgroup.controllers"))
	for name, dir := range map[string]string{"memory": p.Memory, "pids": p.Pids} {
		if dir == p.Unified && !bytes.Contains(available, []byte(name)) {
			err = errors.Join(err, fmt.Errorf("%s lacks the %s controller", own, name))
		}
	}
	return err
}

func opens(device string) func() error {
	return func() error {
		f, err := os.OpenFile(device, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		return f.Close()
	}
}

func fileSystems(names ...string) func() error {
	return func() error {
		for _, name := range names {
			fd, err := unix.Fsopen(name, unix.FSOPEN_CLOEXEC)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			unix.Close(fd)
		}
		return nil
	}
}

func tools(names ...string) func() error {
	return func() error {
		for _, name := range names {
			_, inSbin := exec.LookPath("/sbin/" + name)
			if _, err := exec.LookPath(name); err != nil && inSbin != nil {
				return err
			}
		}
		return nil
	}
}

// withNetwork calls f with a network namespace that is then thrown away.
func withNetwork(f func(ns *os.File) error) error {
	ns, err := network.NewNamespace()
	if err != nil {
		return err
	}
	defer ns.Close()
	return f(ns)
}

func actorNetwork() error {
	return withNetwork(func(worker *os.File) error {
		node, err := network.Open(network.Config{Namespace: worker})
		if err != nil {
			return err
		}
		defer node.Close()
		return withNetwork(func(actor *os.File) error {
			_, err := node.Connect("probe", actor)
			return err
		})
	})
}

func localNetwork() error {
	return errors.Join(opens("/dev/net/tun")(), withNetwork(func(ns *os.File) error {
		return network.Netlink(ns, func(h *netlink.Handle) error {
			bridge := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs()}
			bridge.Name = "probe"
			return h.LinkAdd(bridge)
		})
	}))
}
