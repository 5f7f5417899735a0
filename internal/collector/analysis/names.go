package analysis

import (
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// Places lets a locator work with the names of its own topology alone, while saved findings go by stable ids.
type Places struct {
	topology *topology.Topology
	renamed  map[string]api.Finding // the findings that it was given under other names, as they were saved
	// due are the open findings of renamed hosts. They are saved at once, since a host that is away gives no news.
	due []api.Finding
}

// Relabel gives saved findings the topology's names for their places.
func Relabel(t *topology.Topology, findings []api.Finding) *Places {
	p := &Places{topology: t, renamed: map[string]api.Finding{}}
	for i, saved := range findings {
		f := &findings[i]
		t.Relabel(f)
		switch {
		case saved.State == api.Open && len(f.Links()) == 0 && f.Host != saved.Host:
			p.due = append(p.due, *f)
		case saved.State != api.Open && !slices.EqualFunc(f.Links(), saved.Links(), samePorts):
			// The cable may have been moved as a repair, so new harm is another fault.
			f.Link, f.Suspects = saved.Link, saved.Suspects
		case !slices.Equal(f.Links(), saved.Links()) || f.Device != saved.Device || f.Host != saved.Host:
			saved.IDs = f.IDs
			p.renamed[f.ID] = saved
		}
	}
	return p
}

func samePorts(a, b api.Link) bool {
	return strings.EqualFold(a.FromPort, b.FromPort) && strings.EqualFold(a.ToPort, b.ToPort)
}

// Identify prepares a locator's findings for saving. A finding takes new names only if its harm outlasted the old ones:
// a renamed port cannot be told from a cable that was moved to a healthy one.
func (p *Places) Identify(findings []api.Finding) {
	for i := range findings {
		f := &findings[i]
		// Only the locator can know the id of a link that has left.
		if len(f.IDs.Links) != len(f.Links()) || !slices.ContainsFunc(f.Links(), p.hasLeft) {
			p.topology.Identify(f)
		}
		saved, renamed := p.renamed[f.ID]
		samePlace := renamed && slices.Equal(f.IDs.Links, saved.IDs.Links) && f.IDs.Host == saved.IDs.Host
		if samePlace && f.Until <= max(saved.Until, p.topology.RenamedAt(f.IDs)) {
			f.Link, f.Suspects, f.Device, f.Host = saved.Link, saved.Suspects, saved.Device, saved.Host
		}
	}
}

func (p *Places) hasLeft(l api.Link) bool {
	_, found := p.topology.Find(l)
	return !found
}

// CablingAfter returns the encoded cabling as a load leaves it. It must be saved with the load. from may be nil.
func CablingAfter(saved []byte, from, to *topology.Topology, now api.Instant) []byte {
	cabling := seam.DecodeCabling(saved)
	if from != nil {
		cabling = cabling.Renamed(from, to)
	}
	cabling, _ = cabling.After(to, now)
	return cabling.Encode()
}

// ownName returns what the locator calls an agent that was heard under another topology.
func (q *session) ownName(h Heard) string {
	if h.Topology == nil || h.Topology == q.scope.Topology {
		return h.Agent
	}
	return q.scope.Topology.NameOf(h.Topology.StableNamed(h.Agent), h.Agent)
}

// reporter returns what the locator calls the host of a saved report.
func (q *session) reporter(r *api.SavedReport) string {
	if q.scope.HostOf == nil {
		return r.Agent
	}
	return q.scope.Topology.NameOf(q.scope.HostOf(r.Agent, r.Saved), r.Agent)
}
