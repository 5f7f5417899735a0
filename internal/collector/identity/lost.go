package identity

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
)

// A certificate bears a name, and a machine keeps it when the name passes to another. So a load dates each name that a host
// loses, and a revocation of that host covers the certificates from before. See journal/swapped-files.md.

// Handover is the load that gave a host another machine's name. The zero value is none.
type Handover struct {
	At     api.Instant `json:"at"`
	Newest time.Time   `json:"newest"` // the latest start of any certificate that had been shown under the name
}

// Reuse returns the name under which Certificates records that the host has shown one of those too.
func (h Handover) Reuse(host string) string {
	return fmt.Sprintf("%s\n%d", strings.ToLower(host), h.At)
}

// lostName dates the name of a host that the load renames.
func (l *Load) lostName(name string, f Former, namesakes []string) api.LostName {
	lost := api.LostName{Name: name, Until: l.Wall.UTC(), Shown: l.Newest(name), Spares: namesakes}
	if l.Newest(f.Handover.Reuse(name)).IsZero() {
		lost.After = f.Handover.Newest
	}
	return lost
}

// lostNames returns the former names of a host that is revoked at a time. One that an older version left undated counts until then.
func (m Moment) lostNames(host string, at time.Time) []api.LostName {
	f := m.formerOf(host)
	lost := slices.Clone(f.Lost)
	for _, name := range f.Names[:max(0, len(f.Names)-len(f.Lost))] {
		lost = append(lost, api.LostName{Name: name, Until: at, Shown: m.Newest(name)})
	}
	for i := range lost {
		if lost[i].Until.After(at) { // the clock of the load was ahead
			lost[i].Until = at
		}
	}
	return lost
}

// joinLost returns what two lists cover.
func joinLost(earlier, later []api.LostName) []api.LostName {
	kept := slices.DeleteFunc(slices.Clone(earlier), func(a api.LostName) bool {
		return slices.ContainsFunc(later, func(b api.LostName) bool {
			return a.Name == b.Name && !a.Until.After(b.Until) && !a.Shown.After(b.Shown) && !b.After.After(a.After) && slices.Equal(a.Spares, b.Spares)
		})
	})
	return latest(append(kept, later...))
}

// Lost is the former names of revoked hosts, by name in lower case.
type Lost map[string][]api.LostName

// Lost indexes the former names.
func (v Revoked) Lost() Lost {
	index := Lost{}
	for _, r := range v.List() {
		for _, l := range r.Formerly {
			index[strings.ToLower(l.Name)] = append(index[strings.ToLower(l.Name)], l)
		}
	}
	return index
}

// check returns an error if the caller's certificate, which fits a name, may be from when a revoked host had that name.
func (index Lost) check(c *Caller, name string) error {
	for _, l := range index[strings.ToLower(name)] {
		last := l.Until
		if !c.Expires.IsZero() {
			last = last.Add(-backdating)
		}
		if l.Shown.After(last) {
			last = l.Shown
		}
		if c.Issued.After(l.After) && !c.Issued.After(last) && !c.spared(name, l.Spares) {
			return fmt.Errorf("these credentials are revoked, with a host that was called %s: issue new ones, which start after %s", l.Name, last.UTC().Format(time.RFC3339))
		}
	}
	return nil
}
