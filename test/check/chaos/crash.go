package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
)

const (
	// blockServer is the program that runs for as long as an instance exists.
	blockServer = "stet-volume"
	// keeper is the program that starts a node's process again.
	keeper = "stet-node"
)

// crash kills a node's processes that run one of Stet's inner programs.
func (s *scene) crash(node, program string) {
	s.inflict(history.Fault{Kind: "crash", Node: node}, func() error { return s.c.kill(node, program) }, func() error { return nil })
}

func (c *Cluster) kill(node, program string) error {
	info, err := local.Describe(c.dir, node)
	if err != nil {
		return err
	}
	return KillProgram(info, program)
}

// KillProgram kills a node's processes that run a program.
func KillProgram(node local.NodeInfo, program string) error {
	return SignalProgram(node, program, unix.SIGKILL)
}

// SignalProgram sends those processes a signal.
func SignalProgram(node local.NodeInfo, program string, sig unix.Signal) error {
	pids, err := findProgram(node, program)
	for _, pid := range pids {
		if failed := unix.Kill(pid, sig); !errors.Is(failed, unix.ESRCH) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// find lists the processes of a program in a node's cgroup and below. Those that end meanwhile are left out.
func (c *Cluster) find(node, program string) (pids []int, err error) {
	info, err := local.Describe(c.dir, node)
	if err != nil {
		return nil, err
	}
	return findProgram(info, program)
}

func findProgram(node local.NodeInfo, program string) (pids []int, err error) {
	err = filepath.WalkDir(node.Cgroup, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) != "cgroup.procs" {
			return nil
		}
		members, _ := os.ReadFile(path)
		for member := range strings.FieldsSeq(string(members)) {
			pid, _ := strconv.Atoi(member)
			if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.HasPrefix(string(command), program+"\x00") {
				pids = append(pids, pid)
			}
		}
		return nil
	})
	return pids, err
}
