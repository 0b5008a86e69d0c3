package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/host/devnum"
)

const (
	builderName = "stet-sandbox"
	enterName   = "stet-sandbox-enter"
)

// helperEnv keeps the helpers' threads few, for they count against the actor's limit.
var helperEnv = []string{"GOMAXPROCS=1", "GOGC=off"}

// init runs a helper in place of the program. It does not wait for main, because the
// packages that are initialized after this one would take three quarters of its time.
func init() {
	switch os.Args[0] {
	case builderName:
		_ = priority.Raise() // The worker has warned of a refusal.
		secrets := survey()
		helper(func(p plan) error { return build(p, secrets) })
	case enterName:
		helper(enter)
	}
}

// helper is the body of a process that reads a plan, and changes the credentials
// and namespaces of one thread. It reports failure on its standard error.
func helper(run func(plan) error) {
	runtime.LockOSThread()
	unix.Umask(0)
	var p plan
	err := json.NewDecoder(os.Stdin).Decode(&p)
	if err == nil {
		err = run(p)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	unix.Exit(0)
}

// build starts the future init, and assembles its root while that process loads.
func build(p plan, secrets []string) error {
	// Only now is the root mounted in the namespace that this one copies.
	if err := unshareMounts(); err != nil {
		return err
	}
	p.Hide = withTargets(append(p.Hide, secrets...))
	child, err := startChild(p)
	if err != nil {
		return fmt.Errorf("create namespaces: %w", err)
	}
	mounts, err := assemble(p, child.pid)
	if err != nil {
		return err
	}
	// The child's end of the pipe closes at its exec, or holds why it failed.
	sendErr := json.NewEncoder(child.plan).Encode(p)
	if why, err := io.ReadAll(child.failure); len(why) > 0 || err != nil || sendErr != nil {
		return errors.Join(fmt.Errorf("enter root: %s", why), err, sendErr)
	}
	// Mount ids are those of the child's copy of the namespace.
	for i, m := range mounts {
		var st unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/root%s", child.pid, m.Path), 0, unix.STATX_MNT_ID, &st); err != nil {
			return fmt.Errorf("init ended at once: %w", err)
		}
		mounts[i].ID = st.Mnt_id
	}
	return json.NewEncoder(os.Stdout).Encode(built{Pid: child.pid, Mounts: mounts})
}

type child struct {
	pid           pidns.HostPID
	plan, failure *os.File
}

// startChild starts the process that becomes init. It exits if its plan never comes.
func startChild(p plan) (c child, err error) {
	group, err := os.Open(p.Paths.Unified)
	if err != nil {
		return c, err
	}
	defer group.Close()
	stdin, planW, err := os.Pipe()
	if err != nil {
		return c, err
	}
	defer stdin.Close()
	failureR, stderr, err := os.Pipe()
	if err != nil {
		return c, err
	}
	defer stderr.Close()
	files := []uintptr{stdin.Fd(), stderr.Fd(), stderr.Fd()}
	devices, err := devnum.OpenLock()
	if err != nil {
		return c, err
	}
	for _, f := range devices.Files() {
		defer f.Close()
		files = append(files, f.Fd())
	}
	for _, dir := range p.Paths.Legacy() {
		tasks, err := os.OpenFile(filepath.Join(dir, "tasks"), os.O_WRONLY, 0)
		if err != nil {
			return c, err
		}
		defer tasks.Close()
		files = append(files, tasks.Fd())
	}
	ids := IDMap(p.HostID).extents()
	// The kernel counts inotify's instances and watches, timers and queued signals against the user who made the namespace.
	// If that were root, one actor could use them up for all.
	if err := setEffectiveUser(p.HostID); err != nil {
		return c, err
	}
	defer func() { err = errors.Join(err, setEffectiveUser(0)) }()
	pid, err := syscall.ForkExec(reexec.Self(), []string{enterName}, &syscall.ProcAttr{
		Env:   helperEnv,
		Files: files,
		Sys: &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNET | unix.CLONE_NEWUTS,
			UidMappings: ids, GidMappings: ids, GidMappingsEnableSetgroups: true,
			// The child is root for files until its exec, since this program may be private to root.
			AmbientCaps: []uintptr{unix.CAP_SETUID, unix.CAP_SETGID, unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN, unix.CAP_SYS_TIME, unix.CAP_SYS_RESOURCE, unix.CAP_DAC_OVERRIDE},
			UseCgroupFD: true, CgroupFD: int(group.Fd()),
			Setsid: true,
		},
	})
	return child{pid: pidns.HostPID(pid), plan: planW, failure: failureR}, err
}
