package alert

import (
	"errors"
	"testing"

	"dropsight/internal/api"
)

// backAndOver is what late reports show of a fault that returned, and has ended again.
func backAndOver(f *api.Finding) { f.LastSeen, f.Acknowledged = f.LastSeen.Add(api.CloseAfter), nil }

func TestAClosedFindingPagesForNewsThatComesLate(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"silenced":     func(r *rig) { r.silence("tor3"); r.put("a", closed); r.expect(""); r.silence() },
		"acknowledged": func(r *rig) { r.put("a"); r.expect("a firing"); r.put("a", taken, closed); r.expect("a resolved") },
		"resolved":     func(r *rig) { r.put("a", closed); r.expect("a firing, a resolved") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			before(r)
			r.put("a", grown)
			r.expect("")
			r.put("a", backAndOver)
			r.failover()
			r.expect("a firing, a resolved")
			r.put("a", grown)
			r.expect("")
		})
	}
	r := newRig(t)
	r.put("a", warning, closed)
	r.expect("a firing, a resolved")
	r.put("a", critical)
	r.expect("a firing, a resolved")
}

func TestALateReturnPagesThoughResolvedWasOnItsWay(t *testing.T) {
	r := newRig(t)
	r.put("a")
	r.expect("a firing")
	r.fail = func(Event) error { return errors.New("down") }
	r.put("a", taken, closed)
	r.expect("")
	r.put("a", backAndOver)
	r.expect("")
	r.fail = func(Event) error { return nil }
	r.expect("a resolved, a firing, a resolved")
}
