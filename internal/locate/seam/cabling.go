package seam

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Evidence is judged on the topology of its time. A Locator has only the present one, so it takes older evidence
// only where the loads since have changed nothing. The rest blames no link, and contradicts nothing.

// Cabling says since when each part of the topology has been as it is.
type Cabling map[uint64]Part // by PartOf

// A Part is the cables between two devices, or the owner of an address. A switch is one with itself, which changes when it loses a neighbour.
type Part struct {
	Digest uint32
	Trunk  bool        // it joins two switches
	Since  api.Instant // 0 if no load has changed it
}

// A savedPart is the stored form of a Part.
type savedPart struct {
	Key uint64
	Part
}

// Encode returns the stored form.
func (c Cabling) Encode() (data []byte) {
	for _, key := range slices.Sorted(maps.Keys(c)) {
		data, _ = binary.Append(data, binary.BigEndian, savedPart{key, c[key]}) // its size is fixed
	}
	return data
}

// DecodeCabling reads the stored form.
func DecodeCabling(data []byte) Cabling {
	c := Cabling{}
	for {
		var p savedPart
		n, err := binary.Decode(data, binary.BigEndian, &p)
		if err != nil {
			return c
		}
		c[p.Key], data = p.Part, data[n:]
	}
}

func digest(name string) uint32 { return crc32.ChecksumIEEE([]byte(strings.ToLower(name))) }

// PartOf returns the key of the cables between two devices, or of an address with its owner.
func PartOf(a, b string) uint64 { return partBetween(digest(a), digest(b)) }

func partBetween(a, b uint32) uint64 { return uint64(min(a, b))<<32 | uint64(max(a, b)) }

// After returns the cabling once t is in use, from now on, and whether that differs. The first topology is taken to have always held.
func (c Cabling) After(t *topology.Topology, now api.Instant) (Cabling, bool) {
	if t == nil || Flat(t) {
		return c, false
	}
	parts := partsOf(t)
	if len(c) == 0 {
		return parts, true
	}
	for key, is := range parts {
		if was, ok := c[key]; ok && was.Digest == is.Digest {
			is.Since = was.Since
		} else {
			is.Since = now
		}
		parts[key] = is
	}
	for key, was := range c {
		if _, kept := parts[key]; kept || !was.Trunk {
			continue
		}
		for _, end := range [...]uint32{uint32(key >> 32), uint32(key)} {
			if own := partBetween(end, end); parts[own].Digest != 0 {
				parts[own] = Part{Digest: parts[own].Digest, Since: now}
			}
		}
	}
	return parts, !maps.Equal(parts, c)
}

// Renamed returns the cabling of one topology under the names that a later one gives its devices.
// A new name moves no cable, so earlier evidence still holds.
func (c Cabling) Renamed(from, to *topology.Topology) Cabling {
	if Flat(from) || Flat(to) {
		return c
	}
	if _, differs := c.After(from, 0); differs {
		return c
	}
	name := func(d topology.DeviceID) string { return to.NameOf(from.StableDevice(d), from.Devices[d].Name) }
	renamed := partsNamed(from, name)
	carry := func(was, is uint64) {
		part := renamed[is]
		part.Since = max(part.Since, c[was].Since)
		renamed[is] = part
	}
	for id, d := range from.Devices {
		is := name(topology.DeviceID(id))
		if !d.Host {
			carry(PartOf(d.Name, d.Name), PartOf(is, is))
		}
		for _, a := range d.Addrs {
			carry(PartOf(a.String(), d.Name), PartOf(a.String(), is))
		}
	}
	for _, l := range from.Links {
		carry(PartOf(from.Devices[l.From].Name, from.Devices[l.To].Name), PartOf(name(l.From), name(l.To)))
	}
	return renamed
}

func partsOf(t *topology.Topology) Cabling {
	return partsNamed(t, func(d topology.DeviceID) string { return t.Devices[d].Name })
}

func partsNamed(t *topology.Topology, name func(topology.DeviceID) string) Cabling {
	parts := Cabling{}
	for id, d := range t.Devices {
		own := name(topology.DeviceID(id))
		if !d.Host {
			parts[PartOf(own, own)] = Part{Digest: 1}
		}
		for _, a := range d.Addrs {
			parts[PartOf(a.String(), own)] = Part{Digest: 1}
		}
	}
	for id, l := range t.Links {
		link := api.Link{FromDevice: name(l.From), FromPort: l.FromPort, ToDevice: name(l.To), ToPort: l.ToPort}
		key := PartOf(link.FromDevice, link.ToDevice)
		parts[key] = Part{Digest: parts[key].Digest + digest(link.String()), Trunk: !t.HostLink(topology.LinkID(id))}
	}
	return parts
}

// FlatSwitch stands for the whole unknown network in a fleet without a topology.
const FlatSwitch = "fabric"

// Flat reports whether t is only a list of hosts around FlatSwitch. One rack on a real layer-2 switch is not.
func Flat(t *topology.Topology) bool {
	switches := slices.DeleteFunc(slices.Clone(t.Devices), func(d topology.Device) bool { return d.Host })
	return len(switches) == 1 && switches[0].Name == FlatSwitch && len(switches[0].Addrs) == 0
}

// OutOfDate returns a notice for each error of the topology file.
func OutOfDate(errors []string) (notices []string) {
	for _, text := range errors {
		notices = append(notices, "The topology is out of date: "+text+".")
	}
	return notices
}
