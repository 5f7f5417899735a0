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
