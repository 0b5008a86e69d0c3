package fence

import (
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/node/network"
)

// loadFilter loads the program that passes a packet only if its link has a
// deadline in the table and that deadline is ahead.
func loadFilter(table *ebpf.Map) (*ebpf.Program, error) {
	const ifindexOffset = 40 // in struct __sk_buff
	filter, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "stet_fence",
		Type: ebpf.SchedCLS,
		Instructions: asm.Instructions{
			asm.LoadMem(asm.R0, asm.R1, ifindexOffset, asm.Word),
			asm.StoreMem(asm.RFP, -4, asm.R0, asm.Word),
			asm.LoadMapPtr(asm.R1, table.FD()),
			asm.Mov.Reg(asm.R2, asm.RFP),
			asm.Add.Imm(asm.R2, -4),
			asm.FnMapLookupElem.Call(),
			asm.JEq.Imm(asm.R0, 0, "drop"),
			asm.LoadMem(asm.R6, asm.R0, 0, asm.DWord),
			asm.FnKtimeGetBootNs.Call(),
			asm.JSGE.Reg(asm.R0, asm.R6, "drop"),
			asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_UNSPEC)),
			asm.Return(),
			asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_SHOT)).WithSymbol("drop"),
			asm.Return(),
		},
	})
	if err != nil {
		return nil, fmt.Errorf("load filter: %w", err)
	}
	return filter, nil
}

// attachFilter puts the program on both directions of the link.
func attachFilter(filter *ebpf.Program, link *network.Link) error {
	return link.Attach(filter, "stet_fence", network.FencePriority, netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS)
}
