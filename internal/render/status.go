package render

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// Status writes the health of the fleet. Unless all is set, it lists only the agents that need attention.
func Status(w io.Writer, s *api.Status, all bool) error {
	states := map[string]int{}
	var listed []api.AgentStatus
	for _, a := range s.Agents {
		states[a.State]++
		if all || a.State != "probing" || a.DiskFull || a.Spooled > 0 {
			listed = append(listed, a)
		}
	}
	summary := []string{fmt.Sprintf("%d of %d probing", states["probing"], len(s.Agents))}
	delete(states, "probing")
	for _, state := range slices.Sorted(maps.Keys(states)) {
		summary = append(summary, fmt.Sprint(states[state], " ", state))
	}

	p := newPage()
	p.row("Agents", strings.Join(summary, ", "))
	p.field("Profile", s.Profile)
	p.row("Background loss", percent(s.Background)+" per path")
	if kept := s.Stored; !kept.AllSince.IsZero() {
		p.row("Reports kept", fmt.Sprintf("all since %s; flips and hosts' events since %s", seconds(kept.AllSince), seconds(kept.RareSince)))
	}
	p.section("Notices", len(s.Notices), func(i int) []any { return []any{s.Notices[i]} })
	p.section("Collectors", len(s.Collectors), func(i int) []any {
		c := s.Collectors[i]
		return []any{c.Address, c.Role, c.Index}
	}, "ADDRESS", "ROLE", "LOG INDEX")
	title := "Agents that need attention (--all lists every one)"
	if all {
		title = "Agents"
	}
	p.section(title, len(listed), func(i int) []any {
		a, n := listed[i], listed[i].Counters
		spooled := fmt.Sprint(a.Spooled)
		if a.DiskFull {
			spooled += " DISK FULL"
		}
		return []any{a.Name, a.State, seconds(a.LastSeen), n.Sent, n.Received, n.Lost, n.Corrupt, n.Late, n.HostSide, n.Unknown, spooled}
	}, "NAME", "STATE", "LAST SEEN", "SENT", "RECEIVED", "LOST", "CORRUPT", "LATE", "HOST-SIDE", "UNKNOWN", "SPOOLED")
	return p.writeTo(w)
}

// Silences writes the devices whose alerts are held back.
func Silences(w io.Writer, mutes []api.Mute) error {
	p := newPage()
	if len(mutes) == 0 {
		p.row("No device is silenced.")
	} else {
		p.row("DEVICE", "UNTIL", "BY", "NOTE")
	}
	for _, m := range mutes {
		p.row(m.Device, seconds(m.Until), m.By, m.Note)
	}
	return p.writeTo(w)
}

// KeyRotation says in one line which agents a rotation of the probe key is waiting for.
func KeyRotation(s api.KeyStatus) string {
	const named = 5
	names := strings.Join(s.Waiting[:min(len(s.Waiting), named)], ", ")
	if len(s.Waiting) > named {
		names += " and " + count(len(s.Waiting)-named, "other")
	}
	step := "accept"
	if s.Phase == api.KeySigning {
		step = "sign with"
	}
	return Inert(fmt.Sprintf("Waiting for %s to %s the new key", names, step))
}
