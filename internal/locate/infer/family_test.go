package infer_test

import (
	"slices"
	"testing"

	"dropsight/internal/locate/infer"
)

func TestAPortThatLosesOneAddressFamilyIsNamed(t *testing.T) {
	const port = "tor-0-1-0>host-0-1-0-0"
	w := newWorldOf(t, "dual", 0)
	untrace(w.harm(infer.Few, 0.3, 0, seconds, port))
	w.hits = slices.DeleteFunc(w.hits, func(h infer.Hit) bool { return w.Ends[h.Dst].Addr.Is4() })
	if got := w.explain(); !slices.Equal(got, []string{port}) {
		t.Errorf("%d hits gave %q", len(w.hits), got)
	}
}
