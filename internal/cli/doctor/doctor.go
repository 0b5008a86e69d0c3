// Package doctor finds out what a host lacks to run Stet. It tries each
// facility where it can, and leaves the host as it was, but for moving the processes of its own cgroup into a leaf.
package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/reclaim"
	"github.com/stet-run/stet/internal/node/selftest"
)

// A Result is the outcome of one check.
type Result struct {
	Name string `json:"name"`
	OK   bool   `json:"ok"`
	// Optional says that actors run without it, but some of their state is refused.
	Optional bool `json:"optional,omitempty"`
	// Note says what an OK host could do better.
	Note string `json:"note,omitempty"`
	// Problem and Remedy are set unless OK.
	Problem string `json:"problem,omitempty"`
	Remedy  string `json:"remedy,omitempty"`
}

type check struct {
	name   string
	try    func() error
	remedy string
}

// The checks that can be optional.
const kernelTypes = "kernel types"

// swap is only advice.
const swap, swapRemedy = "swap", "to hold more waiting actors, add swap that is encrypted (crypttab) or in memory (zram), and set the worker's swap to private"

const dirsRemedy = "keep /usr, /etc and the other system directories on ext4, XFS or Btrfs, not on an overlay"

var checks = []check{
	{"root", isRoot, "run workers and local clusters as root"},
	{"capabilities", hasCapabilities, "run outside a container, or in a privileged one"},
	{"namespaces", namespaces, "enable user, pid, network and time namespaces, with user.max_*_namespaces above 0"},
	{"write tracking", memory.CheckKernel, "use Linux 6.12, or 6.15 or later, built with CONFIG_USERFAULTFD"},
	{"checkpoint support", checkpointSupport, "use a kernel built with CONFIG_CHECKPOINT_RESTORE"},
	{"ptrace", ptraceAllowed, "boot with kernel.yama.ptrace_scope at 2 or less"},
	{"no seccomp filter", unfiltered, "run outside a container that filters system calls; under systemd, set no SystemCallFilter"},
	{"vDSO", usableVDSO, "boot without vdso=0"},
	{kernelTypes, readsKernel, typesRemedy},
	{"socket diagnostics", socketDiagnostics, "modprobe unix_diag tcp_diag udp_diag"},
	{"cgroups", cgroups, "mount cgroup2 with the memory and pids controllers; under systemd, set Delegate=yes"},
	{"memory limit", volume.CheckLimits, "remove that limit and set the worker's memory instead, or use cgroup v2"},
	{"fuse", opens("/dev/fuse"), "modprobe fuse"},
	{"loop devices", opens("/dev/loop-control"), "modprobe loop"},
	{"file systems", fileSystems("ext4", "overlay"), "modprobe ext4 overlay"},
	{"idmapped mounts", idmappedMounts(sandbox.HostDirs), dirsRemedy},
	{"stacked overlays", sandbox.CheckOverlays, dirsRemedy},
	{"e2fsprogs", tools("mke2fs", "debugfs", "e2fsck"), "install the e2fsprogs package"},
	{"actor network", actorNetwork, "modprobe veth nf_tables nft_nat nft_masq nft_redir nft_reject_inet nft_connlimit sch_ingress cls_bpf"},
	{"fence", fence.Probe, "use a kernel built with CONFIG_BPF_SYSCALL and CONFIG_NET_CLS_BPF, without lockdown"},
	{swap, func() error { return reclaim.FindSwap().Usable(reclaim.Private) }, swapRemedy},
	{"local cluster", localNetwork, "modprobe tun bridge; only 'stet up' needs them"},
}

// typesVariable, if it is 1, lets a host whose kernel cannot be read run actors.
// It is off because some state is then restored wrongly, and pauses are
// longer by about 15 ms for each GiB (docs/fidelity.md). Set it only if the kernel cannot be replaced, and the actors
// can bear that. See journal/bugs/inventory-A10-without-btf.md.
const typesVariable = "STET_WITHOUT_BTF"

const typesRemedy = "use a kernel built with CONFIG_DEBUG_INFO_BTF and CONFIG_DEBUG_INFO_BTF_MODULES, without lockdown; or set " +
	typesVariable + "=1, and accept that some state is restored wrongly"

func withoutTypes() bool { return os.Getenv(typesVariable) == "1" }

func readsKernel() error { return cmp.Or(kernel.Check(), fds.ExactLocks()) }

// CheckSaving returns an error if a checkpoint on this host could be wrong. Whatever else a host lacks fails by itself.
func CheckSaving() error {
	if err := memory.CheckKernel(); err != nil || withoutTypes() {
		return err
	}
	if err := readsKernel(); err != nil {
		return fmt.Errorf("%w: %s", err, typesRemedy)
	}
	return nil
}

// Run checks each facility by itself.
func Run() []Result { return run(checks) }

// RunWithActor follows those checks with a real actor, as a worker does when it starts. That is left out while something is missing.
func RunWithActor(ctx context.Context) []Result {
	results := Run()
	if slices.ContainsFunc(results, Result.Fails) {
		return results
	}
	try := func() error { return selftest.RunInTemp(ctx) }
	return append(results, run([]check{{"a real actor", try, "give TMPDIR a few MiB of room; if it has them, use another kernel, and report this"}})...)
}

// Fails reports whether no actor can run without it.
func (r Result) Fails() bool { return !r.OK && !r.Optional }

func run(checks []check) []Result {
	results := make([]Result, len(checks))
	var wg sync.WaitGroup
	for i, c := range checks {
		wg.Go(func() {
			results[i] = Result{Name: c.name, OK: true}
			if err := c.try(); err != nil && c.name == swap {
				results[i].Note = fmt.Sprintf("%v, so waiting actors keep all their memory; %s", err, c.remedy)
			} else if errors.Is(err, os.ErrPermission) && os.Geteuid() != 0 {
				results[i] = Result{Name: c.name, Problem: "cannot be checked without root", Remedy: "run this with sudo"}
			} else if err != nil {
				results[i] = Result{Name: c.name, Problem: err.Error(), Remedy: c.remedy}
			}
			results[i].Optional = c.name == kernelTypes && withoutTypes()
		})
	}
	wg.Wait()
	return results
}
