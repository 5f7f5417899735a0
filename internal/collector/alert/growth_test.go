package alert

import (
	"testing"

	"dropsight/internal/api"
)

func TestGrowthPagesOnceUnlessItIsSilenced(t *testing.T) {
	worsened := func(f *api.Finding) {
		f.Acknowledged, f.Returned, f.Worsened = nil, f.Revision+1, f.Revision+1
	}
	r := newRig(t)
	step := func(want string, changes ...func(*api.Finding)) {
		t.Helper()
		r.put("a", changes...)
		r.expect(want)
		r.failover()
		r.expect("")
	}
	step("a firing")
	step("a firing", worsened)
	step("a acknowledged", taken)
	step("a firing", worsened)
	step("", grown)
	r.silence("tor3")
	r.expect("a silenced")
	step("a updated", worsened)
}
