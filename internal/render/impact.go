package render

import (
	"fmt"
	"io"

	"dropsight/internal/api"
)

// Impact writes what a drain would leave, and the hosts with the largest shares. most bounds those, unless it is 0.
func Impact(w io.Writer, impact *api.Impact, most int) error {
	p := newPage()
	p.field("Finding", impact.Finding)
	p.row("Where", Where(&api.Finding{Suspects: impact.Links}))
	p.row("Drain", drain(&impact.Drain))
	crossing := fmt.Sprintf("the paths of %s cross it", count(len(impact.Hosts), "host"))
	if impact.Idle {
		crossing = "routes avoid it now; in service, " + crossing
	}
	p.row("Hosts", crossing)
	left, hosts := impact.Drain.Left, impact.Hosts
	if most > 0 {
		left, hosts = left[:min(len(left), most)], hosts[:min(len(hosts), most)]
	}
	p.section("After a drain", len(left), func(i int) []any {
		c := left[i]
		return []any{c.Device, c.Kind + "s", fmt.Sprintf("%d of %d", c.Healthy, c.Total), c.Traced, c.Needed}
	}, "DEVICE", "CABLES", "HEALTHY", "TRACED", "NEEDED")
	p.section("Shares of five-tuples, if each host talks to all others alike", len(hosts), func(i int) []any {
		return []any{hosts[i].Host, percent(hosts[i].Sent), percent(hosts[i].Received)}
	}, "HOST", "SENT", "RECEIVED")
	if len(hosts) < len(impact.Hosts) || len(left) < len(impact.Drain.Left) {
		p.row()
		p.row(fmt.Sprintf("A list stops at %d rows. --all shows the rest.", most))
	}
	return p.writeTo(w)
}

func drain(d *api.Drain) string {
	if d == nil {
		return ""
	}
	return fmt.Sprintf("%s: %s", d.Safety, d.Summary)
}
