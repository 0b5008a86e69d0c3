package fence

import (
	"fmt"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
)

// The offsets in struct __sk_buff.
const ingressOffset, ifindexOffset = 36, 40

// loadFilter loads the program that passes a packet only if its link has a
// deadline in the table and that deadline is ahead, or if passKeepAlives does.
func loadFilter(table *ebpf.Map) (*ebpf.Program, error) {
	filter, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "stet_fence",
		Type: ebpf.SchedCLS,
		Instructions: slices.Concat(asm.Instructions{
			asm.Mov.Reg(asm.R7, asm.R1),
			asm.LoadMem(asm.R0, asm.R1, ifindexOffset, asm.Word),
			asm.StoreMem(asm.RFP, -4, asm.R0, asm.Word),
			asm.LoadMapPtr(asm.R1, table.FD()),
			asm.Mov.Reg(asm.R2, asm.RFP),
			asm.Add.Imm(asm.R2, -4),
			asm.FnMapLookupElem.Call(),
			asm.JEq.Imm(asm.R0, 0, "drop"),
			asm.LoadMem(asm.R6, asm.R0, 0, asm.DWord),
			asm.FnKtimeGetBootNs.Call(),
			asm.JSLT.Reg(asm.R0, asm.R6, "pass"),
		}, passKeepAlives(), asm.Instructions{
			asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_UNSPEC)).WithSymbol("pass"),
			asm.Return(),
			asm.Mov.Imm(asm.R0, int32(netlink.TC_ACT_SHOT)).WithSymbol("drop"),
			asm.Return(),
		}),
	})
	if err != nil {
		return nil, fmt.Errorf("load filter: %w", err)
	}
	return filter, nil
}

// passKeepAlives goes on to "pass" for a TCP segment between the actor and its own host that has no bytes and no flag but ACK,
// and otherwise to "drop". R7 has the packet. A frozen actor's timers run on, and would end the connections that its worker relays.
func passKeepAlives() asm.Instructions {
	const (
		etherType, ip, tcp, end = 12, 14, 34, 48
		ttl, checksum           = ip + 8, ip + 10
		// frame is where on the stack the packet would begin.
		frame = -64
	)
	load := func(r asm.Register, at int16) asm.Instruction { return asm.LoadMem(r, asm.RFP, frame+at, asm.Byte) }
	is := func(at int16, value int32) asm.Instructions {
		return asm.Instructions{load(asm.R0, at), asm.JNE.Imm(asm.R0, value, "drop")}
	}
	call := func(f asm.BuiltinFunc, at, flags int32) asm.Instructions {
		return asm.Instructions{asm.Mov.Reg(asm.R1, asm.R7), asm.Mov.Imm(asm.R2, at), asm.Mov.Imm(asm.R5, flags), f.Call(), asm.JNE.Imm(asm.R0, 0, "drop")}
	}
	buffer := func(from, to int32) asm.Instructions {
		return asm.Instructions{asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, frame+from), asm.Mov.Imm(asm.R4, to-from)}
	}
	return slices.Concat(
		buffer(etherType, end), call(asm.FnSkbLoadBytes, etherType, 0),
		is(etherType, unix.ETH_P_IP>>8), is(etherType+1, 0), is(ip, 0x45), is(ip+9, unix.IPPROTO_TCP), is(tcp+13, 0x10), is(ip+2, 0),
		asm.Instructions{
			load(asm.R0, tcp+12), asm.RSh.Imm(asm.R0, 4), asm.Mul.Imm(asm.R0, 4), asm.Add.Imm(asm.R0, tcp-ip),
			load(asm.R1, ip+3), asm.JNE.Reg(asm.R0, asm.R1, "drop"),
			// Only a packet of the host's own has come in by no link.
			asm.LoadMem(asm.R0, asm.R7, ingressOffset, asm.Word), asm.JEq.Imm(asm.R0, 0, "pass"),
			asm.LoadMem(asm.R1, asm.R7, ifindexOffset, asm.Word), asm.JNE.Reg(asm.R0, asm.R1, "drop"),
			// The actor's has yet to be translated, so its destination is unknown. With a TTL of 1 it is not forwarded.
			asm.LoadMem(asm.R3, asm.RFP, frame+ttl, asm.Half), asm.StoreImm(asm.RFP, frame+ttl, 1, asm.Byte), asm.LoadMem(asm.R4, asm.RFP, frame+ttl, asm.Half),
		},
		call(asm.FnL3CsumReplace, checksum, 2), buffer(ttl, ttl+1), call(asm.FnSkbStoreBytes, ttl, 0),
	)
}

// attachFilter puts the program on both directions of the link.
func attachFilter(filter *ebpf.Program, link *network.Link) error {
	return link.Attach(filter, "stet_fence", network.FencePriority, netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS)
}
