package alert

import (
	"errors"
	"slices"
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
	for _, midUpgrade := range []bool{false, true} {
		r := newRig(t)
		r.put("a")
		r.expect("a firing")
		r.fail = func(Event) error { return errors.New("down") }
		r.put("a", taken, closed)
		r.expect("")
		if r.put("a", backAndOver); midUpgrade {
			r.put("a", func(f *api.Finding) { f.LastSeen = f.LastSeen.Add(settle) })
			f := r.findings["a"]
			f.Returned = 0
			r.findings["a"] = f
		}
		r.expect("")
		r.fail = func(Event) error { return nil }
		r.expect("a resolved, a firing, a resolved")
	}
}

func TestAnAlertKeepsItsLabelsUntilItResolves(t *testing.T) {
	r := newRig(t)
	var sites []string
	r.fail = func(e Event) error { sites = append(sites, e.Labels["site"]); return nil }
	for _, id := range []string{"a", "b", "c"} {
		r.put(id)
		r.expect(id + " firing")
		r.receiver.labels = map[string]string{"site": "after " + id}
		r.failover()
	}
	for _, id := range []string{"a", "b", "c"} {
		r.put(id, closed)
		r.expect(id + " resolved")
	}
	r.put("a", reopened)
	r.expect("a firing")
	if want := []string{"", "after a", "after b", "", "after a", "after b", "after c"}; !slices.Equal(sites, want) {
		t.Errorf("sites %q, want %q", sites, want)
	}
}

func TestATestOfAnAcknowledgedFindingIsQuiet(t *testing.T) {
	r := newRig(t)
	r.put("a", taken, tested(api.Harmed))
	if check(t, r.round()); len(r.heard) != 1 || r.heard[0].Change != Verified || !r.heard[0].Quiet {
		t.Errorf("%+v", r.heard)
	}
}

func TestAnAcknowledgedFaultKeepsAQuietAlertWhenItsPlaceIsRenamed(t *testing.T) {
	r := newRig(t)
	r.put("b", taken, func(f *api.Finding) { f.Continues = "a" })
	r.expect("b acknowledged")
	r.put("b", grown)
	r.failover()
	r.expect("")
	r.put("b", closed)
	r.expect("b resolved")
}
