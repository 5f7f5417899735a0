package collector

import (
	"net/http"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/store"
)

// An agent waits after 403, and sets the report aside after 422.
func TestAReportUnderARevokedNameHoldsUpOnlyARevokedAgent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines := c.settledMachines()
	c.revokeOrLift("a", false)
	for i, want := range []int{http.StatusForbidden, http.StatusUnprocessableEntity} {
		if err := machines[i].Upload(t.Context(), reportsOf(77, 1)); client.StatusOf(err) != want {
			t.Errorf("machine %d got %v, want %d", i, err, want)
		}
	}
}

func TestTwoCallersWithOneUploadIDKeepTheirPartsApart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines := c.settledMachines()[:2]
	_, l := c.leader()
	c.eventually("the format is in force", func() bool { return l.Format() >= store.Format7 })
	for n := 1; n <= 2; n++ {
		for _, m := range machines {
			report := api.Report{ID: api.ReportID{Run: m.run, N: uint64(n)}, Agent: m.name}
			c.must(m.UploadPart(t.Context(), api.Part{Upload: 1, N: n, Of: 2}, []api.Report{report}))
		}
	}
	if saved := c.reports(); len(saved) != 4 {
		t.Errorf("saved: %+v", saved)
	}
}

func TestPartsOfACallerThatHoldsNoHostMayComeFromAnywhere(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	_, l := c.leader()
	c.eventually("the format is in force", func() bool { return l.Format() >= store.Format7 })
	for i, secret := range []string{"one", "another"} {
		c.agent.SetSecret(secret)
		c.must(c.agent.UploadPart(t.Context(), api.Part{Upload: 1, N: i + 1, Of: 2}, reportsOf(1, 2)[i:i+1]))
	}
}
