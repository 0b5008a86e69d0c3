package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// spoiled is a multicast address, and the kernel neither delivers nor forwards a packet that comes from one.
// Its halves have the same sum as those of Address, so that it takes its place with no change to a checksum.
var spoiled = netip.MustParseAddr("224.0.230.20")

// The places of the programs on a link, in the order in which they run. One that passes a packet returns TC_ACT_UNSPEC.
const (
	FencePriority = 1 + iota
	spoilerPriority
)

// loadSpoiler loads the program that gives all that an actor sends the source spoiled, or drops it.
// Only the rules make that a good address again, so nothing passes while a firewall has removed them.
func loadSpoiler() (*ebpf.Program, error) {
	const protocolOffset, ethernetHeader = 16, 14 // The first is in struct __sk_buff.
	word := func(a netip.Addr) int32 { return int32(binary.NativeEndian.Uint32(a.AsSlice())) }
	ipv4 := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	// onSource calls a helper with the packet's source and a word of the stack.
	onSource := func(helper asm.BuiltinFunc) asm.Instructions {
		return asm.Instructions{
			asm.Mov.Reg(asm.R1, asm.R6),
			asm.Mov.Imm(asm.R2, ethernetHeader+Source),
			asm.Mov.Reg(asm.R3, asm.RFP),
			asm.Add.Imm(asm.R3, -4),
			asm.Mov.Imm(asm.R4, 4),
			asm.Mov.Imm(asm.R5, 0),
			helper.Call(),
			asm.JNE.Imm(asm.R0, 0, "drop"),
		}
	}
	spoiler, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "stet_spoiler",
		Type: ebpf.SchedCLS,
		Instructions: slices.Concat(asm.Instructions{
			asm.Mov.Reg(asm.R6, asm.R1),
			asm.LoadMem(asm.R0, asm.R6, protocolOffset, asm.Word),
			asm.JNE.Imm(asm.R0, int32(ipv4), "drop"),
		}, onSource(asm.FnSkbLoadBytes), asm.Instructions{
			asm.LoadMem(asm.R0, asm.RFP, -4, asm.Word),
			asm.JNE.Imm32(asm.R0, word(Address), "drop"),
			asm.StoreImm(asm.RFP, -4, int64(word(spoiled)), asm.Word),
		}, onSource(asm.FnSkbStoreBytes), asm.Instructions{
			asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_UNSPEC)),
			asm.Return(),
			asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_SHOT)).WithSymbol("drop"),
			asm.Return(),
		}),
	})
	if err != nil {
		return nil, fmt.Errorf("load the program for actors' links: %w", err)
	}
	return spoiler, nil
}

// Attach puts a program on the link, in place of any at that priority, for netlink.HANDLE_MIN_INGRESS, HANDLE_MIN_EGRESS
// or both. It belongs to the link from then on, and needs no process to keep it there.
func (l *Link) Attach(program *ebpf.Program, name string, priority uint16, directions ...uint32) error {
	return l.Netlink(func(h *netlink.Handle, _ netlink.Link) error {
		err := h.QdiscAdd(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{
			LinkIndex: l.Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT,
		}})
		if err != nil && !errors.Is(err, unix.EEXIST) {
			return err
		}
		for _, direction := range directions {
			err := h.FilterReplace(&netlink.BpfFilter{
				FilterAttrs: netlink.FilterAttrs{LinkIndex: l.Index, Parent: direction, Handle: 1, Priority: priority, Protocol: unix.ETH_P_ALL},
				Fd:          program.FD(), Name: name, DirectAction: true,
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}
