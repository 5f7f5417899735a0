package identity

import (
	"reflect"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// An agent that has lost its host to another, as when a server moves, may still hold reports from its time there.

// guessSlack allows for reports that were timed by a wall clock.
const guessSlack = time.Minute

// MaySpeakFor reports whether the caller's credentials fit all the hosts, and no revocation of theirs covers it.
func (d *Directory) MaySpeakFor(c *Caller, hosts []api.StableID) bool {
	return !slices.ContainsFunc(hosts, func(id api.StableID) bool {
		host, present := d.host(id)
		if !present {
			return true
		}
		_, err := d.Proves(c, host)
		return err != nil
	})
}

// RevokesAnyHost reports whether some machine is revoked by its name.
func (d *Directory) RevokesAnyHost() bool { return len(d.revokedHosts) > 0 }

// Revokes reports whether a host has a revocation, even if it has since been given new credentials.
func (d *Directory) Revokes(host api.StableID) bool {
	_, revoked := d.revokedHosts[host]
	return revoked
}

// CallsFromRevokedHost reports whether a caller that claims a host has the address of another, which is revoked.
func (d *Directory) CallsFromRevokedHost(c *Caller, claimed topology.DeviceID) bool {
	from, known := hostAt(d.Topology, c.Source)
	return known && from != claimed && d.Revokes(d.Topology.StableDevice(from))
}

// ShutsOut reports whether a host, or the file that it last used, is revoked, and it has shown no later credentials.
func (d *Directory) ShutsOut(host api.StableID) bool {
	if len(d.Revoked) == 0 {
		return false
	}
	used := d.Used(host)
	r, revoked := d.revokedHosts[host]
	usedOnlyShared := len(used.Names) == 0
	return revoked && !used.Newest.After(r.At) || d.checkFile(used.Last, usedOnlyShared) != nil
}

// IsOwnPast reports whether the caller made a report while it held the host that the report names.
// An impostor that was turned out can so add nothing about later times.
func (d *Directory) IsOwnPast(c *Caller, r *api.Report, claim func(api.StableID) Claim) bool {
	host := d.Topology.StableNamed(r.Agent)
	end, held := claim(host).Former.until(c.Secret)
	if r.Guessed {
		end = end.Add(guessSlack)
	}
	return held && !d.Revokes(host) && !c.Run.IsAnothers(c) && latestInstant(reflect.ValueOf(r)) <= end
}

// latestInstant searches every field, so that no kind of evidence can be overlooked.
func latestInstant(v reflect.Value) (last api.Instant) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[api.Instant]():
		return api.Instant(v.Int())
	case kind == reflect.Pointer && !v.IsNil():
		return latestInstant(v.Elem())
	case kind == reflect.Slice:
		for i := range v.Len() {
			last = max(last, latestInstant(v.Index(i)))
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				last = max(last, latestInstant(value))
			}
		}
	}
	return last
}
