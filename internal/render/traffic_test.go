package render

import (
	"errors"
	"strings"
	"testing"

	"dropsight/internal/api"
)

func TestCleanSaysForWhichTraffic(t *testing.T) {
	var between, verify strings.Builder
	traffic := api.Probed([]int{0, 46}, 1500)
	oneWay := api.Verification{Traffic: traffic, Directions: []api.LinkTest{{Outcome: api.Harmed}, {Outcome: api.Clean}}}
	err := errors.Join(
		Between(&between, &api.Between{Outcome: api.Clean, Traffic: traffic}),
		Verifications(&verify, []api.Verification{oneWay, oneWay}),
	)
	for _, text := range []string{between.String(), verify.String()} {
		if err != nil || strings.Count(text, "UDP probes with DSCP 0, 46, of up to 1500 bytes") != 1 {
			t.Errorf("%q, %v", text, err)
		}
	}
}
