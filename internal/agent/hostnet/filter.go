package hostnet

import (
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"dropsight/internal/rotation"
)

// probeFilter accepts UDP with either port among ours, since the other may have been flipped,
// and "time exceeded" messages about such UDP. It sees packets from their IP header on.
func probeFilter(ifaces []Interface, ports rotation.Ports) (*unix.SockFprog, error) {
	accept, reject := bpf.RetConstant{Val: 1 << 18}, bpf.RetConstant{}
	port := func(offset uint32, r rotation.Range) []bpf.Instruction {
		return []bpf.Instruction{
			bpf.LoadAbsolute{Off: offset, Size: 2},
			bpf.ALUOpConstant{Op: bpf.ALUOpSub, Val: uint32(r.First)},
			bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: uint32(r.Span()), SkipTrue: 1},
			accept,
		}
	}
	// when runs then if the value loaded equals want, and rejects what that does not accept.
	when := func(load bpf.Instruction, want uint32, then ...[]bpf.Instruction) []bpf.Instruction {
		program := []bpf.Instruction{load, nil}
		for _, part := range then {
			program = append(program, part...)
		}
		program = append(program, reject)
		program[1] = bpf.JumpIf{Cond: bpf.JumpEqual, Val: want, SkipFalse: uint8(len(program) - 2)}
		return program
	}
	messages := rotation.Range{First: ports.Messages(), Count: 1}
	byteAt := func(offset uint32) bpf.Instruction { return bpf.LoadAbsolute{Off: offset, Size: 1} }
	ip := func(etherType, protoAt, size, icmp, timeExceeded uint32) []bpf.Instruction {
		return when(bpf.LoadExtension{Num: bpf.ExtProto}, etherType,
			when(byteAt(protoAt), unix.IPPROTO_UDP, port(size+2, ports.Sinks()), port(size+2, messages), port(size, ports.Sources())),
			when(byteAt(protoAt), icmp, when(byteAt(size), timeExceeded, port(2*size+8, ports.Sources()))))
	}

	// A bond's or a bridge's packets pass a tap once for each layer. Only one may count.
	program := []bpf.Instruction{bpf.LoadExtension{Num: bpf.ExtInterfaceIndex}}
	if routed(ifaces) {
		for _, iface := range ifaces {
			for _, slave := range iface.Slaves {
				program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(slave), SkipFalse: 1}, reject)
			}
		}
	} else {
		for i, iface := range ifaces {
			program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(iface.Index), SkipTrue: uint8(len(ifaces) - i)})
		}
		program = append(program, reject)
	}
	program = append(program, ip(unix.ETH_P_IP, 9, 20, unix.IPPROTO_ICMP, 11)...)
	program = append(program, ip(unix.ETH_P_IPV6, 6, 40, unix.IPPROTO_ICMPV6, 3)...)
	raw, err := bpf.Assemble(append(program, reject))
	if err != nil {
		return nil, err
	}
	return &unix.SockFprog{Len: uint16(len(raw)), Filter: (*unix.SockFilter)(unsafe.Pointer(&raw[0]))}, nil
}
