package sandbox

import (
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	gatewayName  = "gateway"
	gatewayQueue = 1<<15 - 1
	// A gateway's frame is a virtio-net header and an IPv4 packet, which may be a whole run of TCP segments.
	gatewayHeader, maxGatewayFrame = 10, 1 << 17
)

// Gateway takes the management network's packets for the members that are on other machines.
type Gateway struct {
	device *os.File
}

// OpenGateway routes to a TUN device whatever address no namespace has joined with.
func (m *Management) OpenGateway() (*Gateway, error) {
	g, err := openGateway()
	if err != nil {
		return nil, fmt.Errorf("the management network's gateway needs /dev/net/tun: %w", err)
	}
	return g, nil
}

func openGateway() (*Gateway, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request, _ := unix.NewIfreq(gatewayName) // the name is short enough
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	link, err := netlink.LinkByName(gatewayName)
	if err != nil {
		return nil, err
	}
	_ = netlink.LinkSetIP6AddrGenMode(link, noLinkLocal) // a kernel without IPv6 refuses
	everyMember := &net.IPNet{IP: ManagementAddr(-1).AsSlice(), Mask: net.CIDRMask(managementBits, 32)}
	return &Gateway{os.NewFile(uintptr(fd), gatewayName)}, errors.Join(
		unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		netlink.LinkSetTxQLen(link, gatewayQueue),
		netlink.LinkSetUp(link),
		netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: everyMember}))
}

// Serve passes on each frame with the member that it is for, until reading fails. A frame is valid during the call.
func (g *Gateway) Serve(send func(member int, frame []byte)) error {
	const destination = gatewayHeader + 16
	for frame := make([]byte, maxGatewayFrame); ; {
		n, err := g.device.Read(frame)
		if err != nil {
			return err
		}
		if n >= destination+4 && frame[gatewayHeader]>>4 == 4 {
			send(managementMember([4]byte(frame[destination:])), frame[:n])
		}
	}
}

// Deliver hands the network a frame from another machine's gateway.
func (g *Gateway) Deliver(frame []byte) error {
	_, err := g.device.Write(frame)
	return err
}

// Overflows returns how many frames have found the gateway's queue full.
func (g *Gateway) Overflows() (uint64, error) {
	link, err := netlink.LinkByName(gatewayName)
	if err != nil {
		return 0, err
	}
	return link.Attrs().Statistics.TxDropped, nil
}
