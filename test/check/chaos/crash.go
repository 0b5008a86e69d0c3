package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// blockServer is the program that runs for as long as an instance exists.
const blockServer = "stet-volume"

// crash kills a node's processes that run one of Stet's inner programs.
func (s *scene) crash(node, program string) {
	s.inflict(history.Fault{Kind: "crash", Node: node}, func() error { return s.c.kill(node, program) }, func() error { return nil })
}

func (c *Cluster) kill(node, program string) error {
	pids, err := c.find(node, program)
	for _, pid := range pids {
		if failed := unix.Kill(pid, unix.SIGKILL); !errors.Is(failed, unix.ESRCH) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// leftovers returns a check that complains until each worker has been seen to hold no more
// instances than run on it. Moves and forks add some for a while, so they need not all be at once.
func (c *Cluster) leftovers(ctx context.Context, r *record.Recorder) func() []string {
	var clean [workers]bool
	return func() (list []string) {
		running, err := r.Running(ctx)
		if err != nil {
			return []string{err.Error()}
		}
		for i := range workers {
			node := fmt.Sprint("worker-", i+1)
			pids, err := c.find(node, blockServer)
			if err != nil {
				return []string{err.Error()}
			}
			pids = slices.DeleteFunc(pids, standsBy)
			if clean[i] = clean[i] || len(pids) <= running[node]; !clean[i] {
				list = append(list, fmt.Sprintf("%s holds %d instances, and runs %d actors", node, len(pids), running[node]))
			}
		}
		return list
	}
}

// standsBy reports whether a block server has no file of a volume open. A move starts one ahead,
// which stays for some minutes if the move is called off.
func standsBy(pid int) bool {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is sound.
	return !slices.ContainsFunc(links, func(link string) bool {
		target, _ := os.Readlink(link) // One that has been closed is none.
		return strings.Contains(target, "/volume/")
	})
}

// find lists the processes of a program in a node's cgroup and below. Those that end meanwhile are left out.
func (c *Cluster) find(node, program string) (pids []int, err error) {
	info, err := local.Describe(c.dir, node)
	if err != nil {
		return nil, err
	}
	err = filepath.WalkDir(info.Cgroup, func(path string, _ fs.DirEntry, _ error) error {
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
