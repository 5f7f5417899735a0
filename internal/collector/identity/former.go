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
}

func (f Former) named(name string) bool {
	return slices.ContainsFunc(f.Names, func(former string) bool { return strings.EqualFold(former, name) })
}

func (d *Directory) formerOf(host topology.DeviceID) Former {
	if d.Former == nil {
		return Former{}
	}
	return d.Former(d.Topology.Devices[host].Name)
}

// Formers returns, by their new names, the records of the hosts that lose a name or an address from one topology to the next.
func Formers(from, to *topology.Topology, renamed map[string]string, saved func(host string) Former) map[string]Former {
	formers := map[string]Former{}
	for _, was := range from.Devices {
		var lost Former
		name := was.Name
		if next, ok := renamed[name]; ok {
			lost.Names, name = []string{name}, next
		}
		host, stays := hostNamed(to, name)
		if !stays || !was.Host {
			continue
		}
		lost.Addrs = slices.DeleteFunc(slices.Clone(was.Addrs), func(a netip.Addr) bool { return slices.Contains(to.Devices[host].Addrs, a) })
		if len(lost.Names)+len(lost.Addrs) > 0 {
			f := saved(was.Name)
			formers[name] = Former{latest(append(f.Names, lost.Names...)), latest(append(f.Addrs, lost.Addrs...))}
		}
	}
	return formers
}

func latest[T any](list []T) []T { return list[max(len(list)-maxFormer, 0):] }
