package hosthealth

import (
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

// A load that changes a host's domain ends its findings. One that follows without a break, for the same cause, continues the old.

// trouble is a cause on a host under any domain.
type trouble struct {
	label string
	cause api.Cause
}

func (e *episode) trouble() trouble {
	label, _, _ := strings.Cut(strings.ToLower(e.host.name), ".")
	return trouble{label, e.cause}
}

// An orphan is a finding that was open when its host's name left the topology.
type orphan struct {
	id   string // "" if namesakes have left together
	host string
	at   api.Instant
}

// noteOrphans comes before the findings of retired hosts are closed.
func (hs *Hosts) noteOrphans(now api.Instant) {
	for _, e := range hs.active {
		if !e.host.retired || e.restored == "" {
			continue
		}
		if hs.orphans == nil {
			hs.orphans = map[trouble]orphan{}
		}
		if _, taken := hs.orphans[e.trouble()]; taken {
			e.restored = ""
		}
		hs.orphans[e.trouble()], e.restored = orphan{e.restored, e.host.name, now}, ""
	}
}

// forerunner returns the id of the finding that an episode continues, if any.
func (hs *Hosts) forerunner(e *episode) string {
	if o, ok := hs.orphans[e.trouble()]; ok && e.continues == "" && !e.inherited && !e.host.retired && e.From.Sub(o.at) <= publish.CloseAfter &&
		hs.Renamed != nil && hs.Renamed(o.host, e.host.name) {
		e.continues = o.id
		delete(hs.orphans, e.trouble())
	}
	return e.continues
}
