package pod

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// podGroup returns the directory of the keeper's cgroup, which is right below the pod's.
func podGroup(uid string) (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, groupsErr := self.Cgroups()
	mounts, err := self.MountInfo()
	if err := errors.Join(groupsErr, err); err != nil {
		return "", err
	}
	dir, err := findPodGroup(uid, groups, mounts)
	if err == nil && unix.Access(dir, unix.W_OK) != nil {
		err = errors.New("the cgroups are read-only: a worker needs root in a privileged container")
	}
	return filepath.Join(dir, "stet"), err
}

func findPodGroup(uid string, groups []procfs.Cgroup, mounts []*procfs.MountInfo) (string, error) {
	own := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
	mount := slices.IndexFunc(mounts, func(m *procfs.MountInfo) bool { return m.FSType == "cgroup2" && m.Root == "/" })
	if own < 0 || mount < 0 {
		return "", errors.New("this node has no cgroup v2, or the container is not privileged: use a node image with cgroup v2")
	}
	for dir := groups[own].Path; dir != "/" && uid != ""; dir = filepath.Dir(dir) {
		// The systemd driver writes the UID with underscores.
		if strings.Contains(strings.ReplaceAll(filepath.Base(dir), "_", "-"), "pod"+uid) {
			return filepath.Join(mounts[mount].MountPoint, dir), nil
		}
	}
	return "", fmt.Errorf("the container's cgroup %q is not below that of the pod %q: a worker needs a privileged container in the node's cgroup namespace", groups[own].Path, uid)
}

// renewGroup ends what an earlier keeper has left in dir, and returns the cgroup for the next.
func renewGroup(ctx context.Context, dir string) (*os.File, error) {
	leaf := filepath.Join(dir, cgroup.Leaf)
	if err := os.MkdirAll(leaf, 0o755); err != nil {
		return nil, err
	}
	if group := (cgroup.Paths{Unified: dir}); group.Populated() {
		err := retry.Do(ctx, tick, tick, func() error {
			if err := os.WriteFile(filepath.Join(dir, "cgroup.kill"), []byte("1"), 0); err != nil || !group.Populated() {
				return retry.Stop(err)
			}
			return fs.ErrExist
		})
		// The next keeper gets a cgroup that has never been killed.
		if err := errors.Join(err, os.Remove(leaf), os.Mkdir(leaf, 0o755)); err != nil {
			return nil, fmt.Errorf("end the last worker's processes: %w", err)
		}
	}
	return os.Open(leaf)
}
