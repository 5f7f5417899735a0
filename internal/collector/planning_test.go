package collector

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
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
	if pausing > loading/2 {
		t.Errorf("the pause took %v, and the load %v", pausing, loading)
	}
	if s := c.status(); len(s.Pauses) != 1 || len(s.Agents) != 100 {
		t.Errorf("there are %d hosts, and the pauses are %+v", len(s.Agents), s.Pauses)
	}
}

func TestAPauseAndARevocationDuringAPlanFollowItsRenamings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "device,role,port,address,peer_device,peer_port\na,host,eth0,198.18.1.1,tor,p1\nb,host,eth0,198.18.1.2,tor,p2\ntor,switch,lo,,,\n")
	loaded := make(chan error)
	go func() { loaded <- c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, torus(12), nil) }()
	time.Sleep(100 * time.Millisecond)
	// On a busy machine the load may be over by now.
	either := func(path string, old, renamed any) {
		if c.operator.Do(t.Context(), http.MethodPost, path, old, nil) != nil {
			c.must(c.operator.Do(t.Context(), http.MethodPost, path, renamed, nil))
		}
	}
	either(api.PathPause, api.PauseRequest{Devices: []string{"a"}}, api.PauseRequest{Devices: []string{"h0"}})
	either(api.PathRevocations, api.RevokeRequest{Revocations: []api.Revocation{{Host: "b"}}}, api.RevokeRequest{Revocations: []api.Revocation{{Host: "h1"}}})
	c.must(<-loaded)
	if _, err := c.agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "h1"}); client.StatusOf(err) != http.StatusForbidden || !c.play("h0", "v2").checkIn().Paused {
		t.Errorf("the revoked host gets %v, and the pauses are %+v", err, c.status().Pauses)
	}
}
