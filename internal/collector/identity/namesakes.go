package identity

import (
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A certificate for db1.dc2 fits the host db1, unless it is that of a namesake: another host, which is called db1.dc2.
// So a revocation spares the namesakes of each name that it covers, but for the certificates that its own host has shown.

// Namesakes is the hosts that have a domain, by the rest of their names in lower case.
type Namesakes map[string][]string

// NamesakesIn indexes a topology's hosts.
func NamesakesIn(t *topology.Topology) Namesakes {
	names := Namesakes{}
	for _, d := range t.Devices {
		if short, _, dotted := strings.Cut(d.Name, "."); d.Host && dotted {
			short = strings.ToLower(short)
			names[short] = append(names[short], d.Name)
		}
	}
	return names
}

func borrowedKey(host, name string) string { return strings.ToLower(host + "\n" + name) }

// Borrowed returns the names under which Certificates records that a host has shown a certificate which a namesake could have.
func (c *Caller) Borrowed(host string) (keys []string) {
	for _, name := range c.Names {
		if name != firstLabel(name) && !strings.EqualFold(name, host) && strings.EqualFold(firstLabel(name), firstLabel(host)) {
			keys = append(keys, borrowedKey(host, name))
		}
	}
	return keys
}

// spares adds to known the present and former names of the hosts other than host that are namesakes of name.
func (m Moment) spares(host, name string, known []string) []string {
	names := slices.Clone(known)
	for _, other := range m.Namesakes[strings.ToLower(name)] {
		if strings.EqualFold(other, host) {
			continue
		}
		for _, n := range append([]string{other}, m.formerOf(other).Names...) {
			if n != firstLabel(n) && strings.EqualFold(firstLabel(n), name) && !slices.Contains(names, n) {
				names = append(names, n)
			}
		}
	}
	return names
}

// tookAlong reports whether another machine was renamed from own to name before host had own.
// Then the recorded use of name's certificates is that machine's, since they have not fitted own since.
func (m Moment) tookAlong(host, own, name string) bool {
	for _, other := range m.Namesakes[strings.ToLower(firstLabel(name))] {
		f, next := m.formerOf(other), other
		for _, l := range slices.Backward(f.Lost) {
			hadBefore := func(h api.LostName) bool { return strings.EqualFold(h.Name, own) && !h.Until.After(l.Until) }
			if !strings.EqualFold(other, host) && strings.EqualFold(l.Name, own) && strings.EqualFold(next, name) && !slices.ContainsFunc(m.formerOf(host).Lost, hadBefore) {
				return true
			}
			next = l.Name
		}
	}
	return false
}

// cover fills in the other names that a dated revocation of a host covers, and those that it spares.
func (m Moment) cover(r *api.Revocation, earlier api.Revocation) {
	lost := m.lostNames(r.Host, r.At)
	r.Spares = m.spares(r.Host, r.Host, nil)
	spared := slices.Clone(r.Spares)
	for i, l := range lost {
		lost[i].Spares = m.spares(r.Host, l.Name, l.Spares)
		spared = append(spared, lost[i].Spares...)
	}
	slices.Sort(spared)
	for _, name := range slices.Compact(spared) {
		for _, own := range append([]string{r.Host}, m.formerOf(r.Host).Names...) {
			if shown := m.Newest(borrowedKey(own, name)); !shown.IsZero() && !m.tookAlong(r.Host, own, name) {
				lost = append(lost, api.LostName{Name: name, Until: shown, Shown: shown})
			}
		}
	}
	r.Formerly = joinLost(earlier.Formerly, lost)
}
