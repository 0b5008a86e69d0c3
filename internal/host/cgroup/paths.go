package cgroup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Leaf names the cgroup that the caller's processes move into when controllers are
// in the unified hierarchy, where a cgroup cannot have both processes and limited
// children. A caller that is already in a Leaf gets its groups beside it.
const Leaf = "stet-self"

// Paths are a group's directories. Memory and Pids equal Unified unless those
// controllers are in version 1 hierarchies. Paths encode as JSON.
type Paths struct {
	Unified, Memory, Pids string
	// CPU is the same for the processor controller. Without it, the group's processes
	// compete for processors as if they were in none.
	CPU string `json:",omitempty"`
}

// Below returns the paths of the group with that name below the caller's own.
// They have no CPU.
func Below(name string) (Paths, error) {
	p, err := ForActor(name)
	p.CPU = ""
	return p, err
}

// ForActor is like Below, for a group that competes for processors as one.
func ForActor(name string) (Paths, error) {
	groups, mounts, err := readOwn()
	if err != nil {
		return Paths{}, err
	}
	return below(name, groups, mounts)
}

func readOwn() ([]procfs.Cgroup, []*procfs.MountInfo, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, nil, err
	}
	groups, groupsErr := self.Cgroups()
	mounts, err := self.MountInfo()
	return groups, mounts, errors.Join(groupsErr, err)
}

// callersLegacyDir is [ownDir] for version 1 hierarchies, in which the caller stays where it began.
var callersLegacyDir = sync.OnceValue(func() func(controller string) string {
	groups, mounts, _ := readOwn() // ForActor has reported a failure.
	return func(controller string) string { return ownDir(controller, groups, mounts) }
})

// LegacyDirs returns where the group's processes are in the version 1 hierarchy of each controller that has one.
// In one that the group does not use, that is the caller's own directory.
func (p Paths) LegacyDirs(controllers []string) map[string]string {
	dirs := map[string]string{}
	for _, name := range controllers {
		own := callersLegacyDir()(name)
		if i := slices.IndexFunc(p.Legacy(), func(dir string) bool { return filepath.Dir(dir) == own }); i >= 0 {
			dirs[name] = p.Legacy()[i]
		} else if own != "" {
			dirs[name] = own
		}
	}
	return dirs
}

func below(name string, groups []procfs.Cgroup, mounts []*procfs.MountInfo) (Paths, error) {
	if !filepath.IsLocal(name) || strings.Contains(name, "/") || name == "." || name == Leaf {
		return Paths{}, fmt.Errorf("bad cgroup name %q", name)
	}
	own := ownDir("", groups, mounts)
	if own == "" {
		return Paths{}, errors.New("the unified cgroup hierarchy is not mounted: mount cgroup2")
	}
	unified := filepath.Join(own, name)
	dirOf := func(controller string) string {
		if dir := ownDir(controller, groups, mounts); dir != "" {
			return filepath.Join(dir, legacyName(unified))
		}
		return unified
	}
	return Paths{Unified: unified, Memory: dirOf("memory"), Pids: dirOf("pids"), CPU: dirOf("cpu")}, nil
}

// legacyName is that of a group in version 1 hierarchies. Callers in different unified cgroups may share their directories there.
func legacyName(unified string) string {
	sum := sha256.Sum256([]byte(unified))
	return fmt.Sprintf("%s-%x", filepath.Base(unified), sum[:6])
}

// LegacyCPU returns the [Paths.CPU] that ForActor has given the group at unified, if that was called
// in the caller's own processor cgroup. It returns "" unless that is of version 1.
func LegacyCPU(unified string) string {
	if dir := callersLegacyDir()("cpu"); dir != "" {
		return filepath.Join(dir, legacyName(unified))
	}
	return ""
}

// ownDir finds the caller's directory in the version 1 hierarchy of a controller,
// or in the unified one for "", less any [Leaf]. It returns "" if there is none.
func ownDir(controller string, groups []procfs.Cgroup, mounts []*procfs.MountInfo) string {
	unified := controller == ""
	i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool {
		return unified && g.HierarchyID == 0 || slices.Contains(g.Controllers, controller)
	})
	if i < 0 {
		return ""
	}
	for _, m := range mounts {
		_, has := m.SuperOptions[controller]
		if unified && m.FSType == "cgroup2" || has && m.FSType == "cgroup" {
			if rel, err := filepath.Rel(m.Root, groups[i].Path); err == nil && filepath.IsLocal(rel) {
				return strings.TrimSuffix(filepath.Join(m.MountPoint, rel), "/"+Leaf)
			}
		}
	}
	return ""
}

// Legacy lists the directories in version 1 hierarchies. A process that was cloned
// into Unified must still join each of these.
func (p Paths) Legacy() []string { return p.all()[1:] }

func (p Paths) all() []string {
	dirs := []string{p.Unified}
	for _, dir := range []string{p.Memory, p.Pids, p.CPU} {
		if dir != "" && !slices.Contains(dirs, dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// delegate enables the controllers that l needs from the unified hierarchy.
func (p Paths) delegate(l Limits) error {
	var enable []string
	if l.Memory > 0 && p.Memory == p.Unified {
		enable = append(enable, "+memory")
	}
	if l.Pids > 0 && p.Pids == p.Unified {
		enable = append(enable, "+pids")
	}
	if len(enable) == 0 {
		return nil
	}
	parent := filepath.Dir(p.Unified)
	// Only the root has no type, and only the root may keep its processes.
	_, err := os.Stat(filepath.Join(parent, "cgroup.type"))
	root := errors.Is(err, fs.ErrNotExist)
	for range 100 { // processes may fork while they are moved
		if !root {
			if err := vacate(parent); err != nil {
				return err
			}
		}
		if err = write(parent, "cgroup.subtree_control", strings.Join(enable, " ")); !errors.Is(err, unix.EBUSY) {
			break
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s lacks the memory or pids controller: under systemd, set Delegate=yes", parent)
	}
	return err
}

// vacate moves the processes of dir into its Leaf.
func vacate(dir string) error {
	leaf := filepath.Join(dir, Leaf)
	if err := os.MkdirAll(leaf, 0o755); err != nil {
		return err
	}
	pids, err := procs(dir)
	if err != nil {
		return err
	}
	for _, pid := range pids {
		if err := write(leaf, "cgroup.procs", strconv.Itoa(int(pid))); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// Populated reports whether a group exists at p and has processes.
func (p Paths) Populated() bool {
	n, _ := readKey(p.Unified, "cgroup.events", "populated")
	return n > 0
}
