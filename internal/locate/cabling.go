package locate

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Evidence is judged on the topology of its time. A Locator has only the present one, so it takes older evidence
// only where the loads since have changed nothing. The rest blames no link, and contradicts nothing.

// Cabling says since when each part of the topology has been as it is.
type Cabling map[uint64]Part // by partOf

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

func partOf(a, b string) uint64 { return partBetween(digest(a), digest(b)) }

func partBetween(a, b uint32) uint64 { return uint64(min(a, b))<<32 | uint64(max(a, b)) }

// After returns the cabling once t is in use, from now on, and whether that differs. The first topology is taken to have always held.
func (c Cabling) After(t *topology.Topology, now api.Instant) (Cabling, bool) {
	if t == nil || flat(t) {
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

func partsOf(t *topology.Topology) Cabling {
	parts := Cabling{}
	for _, d := range t.Devices {
		if !d.Host {
			parts[partOf(d.Name, d.Name)] = Part{Digest: 1}
		}
		for _, a := range d.Addrs {
			parts[partOf(a.String(), d.Name)] = Part{Digest: 1}
		}
	}
	for id := range topology.LinkID(len(t.Links)) {
		link := t.API(id)
		key := partOf(link.FromDevice, link.ToDevice)
		parts[key] = Part{Digest: parts[key].Digest + digest(link.String()), Trunk: !t.HostLink(id)}
	}
	return parts
}

// ages is a Cabling by the fabric's numbers.
type ages struct {
	loaded                api.Instant // the latest of all
	links, switches, ends []api.Instant
}

// Recable tells a new Locator, before any evidence, what loads have changed.
func (l *Locator) Recable(c Cabling) {
	f, a := l.fabric, &l.ages
	if f == nil {
		return
	}
	*a = ages{}
	for _, p := range c {
		a.loaded = max(a.loaded, p.Since)
	}
	for _, link := range f.Links {
		a.links = append(a.links, c[partOf(f.Devices[link.From].Name, f.Devices[link.To].Name)].Since)
	}
	for _, d := range f.Devices {
		a.switches = append(a.switches, c[partOf(d.Name, d.Name)].Since)
	}
	for _, e := range f.Ends {
		a.ends = append(a.ends, c[partOf(e.Addr.String(), f.Devices[e.Host].Name)].Since)
	}
}

// Succeed tells a new Locator the cabling that a load has just replaced. A renamed host is known by its address.
func (l *Locator) Succeed(former Cabling) {
	if l.fabric == nil {
		return
	}
	l.hosts.Renamed = func(was, is string) bool {
		d, ok := l.fabric.Named(is)
		return ok && slices.ContainsFunc(l.fabric.Devices[d].Addrs, func(a netip.Addr) bool { return former[partOf(a.String(), was)].Digest != 0 })
	}
}

// recabled reports whether a load has changed a route since the given time: it may cross a cable that came later, or have left by one that is gone.
func (l *Locator) recabled(r route.Route, at api.Instant) (changed bool) {
	a := &l.ages
	if a.loaded == 0 || at >= a.loaded {
		return false
	}
	l.fabric.Each(r, func(id topology.LinkID, _ float32) { changed = changed || at < a.links[id] })
	// Without an answer that rules out any link, a way that has become the only one looks certain.
	unnarrowed := len(r.Way.Links) == len(r.Prior.Links)
	return changed || at < max(a.ends[r.Src], a.ends[r.Dst]) || slices.ContainsFunc(r.Way.Links, func(c route.Crossing) bool {
		link := &l.fabric.Links[c.Link]
		return (c.P < route.Certain || unnarrowed) && at < max(a.switches[link.From], a.switches[link.To])
	})
}

// superseded reports whether a trace of the given time is about a topology that is no longer in use.
func (l *Locator) superseded(t route.Trace, at api.Instant) bool {
	return l.ages.loaded != 0 && at < l.ages.loaded && (t.Conflict != nil || t.Stranger.IsValid()) || l.recabled(t.Route, at)
}
