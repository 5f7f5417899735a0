package api

import "slices"

// DarkRack is a rack whose hosts and switches have all fallen silent, as after a loss of power.
type DarkRack struct {
	Switches []string `json:"switches,omitempty"`
	Hosts    []string `json:"hosts"` // those whose agents were running
}

// silencedBy reports whether maintenance explains the rack: all of its switches are muted, or all of its hosts.
func (r DarkRack) silencedBy(mutes []Mute) bool {
	audible := func(device string) bool {
		return !slices.ContainsFunc(mutes, func(m Mute) bool { return m.covers(linkEnd{device: device}) })
	}
	allMuted := func(devices []string) bool { return len(devices) > 0 && !slices.ContainsFunc(devices, audible) }
	return allMuted(r.Switches) || allMuted(r.Hosts)
}
