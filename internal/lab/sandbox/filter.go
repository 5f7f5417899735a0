package sandbox

import (
	"fmt"
	"net/netip"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Filter silently drops packets that enter or leave a namespace. Its loopback is spared.
type Filter struct {
	In, Out bool
	// Peers limits the filter to packets from or to those addresses, and Spare exempts some.
	Peers, Spare []netip.Addr
	// UDPPorts limits it to UDP with a destination port in that range, and Share to a random part.
	UDPPorts [2]uint16
	Share    float64
}

var filters atomic.Int64

// Drop installs f with nftables until undo is called.
func (ns Netns) Drop(f Filter) (undo func() error, err error) {
	conn, err := nftables.New(nftables.WithNetNSFd(int(ns)))
	if err != nil {
		return nil, err
	}
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: fmt.Sprintf("lab%d", filters.Add(1))})
	if f.In {
		f.addChain(conn, table, true)
	}
	if f.Out {
		f.addChain(conn, table, false)
	}
	if err := conn.Flush(); err != nil {
		return nil, fmt.Errorf("packet filter (it needs nftables in the kernel): %w", err)
	}
	return func() error {
		conn.DelTable(table)
		return conn.Flush()
	}, nil
}

// DropOnArrival drops UDP to a range of ports as it arrives at a device.
// Packet sockets have seen it by then, and IP has not.
func (ns Netns) DropOnArrival(device string, ports [2]uint16) error {
	conn, err := nftables.New(nftables.WithNetNSFd(int(ns)))
	if err != nil {
		return err
	}
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyNetdev, Name: "arrivals"})
	chain := conn.AddChain(&nftables.Chain{
		Table: table, Name: "in", Type: nftables.ChainTypeFilter, Device: device,
		Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFilter,
	})
	drop := append(Filter{UDPPorts: ports}.traffic(), &expr.Verdict{Kind: expr.VerdictDrop})
	conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: drop})
	if err := conn.Flush(); err != nil {
		return fmt.Errorf("packet filter (it needs nftables in the kernel): %w", err)
	}
	return nil
}

func (f Filter) addChain(conn *nftables.Conn, table *nftables.Table, in bool) {
	name, hook, device := "out", nftables.ChainHookOutput, expr.MetaKeyOIF
	if in {
		name, hook, device = "in", nftables.ChainHookInput, expr.MetaKeyIIF
	}
	chain := conn.AddChain(&nftables.Chain{Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter})
	rule := func(verdict expr.VerdictKind, match ...expr.Any) {
		conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(match, &expr.Verdict{Kind: verdict})})
	}
	rule(expr.VerdictAccept, metaIs(device, binaryutil.NativeEndian.PutUint32(uint32(Loopback().Attrs().Index)))...)
	for _, a := range f.Spare {
		rule(expr.VerdictAccept, peerIs(a, in)...)
	}
	if f.Peers == nil {
		rule(expr.VerdictDrop, f.traffic()...)
	}
	for _, a := range f.Peers {
		rule(expr.VerdictDrop, append(peerIs(a, in), f.traffic()...)...)
	}
}

func (f Filter) traffic() (match []expr.Any) {
	be := binaryutil.BigEndian
	if f.UDPPorts[1] > 0 {
		match = append(metaIs(expr.MetaKeyL4PROTO, []byte{unix.IPPROTO_UDP}),
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
			&expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: be.PutUint16(f.UDPPorts[0]), ToData: be.PutUint16(f.UDPPorts[1])})
	}
	if f.Share > 0 && f.Share < 1 {
		match = append(match, &expr.Meta{Key: expr.MetaKeyPRANDOM, Register: 1},
			&expr.Cmp{Op: expr.CmpOpLt, Register: 1, Data: be.PutUint32(uint32(f.Share * (1 << 32)))})
	}
	return match
}

func metaIs(key expr.MetaKey, value []byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value}}
}

// peerIs matches the source of a packet that comes in, or the destination of one that goes out.
func peerIs(a netip.Addr, in bool) []expr.Any {
	family, offset, size := byte(unix.NFPROTO_IPV4), uint32(12), uint32(4)
	if a.Is6() {
		family, offset, size = unix.NFPROTO_IPV6, 8, 16
	}
	if !in {
		offset += size
	}
	return append(metaIs(expr.MetaKeyNFPROTO, []byte{family}),
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: a.AsSlice()})
}
