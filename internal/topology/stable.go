package topology

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"dropsight/internal/api"
)

// stableIDs are the ids that outlast a load. A DeviceID or a LinkID holds only within one Topology.
type stableIDs struct {
	devices  []api.StableID // by DeviceID
	links    []api.StableID // by LinkID
	deviceOf map[api.StableID]DeviceID
	linkOf   map[api.StableID]LinkID
}

// StableDevice returns the id that a host or a switch keeps through loads and renamings.
func (t *Topology) StableDevice(d DeviceID) api.StableID { return t.stable().devices[d] }

// StableLink returns the id that one direction of a cable keeps through loads and renamings.
func (t *Topology) StableLink(l LinkID) api.StableID { return t.stable().links[l] }

// DeviceByStable is the inverse of StableDevice. It is false for a device that has left the topology.
func (t *Topology) DeviceByStable(id api.StableID) (DeviceID, bool) {
	d, ok := t.stable().deviceOf[id]
	return d, ok
}

// LinkByStable is the inverse of StableLink. It is false for a cable that has left the topology.
func (t *Topology) LinkByStable(id api.StableID) (LinkID, bool) {
	l, ok := t.stable().linkOf[id]
	return l, ok
}

// deriveID makes an id from what a thing is called when it is first seen, so that most ids need not be stored.
func deriveID(parts ...string) api.StableID {
	sum := sha256.Sum256([]byte(fold(strings.Join(parts, "\n"))))
	return api.StableID(hex.EncodeToString(sum[:8]))
}

func (t *Topology) deriveIDs() *stableIDs {
	s := &stableIDs{deviceOf: map[api.StableID]DeviceID{}, linkOf: map[api.StableID]LinkID{}}
	for d, device := range t.Devices {
		id := deriveID(device.Name)
		s.devices, s.deviceOf[id] = append(s.devices, id), DeviceID(d)
	}
	for l, link := range t.Links {
		id := deriveID(string(s.devices[link.From]), link.FromPort, string(s.devices[link.To]), link.ToPort)
		s.links, s.linkOf[id] = append(s.links, id), LinkID(l)
	}
	return s
}
