package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/record"
)

// These find an actor's id in the path of a file of its volume, and in that of its cgroup.
var (
	volumeOf = regexp.MustCompile(`/actors/([0-9a-f]+)[^/]*/(?:.*/)?volume/`)
	cgroupOf = regexp.MustCompile(`/stet-([0-9a-f]+)[^/]*/cgroup.events$`)
)

// leftovers returns a check that complains until each worker has been seen to hold one instance of each actor that
// runs on it, and no other. Moves and forks add some for a while, so the workers need not all be so at once.
func (c *Cluster) leftovers(ctx context.Context, r *record.Recorder) func() []string {
	var clean [workers]bool
	return func() (list []string) {
		running, err := r.Running(ctx)
		if err != nil {
			return []string{err.Error()}
		}
		for i := range workers {
			node := fmt.Sprint("worker-", i+1)
			volumes, trees, err := c.instances(node)
			if err != nil {
				return []string{err.Error()}
			}
			if clean[i] = clean[i] || sameActors(running[node], volumes, trees); !clean[i] {
				list = append(list, fmt.Sprintf("%s runs %s, and holds the volumes of %s and the processes of %s", node, running[node], volumes, trees))
			}
		}
		return list
	}
}

// sameActors reports whether each actor that runs, and no other, has one volume and one tree of processes. It sorts the lists.
func sameActors(running, volumes, trees []string) bool {
	for _, ids := range [][]string{running, volumes, trees} {
		slices.Sort(ids)
	}
	return slices.Equal(running, volumes) && slices.Equal(running, trees)
}

// instances lists the actors whose volumes a worker serves, and those that have processes on it.
// A block server that was started ahead for a move has no volume yet.
func (c *Cluster) instances(node string) (volumes, trees []string, err error) {
	servers, err := c.find(node, blockServer)
	if err != nil {
		return nil, nil, err
	}
	for _, pid := range servers {
		var served []string
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is sound.
		for _, link := range links {
			target, _ := os.Readlink(link) // One that has been closed is none.
			if m := volumeOf.FindStringSubmatch(target); m != nil && !slices.Contains(served, m[1]) {
				served = append(served, m[1])
			}
		}
		volumes = append(volumes, served...)
	}
	info, err := local.Describe(c.dir, node)
	if err != nil {
		return nil, nil, err
	}
	groups, _ := filepath.Glob(filepath.Join(info.Cgroup, "*", "cgroup.events"))
	for _, path := range groups {
		events, _ := os.ReadFile(path) // One that has been removed is empty.
		if m := cgroupOf.FindStringSubmatch(path); m != nil && strings.Contains(string(events), "populated 1") {
			trees = append(trees, m[1])
		}
	}
	return volumes, trees, nil
}
