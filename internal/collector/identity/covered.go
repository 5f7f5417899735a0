package identity

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
)

// A revocation is of a machine, but a certificate bears only a name and a start. So a revocation lists,
// for each name that its machine has had, the starts of the certificates that it may hold. See journal/stable-ids.md.

// backdating is the most by which an authority is taken to start a certificate before it issues it.
const backdating = time.Hour

// ownName returns what a revocation covers under its host's present name.
func ownName(r api.Revocation) api.LostName {
	return api.LostName{Name: r.Host, Until: r.At, Shown: cmp.Or(r.Backdated, r.At), Spares: r.Spares}
}

// checkCovered returns an error if the caller's certificate, given that it fits the name, is among those covered.
func checkCovered(c *Caller, covered api.LostName) error {
	last := covered.Until
	if !c.Expires.IsZero() {
		last = last.Add(-backdating)
	}
	last = latestOf(last, covered.Shown)
	if !c.Issued.After(covered.After) || c.Issued.After(last) || c.spared(covered.Name, covered.Spares) {
		return nil
	}
	return fmt.Errorf("%w, with the host %s: issue new ones, which start after %s",
		ErrRevoked, covered.Name, last.Format(time.RFC3339))
}

func latestOf(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare).UTC() }

// namesakes has the names with a domain that hosts have had, by their first label in lower case.
type namesakes map[string][]tenure

func (d *Directory) namesakes() namesakes {
	index := namesakes{}
	add := func(id api.StableID, name string) {
		if label := strings.ToLower(firstLabel(name)); strings.Contains(name, ".") {
			index[label] = append(index[label], tenure{id, FormerName{LostName: api.LostName{Name: name}}})
		}
	}
	d.eachHost(func(id api.StableID, name string) {
		add(id, name)
		for _, former := range d.History[id].Names {
			add(id, former.Name)
		}
	})
	return index
}

// spares returns the other hosts' names that are name and a domain. Their certificates would fit name otherwise.
func (n namesakes) spares(host api.StableID, name string) (names []string) {
	for _, other := range n[strings.ToLower(name)] {
		if other.host != host && !slices.Contains(names, other.Name) {
			names = append(names, other.Name)
		}
	}
	return names
}

// formerlyCovered returns what a dated revocation covers under other names than its host's present one.
func (d *Directory) formerlyCovered(r api.Revocation, others namesakes) (list []api.LostName) {
	used := d.Used(r.HostID)
	for _, former := range d.History[r.HostID].Names {
		covered := former.LostName
		stillFits := sameLabel(former.Name, r.Host) && d.holders(former.Name)[0].host == r.HostID
		if stillFits || covered.Until.IsZero() || covered.Until.After(r.At) {
			covered.Until = r.At
		}
		covered.After = latestOf(covered.After, d.usedByEarlierHolders(tenure{r.HostID, former}))
		covered.Spares = others.spares(r.HostID, former.Name)
		list = append(list, covered)
	}
	for _, name := range slices.Sorted(maps.Keys(used.Names)) {
		isSpared := slices.ContainsFunc(r.Spares, func(spare string) bool { return strings.EqualFold(spare, name) })
		// A certificate may also bear names that many hosts share.
		isOwn := sameLabel(name, r.Host) ||
			slices.ContainsFunc(d.History[r.HostID].Names, func(f FormerName) bool { return sameLabel(name, f.Name) })
		if !isOwn || strings.EqualFold(name, r.Host) || strings.EqualFold(firstLabel(name), r.Host) && !isSpared {
			continue
		}
		starts := used.Names[name]
		list = append(list, api.LostName{
			Name: name, After: starts.First.Add(-time.Second), Until: starts.Last, Shown: starts.Last,
			Spares: others.spares(r.HostID, name),
		})
	}
	return list
}

// usedByEarlierHolders returns the latest start of the certificates that other hosts used while they had a name before.
func (d *Directory) usedByEarlierHolders(t tenure) (last time.Time) {
	for _, earlier := range d.formerHolders[strings.ToLower(t.Name)] {
		if earlier.host == t.host || earlier.At >= t.At {
			continue
		}
		for name, starts := range d.Used(earlier.host).Names {
			for _, start := range []time.Time{starts.First, starts.Last} {
				if strings.EqualFold(d.standsFor(name), t.Name) && !start.After(earlier.Until) {
					last = latestOf(last, start)
				}
			}
		}
	}
	return last
}

// joinCovered returns what two lists cover.
func joinCovered(earlier, later []api.LostName) []api.LostName {
	kept := slices.DeleteFunc(slices.Clone(earlier), func(a api.LostName) bool {
		return slices.ContainsFunc(later, func(b api.LostName) bool {
			return a.Name == b.Name && slices.Equal(a.Spares, b.Spares) &&
				!a.Until.After(b.Until) && !a.Shown.After(b.Shown) && !b.After.After(a.After)
		})
	})
	return latest(append(kept, later...))
}
