package engine

import (
	"math"
	"slices"

	"dropsight/internal/api"
)

// channels are those that the host's orders have had lately, oldest first. One that they still have lasts until stillOpen.
type channels []api.OpenChannel

const stillOpen = api.Instant(math.MaxInt64)

func (cs *channels) assign(port uint16, keys []api.ProbeKey, now api.Instant) {
	var fresh []api.Channel
	for _, key := range keys {
		fresh = append(fresh, api.ChannelOf(port, key))
	}
	*cs = slices.DeleteFunc(*cs, func(c api.OpenChannel) bool { return c.Until < now.Add(-api.TallyMemory) })
	for i, c := range *cs {
		if j := slices.Index(fresh, c.Channel); c.Until == stillOpen && j < 0 {
			(*cs)[i].Until = now
		} else if c.Until == stillOpen {
			fresh = slices.Delete(fresh, j, j+1)
		}
	}
	for _, channel := range fresh {
		*cs = append(*cs, api.OpenChannel{Channel: channel, From: now, Until: stillOpen})
	}
}

// during returns the parts that lie in the given time.
func (cs channels) during(from, until api.Instant) (open []api.OpenChannel) {
	for _, c := range cs {
		if c.From, c.Until = max(c.From, from), min(c.Until, until); c.From <= c.Until {
			open = append(open, c)
		}
	}
	return open
}
