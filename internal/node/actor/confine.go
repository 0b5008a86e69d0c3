package actor

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/share"
)

func (in *parts) shareDir() string { return filepath.Join(in.path(runDir), sandbox.ShareDir) }

// confine applies the limits that a rebuild need not keep to. It comes before the instance runs or is heard.
func (in *parts) confine() error {
	s := in.record.Spec
	in.link.SetTenant(spec.Tenant(s.Name))
	in.link.SetHostname(spec.Bare(s.Name))
	if err := in.restrictAsBefore(); err != nil {
		return err
	}
	_, uptime := in.sandbox.Clocks()
	limits := in.firstLimits()
	member, err := in.host.shares.Add(in.ctx, share.Actor{
		Limits: limits, Dir: in.shareDir(), Group: in.sandbox.Cgroup(), Init: int(in.sandbox.Pid()), HostID: in.sandbox.HostID(),
		Written: in.record.Started.IsZero(), Boot: time.Now().Add(-uptime),
		Terminals: func() (*os.File, error) { return in.sandbox.Open("/dev/pts", os.O_RDONLY|unix.O_DIRECTORY) },
	})
	in.sizing.memory.Store(limits.Memory)
	in.sizing.mu.Lock()
	defer in.sizing.mu.Unlock()
	if in.sizing.member, in.sizing.wanted = member, limits; err != nil || limits.CPUs == 0 {
		return err
	}
	return in.sandbox.Cgroup().LimitCPUs(limits.CPUs)
}
