package infer_test

import (
	"slices"
	"strings"
	"testing"

	"dropsight/internal/locate/infer"
)

// lasting has a heavy fault on the uplink all the time, whose finding has long named it.
func lasting(t *testing.T) *world {
	w := newWorld(t, 0)
	w.harm(infer.Some, 0.6, 0, seconds, uplink)
	w.know(uplink)
	for site, known := range w.known {
		known.Lasting = true
		w.known[site] = known
	}
	return w
}

func TestNoOtherPlaceIsSoughtForALastingFault(t *testing.T) {
	w := lasting(t)
	_, afresh := infer.Explain(infer.Evidence{Fabric: w.Fabric, Exposure: w, Hits: w.hits, Loss: true}, infer.Defaults())
	_, work := infer.Explain(infer.Evidence{Fabric: w.Fabric, Exposure: w, Hits: w.hits, Loss: true, Known: w.known}, infer.Defaults())
	if got := w.explain(); 5*work > afresh || !slices.Equal(got, []string{uplink}) {
		t.Errorf("%q took %d work, and a new fault %d", got, work, afresh)
	}
}

func TestALastingFaultHidesNoNewOne(t *testing.T) {
	const next, far = "agg-0-0-0>tor-0-0-1", "agg-0-1-0>tor-0-1-1"
	for want, harm := range map[string]func(w *world){
		next + " " + uplink: func(w *world) { w.harm(infer.Few, 0.06, 2, 4, next) },
		far + " " + uplink:  func(w *world) { w.harm(infer.Some, 0.6, 2, 4, far) },
		"agg-0-0-0": func(w *world) {
			w.hits = nil
			w.harm(infer.Some, 0.6, 0, seconds, "agg-0-0-0")
		},
	} {
		w := lasting(t)
		harm(w)
		if got := strings.Join(w.explain(), " "); got != want {
			t.Errorf("got %q; want %q", got, want)
		}
	}
}
