package store

import (
	"slices"

	"dropsight/internal/api"
)

// dropIDs leaves out the stable ids, and the other fields that a member of an older version would not save.
func (c *Change) dropIDs() {
	c.Findings = slices.Clone(c.Findings)
	for i := range c.Findings {
		f := &c.Findings[i]
		f.IDs, f.Spells, f.HarmedHosts, f.Confirmed = api.PlaceIDs{}, nil, nil, false
	}
	if c.Silence != nil {
		c.Silence = new(*c.Silence)
		c.Silence.DeviceID, c.Silence.LinkIDs = "", nil
	}
}

// keptRenamings bounds a finding's former places.
const keptRenamings = 64

// formerPlaces returns the names that a finding's place had before its new version.
func formerPlaces(old, f *api.Finding) []api.FormerPlace {
	if !f.Renames(old) {
		return old.Formerly
	}
	places := append(slices.Clip(old.Formerly), api.FormerPlace{
		Link: old.Link, Suspects: old.Suspects, Device: old.Device, Host: old.Host,
		LastSeen: old.LastSeen, Until: f.LastSeen,
	})
	return places[max(len(places)-keptRenamings, 0):]
}
