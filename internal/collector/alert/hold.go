package alert

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// Alertmanager looks at a group only every so often, and pages nobody for an alert that has ended by then.
// So an alert is held for as long as any of its routes may wait.
const (
	defaultGroupWait     = model.Duration(30 * time.Second)
	defaultGroupInterval = model.Duration(5 * time.Minute)
	holdMargin           = 3 * time.Second
	defaultHold          = time.Duration(max(defaultGroupWait, defaultGroupInterval)) + holdMargin
)

// route is a node of Alertmanager's routing tree. What it leaves out, it inherits.
type route struct {
	GroupWait     *model.Duration `yaml:"group_wait"`
	GroupInterval *model.Duration `yaml:"group_interval"`
	Routes        []route         `yaml:"routes"`
}

func (r route) longestWait(wait, interval *model.Duration) time.Duration {
	wait, interval = cmp.Or(r.GroupWait, wait), cmp.Or(r.GroupInterval, interval)
	longest := time.Duration(max(*wait, *interval))
	for _, child := range r.Routes {
		longest = max(longest, child.longestWait(wait, interval))
	}
	return longest
}

// hold is 0 unless the latest read showed the routes.
func (a *alertmanager) hold() time.Duration {
	routes := a.routes.Load()
	if routes == nil {
		return 0
	}
	return routes.longestWait(new(defaultGroupWait), new(defaultGroupInterval)) + holdMargin
}

// holdFor returns the least time from firing to resolved. It goes by the routes that any leader has last read.
// If none has, a new leader cuts no hold short before it has asked for them itself, which each send does.
func (s *sender) holdFor() time.Duration {
	l := s.ledger
	if l.Hold == 0 && s.repeat > 0 && !s.delivered {
		return math.MaxInt64
	}
	if hold := s.hold(); hold != 0 && hold != l.Hold {
		l.Hold, l.dirty = hold, true
	}
	return cmp.Or(l.Hold, s.assumedHold)
}

// readRoutes also notes when Alertmanager started. It returns the reply's header, if there was one.
func (a *alertmanager) readRoutes(ctx context.Context, patience time.Duration) http.Header {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var status struct {
		Config struct{ Original string }
		Uptime time.Time // when it started
	}
	var config struct{ Route route }
	header, err := a.call(ctx, http.MethodGet, "status", nil, &status)
	a.started.Store(max(0, status.Uptime.UnixMilli()))
	if err == nil && yaml.Unmarshal([]byte(status.Config.Original), &config) == nil {
		a.routes.Store(&config.Route)
	} else {
		a.routes.Store(nil)
	}
	return header
}
