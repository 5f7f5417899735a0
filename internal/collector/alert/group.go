package alert

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/render"
)

const (
	// Host trouble joins the alert of other trouble of its class, if that has taken in any within groupGap.
	groupGap = 2 * time.Minute
	// A member that stays open for lasting is a problem of its own. That time does not run while the group's first is open, if they began together or both last.
	lasting = 2 * time.Minute
	// With maxAlerts under way, host trouble joins the latest alert of its class, however old.
	maxAlerts = 2000
	// maxNamed bounds Group.OpenOn.
	maxNamed = 100
)

// Group sums up the findings that one alert stands for, its own included.
type Group struct {
	Findings int               `json:"findings"`
	Causes   map[api.Cause]int `json:"causes"`
	First    string            `json:"first"` // the host of the alert's own finding
	Open     int               `json:"open"`
	OpenOn   []string          `json:"open_on,omitempty"` // the hosts of the oldest open findings
}

// group is the other findings that an entry's alert stands for.
type group struct {
	Open  []string          `cbor:"1,keyasint,omitempty"` // the ids of members, which is all that is saved of them
	Ended map[api.Cause]int `cbor:"2,keyasint,omitempty"`
	Seen  []api.Cause       `cbor:"3,keyasint,omitempty"` // that its members have had at any time

	members []*member // as Open
}

type member struct {
	finding *api.Finding
	since   time.Time // when it joined, this leader first saw it, or the group's first last stood for it
}

// class says which findings may share an alert. It is empty for those that never do.
func class(f *api.Finding, lasts bool) string {
	if f.Graded() == api.Critical || alertName(f) != hostTrouble {
		return ""
	}
	switch f.Cause {
	case api.Stopped, api.Restarted, api.Silent, api.Paused, api.Overload, api.SendDrops:
		// A restart or a stall shows as any of these, and as several in turn.
		return fmt.Sprint("not running/", lasts)
	}
	return fmt.Sprint(f.Cause, "/", lasts)
}

func (e *entry) class() string { return class(e.finding, e.Lasting) }

// standing reports whether the entry has become an alert of its own, which can no longer join another.
// The receiver may know of it even if no send is recorded: an answer can be lost, and a leader can die.
func (e *entry) standing() bool { return e.Events > 0 || e.Joined != 0 }

func (e *entry) takesMembers(now time.Time) bool {
	return now.Sub(time.UnixMilli(e.Joined)).Abs() < groupGap
}

func (g *group) add(m *member) {
	g.Open, g.members = append(g.Open, m.finding.ID), append(g.members, m)
	if !slices.Contains(g.Seen, m.finding.Cause) {
		g.Seen = append(g.Seen, m.finding.Cause)
	}
}

// quiet reports whether every member is acknowledged or silenced. It is true of a nil group.
func (g *group) quiet(mutes []api.Mute) bool {
	return g == nil || !slices.ContainsFunc(g.members, func(m *member) bool { return quiet(m.finding, mutes) == "" })
}

// tally returns nil unless the entry has a group.
func (e *entry) tally() *Group {
	if e.Group == nil {
		return nil
	}
	g := &Group{Causes: map[api.Cause]int{}, First: render.Where(e.finding)}
	maps.Copy(g.Causes, e.Group.Ended)
	for _, m := range slices.Concat([]*member{{finding: e.finding}}, e.Group.members) {
		if g.Causes[m.finding.Cause]++; m.finding.State != api.Open {
			continue
		}
		if g.Open++; g.Open <= maxNamed {
			g.OpenOn = append(g.OpenOn, render.Where(m.finding))
		}
	}
	for _, n := range g.Causes {
		g.Findings += n
	}
	return g
}

// gist changes when the group has doubled or has a new cause.
func (g *group) gist() []byte {
	findings := 1 + len(g.Open)
	for _, n := range g.Ended {
		findings += n
	}
	return fmt.Append(nil, bits.Len(uint(findings)), len(g.Seen))
}

// regroup lets go of the members that have ended or no longer belong, and then folds unsent alerts into others of their class.
func (l *ledger) regroup(mutes []api.Mute, now time.Time) {
	for _, e := range l.oldestFirst() {
		if e.Group != nil {
			l.review(e, now)
		}
	}
	entries, latest := l.oldestFirst(), map[string]*entry{}
	candidate := func(e *entry) bool {
		return e.class() != "" && e.Resolving == 0 && quiet(e.finding, mutes) == "" && (e.finding.State != api.Withdrawn || e.Group != nil) && !e.stale(now)
	}
	for _, e := range entries {
		if first := latest[e.class()]; e.standing() && candidate(e) && (first == nil || e.Joined > first.Joined) {
			latest[e.class()] = e
		}
	}
	for _, e := range entries {
		if e.standing() || !candidate(e) {
			continue
		}
		if first := latest[e.class()]; first != nil && (first.takesMembers(now) || len(l.Entries) > maxAlerts) {
			l.join(first, e, now)
		} else {
			latest[e.class()], e.Joined = e, now.UnixMilli()
			l.dirty = true
		}
	}
}

func (l *ledger) join(first, e *entry, now time.Time) {
	if first.Group == nil {
		first.Group = &group{}
	}
	m := &member{finding: e.finding, since: now}
	first.Group.add(m)
	first.Joined, l.members[e.finding.ID], l.dirty = now.UnixMilli(), m, true
	delete(l.Entries, e.finding.ID)
}

// review keeps the members that are open and still belong.
func (l *ledger) review(first *entry, now time.Time) {
	g, members := first.Group, first.Group.members
	g.Open, g.members = nil, nil
	for _, m := range members {
		f := m.finding
		if first.finding.State == api.Open && (first.Lasting || f.From.Sub(first.finding.From).Abs() < groupGap) {
			m.since = now
		}
		lasts := now.Sub(m.since) > lasting && len(l.Entries) < maxAlerts
		switch {
		case f.State == api.Withdrawn:
		case class(f, false) == "", first.class() == "" && f.State == api.Open:
			l.add(f)
		case f.State == api.Closed:
			if g.Ended == nil {
				g.Ended = map[api.Cause]int{}
			}
			g.Ended[f.Cause]++
		case lasts:
			l.add(f).Lasting = true
		default:
			g.add(m)
			continue
		}
		delete(l.members, f.ID)
		l.dirty = true
	}
	if first.class() == "" || len(g.Open)+len(g.Ended) == 0 {
		first.Group, l.dirty = nil, true
	}
}
