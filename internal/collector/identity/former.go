package identity

import (
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// maxFormer bounds each list of a Former.
const maxFormer = 256

// Former is the names and addresses that a host had in earlier topologies, oldest first. Its agent may hold reports from then, even after a time outside the topology.
type Former struct {
	Names []string     `json:"names,omitempty"`
	Addrs []netip.Addr `json:"addrs,omitempty"`

	// These count only while no host has the name.
	Left   bool   `json:"left,omitempty"`   // one has had it
	Became string `json:"became,omitempty"` // and was renamed to this
}

func (f Former) named(name string) bool {
	return slices.ContainsFunc(f.Names, func(former string) bool { return strings.EqualFold(former, name) })
}

func (d *Directory) formerOf(name string) Former {
	if d.Former == nil {
		return Former{}
	}
	return d.Former(name)
}

// laterNames returns what a host that has lost a name was called afterwards, in order. Only the last can be in the topology.
func (d *Directory) laterNames(name string) (names []string) {
	for len(names) < maxFormer {
		if _, present := hostNamed(d.Topology, name); present {
			break
		}
		if name = d.formerOf(name).Became; name == "" {
			break
		}
		names = append(names, name)
	}
	return names
}

// presentName returns what a name in a certificate stands for, given that no host has it. That may be nothing.
func (d *Directory) presentName(name string) string {
	if !d.formerOf(name).Left {
		return firstLabel(name)
	}
	later := d.laterNames(name)
	if len(later) == 0 || slices.ContainsFunc(later, func(next string) bool { return !strings.EqualFold(firstLabel(next), firstLabel(name)) }) {
		return ""
	}
	return later[len(later)-1]
}

// Formers returns, by name, the records that change from one topology to the next.
func Formers(from, to *topology.Topology, renamed map[string]string, saved func(host string) Former) map[string]Former {
	formers := map[string]Former{}
	for _, was := range from.Devices {
		if !was.Host {
			continue
		}
		lost, name := Former{Addrs: slices.Clone(was.Addrs)}, was.Name
		if next, ok := renamed[name]; ok {
			formers[name] = Former{Left: true, Became: next}
			lost.Names, name = []string{name}, next
		}
		host, stays := hostNamed(to, name)
		if stays {
			lost.Addrs = slices.DeleteFunc(lost.Addrs, func(a netip.Addr) bool { return slices.Contains(to.Devices[host].Addrs, a) })
			name = to.Devices[host].Name
		}
		if len(lost.Names)+len(lost.Addrs) > 0 || !stays {
			// A host can take the name of one that leaves, or has left.
			f := saved(was.Name)
			heir, noted := formers[name]
			if !noted && !strings.EqualFold(name, was.Name) {
				heir.Addrs = saved(name).Addrs
			}
			formers[name] = Former{
				Names: latest(slices.Concat(heir.Names, f.Names, lost.Names)), Addrs: latest(slices.Concat(heir.Addrs, f.Addrs, lost.Addrs)), Left: !stays,
			}
		}
	}
	return formers
}

func latest[T any](list []T) []T { return list[max(len(list)-maxFormer, 0):] }
