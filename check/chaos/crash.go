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

	"github.com/stet-run/stet/check/history"
	"github.com/stet-run/stet/internal/local"
)

// crash kills a node's processes that run one of Stet's inner programs.
func (s *scene) crash(node, program string) {
	s.inflict(history.Fault{Kind: "crash", Node: node}, func() error { return s.c.kill(node, program) }, func() error { return nil })
}

// kill looks only in the node's own cgroup and below, where processes come and go meanwhile.
func (c *Cluster) kill(node, program string) error {
	info, err := local.Describe(c.dir, node)
	if err != nil {
		return err
	}
	return filepath.WalkDir(info.Cgroup, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) != "cgroup.procs" {
			return nil
		}
		members, _ := os.ReadFile(path)
		for member := range strings.FieldsSeq(string(members)) {
			pid, _ := strconv.Atoi(member)
			command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
			if !strings.HasPrefix(string(command), program+"\x00") {
				continue
			}
			if err := unix.Kill(pid, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		return nil
	})
}
