package identity

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// maxFormer bounds each list of a Former.
const maxFormer = 256

// Former is the names and addresses that a host had in earlier topologies, oldest first. Its agent may hold reports from then, even after a time outside the topology.
type Former struct {
	Names []string     `json:"names,omitempty"`
	Addrs []netip.Addr `json:"addrs,omitempty"`

	Lost     []api.LostName `json:"lost,omitempty"`    // dates the last of Names. Older versions did not
	Handover Handover       `json:"handover,omitzero"` // of its present name

	Left   bool   `json:"left,omitempty"`   // a host has had the name. It counts only while none has
	Became string `json:"became,omitempty"` // what the last host to lose the name was renamed to
}

// Load is a change from one topology to the next.
type Load struct {
	From, To   *topology.Topology
	At         api.Instant
	Renamed    map[string]string // see topology.Renamed
	Reassigned map[string]bool   // see topology.Reassigned

	// Formers also needs these.
	Wall    time.Time
	Newest  func(host string) time.Time // as in Moment
	Watched bool                        // every later leader records the Reuse of a Handover
}

// NewLoad works out what a load does to names.
func NewLoad(from, to *topology.Topology, at api.Instant) *Load {
	renamed := topology.Renamed(from, to)
	return &Load{From: from, To: to, At: at, Renamed: renamed, Reassigned: topology.Reassigned(from, to, renamed)}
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
		name = firstLabel(name)
	}
	if _, present := hostNamed(d.Topology, name); present {
		return name
	}
	later := d.laterNames(name)
	if len(later) == 0 || slices.ContainsFunc(later, func(next string) bool { return !strings.EqualFold(firstLabel(next), firstLabel(name)) }) {
		return ""
	}
	return later[len(later)-1]
}

// Formers returns, by name in lower case, the records that a load changes.
func Formers(load *Load, saved func(host string) Former) map[string]Former {
	formers, to, namesakes := map[string]Former{}, load.To, NamesakesIn(load.From)
	for name := range load.Reassigned { // the past of the machine that had the name is not its heir's
		if _, ok := hostNamed(to, name); ok {
			formers[name] = Former{}
		}
	}
	for _, was := range load.From.Devices {
		next, renamed := load.Renamed[was.Name]
		if !was.Host || !renamed && load.Reassigned[strings.ToLower(was.Name)] {
			continue
		}
		lost, name := Former{Addrs: slices.Clone(was.Addrs)}, was.Name
		if renamed {
			lost.Names, name = []string{name}, next
		}
		host, stays := hostNamed(to, name)
		if stays {
			lost.Addrs = slices.DeleteFunc(lost.Addrs, func(a netip.Addr) bool { return slices.Contains(to.Devices[host].Addrs, a) })
		}
		if key := strings.ToLower(name); len(lost.Names)+len(lost.Addrs) > 0 || !stays {
			// A host can take the name of one that has left.
			f := saved(was.Name)
			heir, noted := formers[key]
			if !noted && renamed {
				heir.Addrs = saved(name).Addrs
			}
			if !renamed && stays {
				heir.Became = f.Became
			}
			if renamed {
				lost.Lost = []api.LostName{load.lostName(was.Name, f, namesakes[strings.ToLower(was.Name)])}
			} else if stays {
				heir.Handover = f.Handover
			}
			formers[key] = Former{
				Names: latest(slices.Concat(heir.Names, f.Names, lost.Names)), Addrs: latest(slices.Concat(heir.Addrs, f.Addrs, lost.Addrs)),
				Lost: latest(slices.Concat(heir.Lost, f.Lost, lost.Lost)), Handover: heir.Handover, Left: !stays, Became: heir.Became,
			}
		}
	}
	for was, is := range load.Renamed {
		if _, ok := hostNamed(load.From, was); ok {
			f := formers[strings.ToLower(was)]
			f.Left, f.Became = !load.Reassigned[strings.ToLower(was)], is
			formers[strings.ToLower(was)] = f
		}
	}
	for name := range load.Reassigned {
		if was, ok := hostNamed(load.From, name); ok && load.Watched {
			f := formers[name]
			f.Handover = Handover{load.At, load.Newest(load.From.Devices[was].Name)}
			formers[name] = f
		}
	}
	return formers
}

func latest[T any](list []T) []T { return list[max(len(list)-maxFormer, 0):] }
