package finding

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

func TestAClosedFindingIsRememberedFromWhenItClosed(t *testing.T) {
	const hour = 3600
	for _, failover := range []bool{false, true} {
		d := newDesk(t)
		hits := d.hits(overUplink, 20, 1, 0)
		f := d.finding(d.place(uplink), hits)
		f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
		closed := at(3 * hour)
		saved := d.publish(f, api.Closed, &publish.Publisher{Now: closed})
		for _, h := range hits {
			d.Leaving(h, closed)
		}
		if f.hits = nil; failover {
			d = newDesk(t)
			d.Restore(&saved)
			d.Resume(closed)
		}
		if d.forget(closed.Add(publish.Memory - time.Second)); len(d.all) != 1 {
			t.Errorf("failover %t: it is forgotten too soon", failover)
		}
		if d.forget(closed.Add(publish.Memory + time.Second)); len(d.all) != 0 {
			t.Errorf("failover %t: it is never forgotten", failover)
		}
	}
}
