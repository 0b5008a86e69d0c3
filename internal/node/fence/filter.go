package fence

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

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
			asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_OK)),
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

// attachFilter puts the program on both directions of the link. It belongs to
// the link from then on, and needs no process to keep it there.
func attachFilter(filter *ebpf.Program, link *network.Link) error {
	return link.Netlink(func(h *netlink.Handle, _ netlink.Link) error {
		err := h.QdiscAdd(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{
			LinkIndex: link.Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT,
		}})
		if err != nil && !errors.Is(err, unix.EEXIST) {
			return err
		}
		for _, direction := range []uint32{netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS} {
			err := h.FilterReplace(&netlink.BpfFilter{
				FilterAttrs: netlink.FilterAttrs{LinkIndex: link.Index, Parent: direction, Handle: 1, Priority: 1, Protocol: unix.ETH_P_ALL},
				Fd:          filter.FD(), Name: "stet_fence", DirectAction: true,
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
