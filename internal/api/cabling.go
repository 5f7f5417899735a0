package api

import (
	"net/netip"
	"time"
)

// PathObservedTopology is for GET, viewer: the Cabling that traces have shown. 404 says why there is none yet.
const PathObservedTopology = PathTopology + "/observed"

// Cabling is a topology file.
type Cabling struct {
	Rows []CablingRow `json:"rows"`
}

// CablingRow is an interface with at most one of its addresses. Each cable is stated from both ends.
type CablingRow struct {
	Device     string `json:"device"`
	Role       string `json:"role"`
	Port       string `json:"port"`
	Address    string `json:"address,omitempty"`
	PeerDevice string `json:"peer_device,omitempty"`
	PeerPort   string `json:"peer_port,omitempty"`
	VRF        string `json:"vrf,omitempty"`
}

// Neighbour is what a host has heard by LLDP from the switch that it is cabled to.
type Neighbour struct {
	Addr      netip.Addr `json:"addr"`      // of the host, whose probes use the interface
	Interface string     `json:"interface"` // the host's own
	Switch    string     `json:"switch"`
	Port      string     `json:"port,omitempty"`
}

// An agent tells of up to MaxNeighbours when they change, and every NeighboursEvery.
const (
	MaxNeighbours   = 32
	NeighboursEvery = 10 * time.Second
)
