package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/survey"
)

// Routes moved it onto the link after its survey.
func TestAFiveTupleThatWasHarmedIsNotGivenAsClean(t *testing.T) {
	d := newDesk(t)
	f, beside := d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0)), d.hits(overSibling, 1, 1, 1)[0]
	clean := []*survey.Path{{Tuple: beside.Tuple, Trace: *beside.Path, Route: beside.Route}}
	if !d.clear(new(api.Finding), d.link(hostLink), f, clean) {
		t.Error("an unharmed five-tuple does not clear the host's link")
	}
	d.testLosses = append(d.testLosses, beside)
	if out := new(api.Finding); d.clear(out, d.link(hostLink), f, clean) {
		t.Errorf("%v is clean, although a test lost its probes", out.CleanTuples)
	}
}

func TestCleanFiveTuplesAreFromAfterAFaultInWhichRoutesChanged(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0))
	var after api.Tuple
	for _, when := range []float64{1, 3} {
		h := d.hits(overSibling, 1, 1, when)[0]
		after, h.Path.At = h.Tuple, h.At
		d.Surveys.Add(&survey.Path{Tuple: h.Tuple, Trace: *h.Path, Route: h.Route})
	}
	if drawn := d.drawnAfter(f, d.link(hostLink)); len(drawn) != 0 {
		t.Errorf("%d are preferred although routes stood still", len(drawn))
	}
	d.Meter.Changed(d.device("tor-0-0-0"), f.total.during)
	if drawn := d.drawnAfter(f, d.link(hostLink)); len(drawn) != 1 || drawn[0].Tuple != after {
		t.Errorf("%d are preferred", len(drawn))
	}
}

func TestTheLatestCleanFiveTupleIsListedTooIfRoutesWereChanging(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0))
	var clean []*survey.Path
	for _, when := range []float64{3, 5, 9} {
		h := d.hits(overSibling, 1, 1, when)[0]
		h.Path.At = h.At
		clean = append(clean, &survey.Path{Tuple: h.Tuple, Trace: *h.Path, Route: h.Route})
	}
	var still, changing api.Finding
	d.clear(&still, d.link(hostLink), f, clean)
	d.Meter.Changed(d.device("tor-0-0-0"), f.total.during)
	d.clear(&changing, d.link(hostLink), f, clean)
	if len(still.CleanTuples) != 1 || len(changing.CleanTuples) != 2 || changing.CleanTuples[1] != clean[2].Tuple {
		t.Errorf("the clean five-tuples are %v, and while routes change %v", still.CleanTuples, changing.CleanTuples)
	}
}
