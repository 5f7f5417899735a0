package identity

import (
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// maxFormer bounds each list of a Former.
const maxFormer = 256

// Former is the names and addresses that a host had in earlier topologies, oldest first. Its agent may hold reports from then.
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

// presentName returns what a name in a certificate stands for, given that no host has it. That may be nothing.
func (d *Directory) presentName(name string) string {
	f := d.formerOf(name)
	if !f.Left {
		return firstLabel(name)
	}
	for range maxFormer {
		if !strings.EqualFold(firstLabel(f.Became), firstLabel(name)) {
			break
		}
		if _, ok := hostNamed(d.Topology, f.Became); ok {
			return f.Became
		}
		f = d.formerOf(f.Became)
	}
	return ""
}

// Formers returns, by name, the records that change from one topology to the next.
func Formers(from, to *topology.Topology, renamed map[string]string, saved func(host string) Former) map[string]Former {
	formers := map[string]Former{}
	for _, was := range from.Devices {
		if !was.Host {
			continue
		}
		if _, stays := hostNamed(to, was.Name); !stays {
			formers[was.Name] = Former{Left: true, Became: renamed[was.Name]}
		}
		var lost Former
		name := was.Name
		if next, ok := renamed[name]; ok {
			lost.Names, name = []string{name}, next
		}
		host, stays := hostNamed(to, name)
		if !stays {
			continue
		}
		lost.Addrs = slices.DeleteFunc(slices.Clone(was.Addrs), func(a netip.Addr) bool { return slices.Contains(to.Devices[host].Addrs, a) })
		if len(lost.Names)+len(lost.Addrs) > 0 {
			f := saved(was.Name)
			formers[name] = Former{Names: latest(append(f.Names, lost.Names...)), Addrs: latest(append(f.Addrs, lost.Addrs...))}
		}
	}
	return formers
}

func latest[T any](list []T) []T { return list[max(len(list)-maxFormer, 0):] }
