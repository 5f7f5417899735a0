package collector

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/known"
)

// torus has no two racks alike, so it takes long to plan.
func torus(side int) (csv []byte) {
	csv = []byte("device,role,port,address,peer_device,peer_port\n")
	for i := range side * side {
		x, y := i/side, i%side
		csv = fmt.Appendf(csv, "s%d-%d,switch,e,,s%d-%[2]d,w\ns%[1]d-%[2]d,switch,n,,s%[1]d-%[4]d,s\n", x, y, (x+1)%side, (y+1)%side)
		csv = fmt.Appendf(csv, "h%d,host,eth0,198.18.1.%d,s%d-%d,p1\n", i, i+1, x, y)
	}
	return csv
}

func TestAPauseDoesNotWaitForAPlan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	n, _ := c.leader()
	paused := make(chan time.Duration)
	go func() {
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if err := c.operator.Do(t.Context(), http.MethodPost, api.PathPause, api.PauseRequest{}, nil); err != nil {
			t.Error(err)
		}
		paused <- time.Since(began)
	}()
	began := time.Now()
	status, _, body := c.request(creds.Operator, n, http.MethodPut, api.PathTopology, torus(10))
	loading, pausing := time.Since(began), <-paused
	if status/100 != 2 {
		t.Fatalf("the load gave %d: %s", status, body)
	}
	var failure error
	if pausing > loading/2 {
		failure = errors.New("the pause waited for the plan")
	}
	known.Expect(t, "slow-plan", "waited for the plan", failure)
}
