package table

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
)

// cabling says since when each link has been as the topology has it. Earlier evidence blames no link that has changed.
type cabling struct {
	loaded api.Instant   // the latest change
	links  []api.Instant // by link
}

// Recable tells a new table, before any evidence, what loads have changed.
func (t *Table) Recable(c locate.Cabling) {
	if t.fabric == nil {
		return
	}
	t.cabling = cabling{}
	for _, part := range c {
		t.cabling.loaded = max(t.cabling.loaded, part.Since)
	}
	for _, link := range t.fabric.Links {
		from, to := &t.fabric.Devices[link.From], &t.fabric.Devices[link.To]
		since := c[locate.PartOf(from.Name, to.Name)].Since
		if to.Host {
			from = to
		}
		for _, addr := range from.Addrs {
			if from.Host {
				since = max(since, c[locate.PartOf(addr.String(), from.Name)].Since)
			}
		}
		t.cabling.links = append(t.cabling.links, since)
	}
}

// voidBeforeLoad empties an entry's path for the time before the last load that changed it.
func (c *cabling) voidBeforeLoad(e *entry) {
	if c.loaded == 0 {
		return
	}
	var since api.Instant
	for _, leg := range e.legs {
		for l := range leg.path.Links {
			since = max(since, c.links[l])
		}
	}
	if since == 0 {
		return
	}
	e.legs = slices.DeleteFunc(e.legs, func(l leg) bool { return l.Until <= since })
	e.legs[0].From = since
	e.legs = slices.Insert(e.legs, 0, leg{Interval: interval.Of(0, since), path: &row.Path{}})
}
