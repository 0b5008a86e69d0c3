package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/cli/local"
)

// A Cluster is a local cluster, run by a binary that may be of another release.
type Cluster struct {
	Stet, Dir string
	// AsS3 has its store pass for a cloud's S3.
	AsS3 bool
}

// Self is the path of the binary that runs.
const Self = "/proc/self/exe"

// Up starts the cluster, or mends it. The store of AsS3 is always this binary's, as an earlier release has none.
func (c Cluster) Up(ctx context.Context, flags ...string) error {
	if c.AsS3 {
		if flags = append(flags, "--as-s3"); c.Stet != Self {
			flags, c.Stet = append(flags, "--stet", c.Stet), Self
		}
	}
	return c.Command(ctx, append([]string{"up"}, flags...)...)
}

// Command runs one verb on the cluster.
func (c Cluster) Command(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, c.Stet, args...)
	cmd.Env = append(os.Environ(), "STET_DIR="+c.Dir, "STET_CONFIG=")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("stet %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

// The keys of processorTimes that are no role.
const wholeMachine, allActors, allButActors = "the machine", "actors", "all but actors"

// processorTimes returns the processor time so far of the whole machine, of its actors, and of each role without its actors.
func (t *trial) processorTimes(ctx context.Context) (map[string]time.Duration, error) {
	nodes, err := t.Client.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	actors, err := t.actors(ctx)
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, a := range actors {
		ids = append(ids, a.GetId())
	}
	times := map[string]time.Duration{}
	for _, n := range nodes {
		info, err := local.Describe(t.Dir, n.GetName())
		if err != nil {
			return nil, err
		}
		role := n.GetRole() + "s"
		times[role] += groupTime(info.Cgroup)
		_ = filepath.WalkDir(info.Cgroup, func(path string, entry fs.DirEntry, err error) error { // Groups come and go.
			if err != nil || !slices.ContainsFunc(ids, func(id string) bool { return strings.Contains(entry.Name(), id) }) {
				return nil
			}
			used := groupTime(path)
			times[allActors], times[role] = times[allActors]+used, times[role]-used
			return fs.SkipDir
		})
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := proc.Stat()
	cpu := stat.CPUTotal
	times[wholeMachine] = time.Duration((cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ) * float64(time.Second))
	times[allButActors] = times[wholeMachine] - times[allActors]
	return times, err
}

func groupTime(dir string) time.Duration {
	stat, _ := os.ReadFile(filepath.Join(dir, "cpu.stat")) // A node that is down has used none.
	var micros time.Duration
	_, _ = fmt.Sscanf(string(stat), "usage_usec %d", &micros)
	return micros * time.Microsecond
}
