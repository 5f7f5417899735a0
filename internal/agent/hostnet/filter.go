package hostnet

import (
	"encoding/binary"
	"net"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"dropsight/internal/rotation"
)

// program is classic BPF for packets from their IP header on. It falls off its end if it has not decided.
type program []bpf.Instruction

var (
	accept = program{bpf.RetConstant{Val: 1 << 18}}
	reject = program{bpf.RetConstant{}}
)

// when runs then if what load leaves in the accumulator passes the test.
func when(load program, test bpf.JumpTest, value uint32, then ...program) program {
	body := slices.Concat(then...)
	return slices.Concat(load, program{bpf.JumpIf{Cond: test, Val: value, SkipFalse: uint8(len(body))}}, body)
}

func byteAt(offset uint32) program { return program{bpf.LoadAbsolute{Off: offset, Size: 1}} }

func extension(e bpf.Extension) program { return program{bpf.LoadExtension{Num: e}} }

func portIn(offset uint32, r rotation.Range, then ...program) program {
	load := program{bpf.LoadAbsolute{Off: offset, Size: 2}, bpf.ALUOpConstant{Op: bpf.ALUOpSub, Val: uint32(r.First)}}
	return when(load, bpf.JumpLessThan, uint32(r.Span()), then...)
}

// ifMirrored accepts a payload that starts, as ours do, with a block and its complement. It tries two words, since one may hold a flip.
func ifMirrored(payload uint32) (p program) {
	const block = 32
	for _, word := range []uint32{payload, payload + 4} {
		p = append(p, when(program{
			bpf.LoadAbsolute{Off: word, Size: 4}, bpf.TAX{},
			bpf.LoadAbsolute{Off: word + block, Size: 4}, bpf.ALUOpX{Op: bpf.ALUOpXor},
		}, bpf.JumpEqual, 1<<32-1, accept)...)
	}
	return p
}

// family is where an IP version keeps things.
type family struct{ version, etherType, protoAt, size, icmp, timeExceeded uint32 }

var families = []family{{4, unix.ETH_P_IP, 9, 20, unix.IPPROTO_ICMP, 11}, {6, unix.ETH_P_IPV6, 6, 40, unix.IPPROTO_ICMPV6, 3}}

// only rejects packets from other interfaces.
func only(indexes []int) program {
	p := extension(bpf.ExtInterfaceIndex)
	for i, index := range indexes {
		p = append(p, bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: uint32(index), SkipTrue: 1}, bpf.Jump{Skip: uint32(2*(len(indexes)-i) - 1)})
	}
	return append(p, reject...)
}

// ownFrames rejects a frame for another host's MAC address, as the kernel is about to. A port takes frames
// for the bridges, VLANs and macvlans on it to be another host's too, so their addresses are given.
func ownFrames(macs []net.HardwareAddr) program {
	const (
		linkLayer = 1<<32 - 0x200000 // SKF_LL_OFF
		most      = 48               // what a jump can pass
	)
	if len(macs) > most {
		return nil
	}
	var check program
	for i, mac := range macs {
		check = append(check,
			bpf.LoadAbsolute{Off: linkLayer, Size: 4}, bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: binary.BigEndian.Uint32(mac), SkipTrue: 2},
			bpf.LoadAbsolute{Off: linkLayer + 4, Size: 2}, bpf.JumpIf{Val: uint32(binary.BigEndian.Uint16(mac[4:])), SkipTrue: uint8(4*(len(macs)-i) - 3)})
	}
	return when(extension(bpf.ExtType), bpf.JumpEqual, unix.PACKET_OTHERHOST, check, reject)
}

// ownTags rejects a frame of a VLAN that the host is not in on that interface, as the kernel is about to.
func ownTags(l *Layout) program {
	const room = 400 // instructions, so that the whole filter fits net.core.optmem_max
	p := tagIn(l.tags)
	for _, index := range l.indexes(func(d Device) bool { return d.tapped }) {
		ids := slices.DeleteFunc(slices.Clone(l.tags), func(id int) bool { return id != 0 && !slices.Contains(l.tagsAt[index], id) })
		if len(ids) < len(l.tags) && len(p)+len(ids) < room {
			p = append(p, when(extension(bpf.ExtInterfaceIndex), bpf.JumpEqual, uint32(index), tagIn(ids))...)
		}
	}
	return p
}

// tagIn rejects a frame with any other VLAN id, unless there are none or too many.
func tagIn(ids []int) program {
	const most, idBits = 128, 0xfff // what a jump can pass
	if len(ids) == 0 || len(ids) > most {
		return nil
	}
	check := append(extension(bpf.ExtVLANTag), bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: idBits})
	for i, id := range ids {
		check = append(check, bpf.JumpIf{Val: uint32(id), SkipTrue: uint8(len(ids) - i)})
	}
	return when(extension(bpf.ExtVLANTagPresent), bpf.JumpNotEqual, 0, check, reject)
}

// arrivalsFilter accepts UDP to our ports, and "time exceeded" messages about UDP from them. A destination port may have been
// flipped, but then the payload must look like ours: tunnels such as Geneve draw their source ports from everywhere.
// So must that of a stranger's datagram to our ports, if they are shared with another program.
//
// A packet passes a tap once for each device in a stack, and only one of those may count.
func arrivalsFilter(l *Layout, ports rotation.Ports, shared bool) program {
	var p program
	for _, f := range families {
		src, dst, mirrored := f.size, f.size+2, ifMirrored(f.size+8)
		var udp []program
		for _, r := range []rotation.Range{ports.Sinks(), {First: ports.Messages(), Count: 1}} {
			if shared {
				udp = append(udp, portIn(dst, r, portIn(src, ports.Sources(), accept), mirrored))
			} else {
				udp = append(udp, portIn(dst, r, accept))
			}
		}
		udp = append(udp, portIn(src, ports.Sources(), mirrored))
		p = append(p, when(extension(bpf.ExtProto), bpf.JumpEqual, f.etherType,
			when(byteAt(f.protoAt), bpf.JumpEqual, unix.IPPROTO_UDP, udp...),
			when(byteAt(f.protoAt), bpf.JumpEqual, f.icmp,
				when(byteAt(f.size), bpf.JumpEqual, f.timeExceeded, portIn(2*f.size+8, ports.Sources(), accept))))...)
	}
	// The interface is looked at last, so that other traffic does not pay for a long list.
	for i, instruction := range p {
		if instruction == accept[0] {
			p[i] = bpf.Jump{Skip: uint32(len(p) - i)}
		}
	}
	p = slices.Concat(p, reject, ownFrames(l.macs), ownTags(l))
	if !l.routed() {
		return slices.Concat(p, only(l.indexes(func(d Device) bool { return d.tapped })), accept)
	}
	p = append(p, extension(bpf.ExtInterfaceIndex)...)
	const most = 400 // what fits net.core.optmem_max; those in use come first
	for _, index := range l.repeats[:min(most, len(l.repeats))] {
		p = append(p, when(nil, bpf.JumpEqual, uint32(index), reject)...)
	}
	return append(p, accept...)
}

func (p program) attach(fd int) error {
	raw, err := bpf.Assemble(p)
	if err != nil {
		return err
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(raw)), Filter: (*unix.SockFilter)(unsafe.Pointer(&raw[0]))})
}
