package finding

import "testing"

func TestAFaultThatOthersCannotAccountForIsListedWithThem(t *testing.T) {
	for theirs, listed := range map[float64]bool{20: true, 200: false} {
		d := newDesk(t)
		f := d.surveyless(uplink, withoutTraces(d.hits(overUplink, 30, 1, 0)))
		g := d.surveyless(sibling, d.hits(overSibling, 130, 1, 0))
		f.perSecond, g.perSecond, g.vetting.public = 15, theirs, g.place
		if d.vet(f, at(3)); !f.vetting.covered {
			t.Error("it does not wait for more reports")
		}
		if d.vet(f, at(6)); f.vetting.covered == listed || !f.vetting.public.has(d.link(sibling)) {
			t.Errorf("beside %g hits a second, it is %+v", theirs, f.vetting)
		}
	}
}
