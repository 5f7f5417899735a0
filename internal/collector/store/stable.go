package store

import (
	"slices"

	"dropsight/internal/api"
)

// dropIDs leaves out the stable ids, which a member of an older version would not save.
func (c *Change) dropIDs() {
	c.Findings = slices.Clone(c.Findings)
	for i := range c.Findings {
		c.Findings[i].IDs = api.PlaceIDs{}
	}
	if c.Silence != nil {
		c.Silence = new(*c.Silence)
		c.Silence.DeviceID, c.Silence.LinkIDs = "", nil
	}
}
