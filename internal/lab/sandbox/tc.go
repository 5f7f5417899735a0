package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// fabricLinks returns the interfaces that a fabric gave the current namespace.
func fabricLinks() ([]netlink.Link, error) {
	links, err := netlink.LinkList()
	links = slices.DeleteFunc(links, func(l netlink.Link) bool { return !strings.HasPrefix(l.Attrs().Name, "eth") })
	if err == nil && len(links) == 0 {
		err = errors.New("the namespace has no fabric interface")
	}
	return links, err
}

// Shape puts a token bucket with a short queue on the namespace's fabric interfaces, until undo is called.
func (ns Netns) Shape(mbit float64) (undo func() error, err error) {
	const burst, queue = 10000, 20000 // bytes
	rate := uint64(mbit * 1e6 / 8)
	each := func(change func(netlink.Qdisc) error) error {
		return ns.Do(func() error {
			links, err := fabricLinks()
			for _, l := range links {
				err = errors.Join(err, change(&netlink.Tbf{
					QdiscAttrs: netlink.QdiscAttrs{LinkIndex: l.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
					Rate:       rate, Limit: queue, Buffer: netlink.Xmittime(rate, burst),
				}))
			}
			return err
		})
	}
	if err := each(netlink.QdiscReplace); err != nil {
		return nil, fmt.Errorf("shaper (it needs sch_tbf in the kernel): %w", err)
	}
	return func() error { return each(netlink.QdiscDel) }, nil
}

// RedirectLoopback makes UDP that the namespace sends to one of its own ports arrive on its
// first fabric interface instead of its loopback, until undo is called.
func (ns Netns) RedirectLoopback(port uint16, ipv6 bool) (undo func() error, err error) {
	lo := Loopback().Attrs().Index
	ingress := &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: lo, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_INGRESS}}
	protocol, header := uint16(unix.ETH_P_IP), int32(20)
	if ipv6 {
		protocol, header = unix.ETH_P_IPV6, 40
	}
	err = ns.Do(func() error {
		links, err := fabricLinks()
		if err != nil {
			return err
		}
		if err := netlink.QdiscAdd(ingress); err != nil {
			return err
		}
		redirect := netlink.NewMirredAction(links[0].Attrs().Index)
		redirect.MirredAction = netlink.TCA_INGRESS_REDIR
		return netlink.FilterAdd(&netlink.U32{
			FilterAttrs: netlink.FilterAttrs{LinkIndex: lo, Parent: ingress.Handle, Priority: 1, Protocol: protocol},
			Sel:         &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: []netlink.TcU32Key{{Off: header, Mask: 0xffff, Val: uint32(port)}}},
			Actions:     []netlink.Action{redirect},
		})
	})
	if err != nil {
		return nil, fmt.Errorf("redirect (it needs sch_ingress, cls_u32 and act_mirred in the kernel): %w", err)
	}
	return func() error { return ns.Do(func() error { return netlink.QdiscDel(ingress) }) }, nil
}
