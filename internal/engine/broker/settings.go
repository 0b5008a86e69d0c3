package broker

import (
	"fmt"
	"os"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// A proc that a program mounts has none of the actor's read-only covers. So a BPF program on the
// actor's cgroup judges each write under /proc/sys, through whichever mount. See journal/bugs/settings-under-proc-sys.md.

// These are how the names begin that no program may write, and those that it may only in the actor's own IPC namespace.
var (
	fixedSettings = []string{"kernel/shm_rmid_forced", "kernel/pid_max", "net/netfilter/"}
	ipcSettings   = []string{"kernel/msg", "kernel/sem", "kernel/shm", "fs/mqueue/"}
)

var settingsFilter = sync.OnceValues(func() (*ebpf.Program, error) {
	const nameRoom, refuse, allow, actorsLevel = 32, 0, 1, 1
	var hops [4]uint64
	if err := kernel.Offsets(map[string]*uint64{
		"task_struct.nsproxy": &hops[0], "nsproxy.ipc_ns": &hops[1], "ipc_namespace.user_ns": &hops[2], "user_namespace.level": &hops[3],
	}); err != nil {
		return nil, err
	}
	code := asm.Instructions{
		asm.Mov.Imm(asm.R0, allow), asm.LoadMem(asm.R2, asm.R1, 0, asm.Word), asm.JEq.Imm(asm.R2, 0, "end"), // bpf_sysctl.write
		asm.Mov.Imm(asm.R4, 0),
	}
	for at := int16(8); at <= nameRoom; at += 8 {
		code = append(code, asm.StoreMem(asm.RFP, -at, asm.R4, asm.DWord))
	}
	code = append(code, asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -nameRoom), asm.Mov.Imm(asm.R3, nameRoom), asm.FnSysctlGetName.Call())
	refuseAll := func(prefixes []string) {
		for _, prefix := range prefixes {
			for i, c := range []byte(prefix) {
				code = append(code, asm.LoadMem(asm.R1, asm.RFP, int16(i-nameRoom), asm.Byte), asm.JNE.Imm(asm.R1, int32(c), prefix))
			}
			code = append(code, asm.Mov.Imm(asm.R0, refuse), asm.Return(), asm.Mov.Imm(asm.R0, allow).WithSymbol(prefix))
		}
	}
	refuseAll(fixedSettings)
	code = append(code, asm.FnGetCurrentTask.Call(), asm.Mov.Reg(asm.R3, asm.R0))
	for _, offset := range hops {
		code = append(code, asm.Add.Imm(asm.R3, int32(offset)), asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, -nameRoom-8), asm.Mov.Imm(asm.R2, 8),
			asm.FnProbeReadKernel.Call(), asm.LoadMem(asm.R3, asm.RFP, -nameRoom-8, asm.DWord))
	}
	code = append(code, asm.Mov.Imm(asm.R0, allow), asm.JEq.Imm32(asm.R3, actorsLevel, "end"))
	refuseAll(ipcSettings)
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "stet_settings", Type: ebpf.CGroupSysctl, License: "Dual BSD/GPL", Instructions: append(code, asm.Return().WithSymbol("end")),
	})
	if err != nil {
		return nil, fmt.Errorf("load the filter for /proc/sys: %w", err)
	}
	return program, nil
})

// Load returns why this host cannot guard those settings, if so.
func Load() error {
	_, err := settingsFilter()
	return err
}

// GuardSettings has such writes answer EPERM for as long as a group of cgroup v2 exists.
func GuardSettings(cgroup string) error {
	program, err := settingsFilter()
	if err != nil {
		return err
	}
	dir, err := os.Open(cgroup)
	if err != nil {
		return err
	}
	defer dir.Close()
	return link.RawAttachProgram(link.RawAttachProgramOptions{Target: int(dir.Fd()), Program: program, Attach: ebpf.AttachCGroupSysctl, Flags: unix.BPF_F_ALLOW_MULTI})
}
