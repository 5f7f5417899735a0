package main

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/identity"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestARevocationThatAnOlderLeaderTookIsAnError(t *testing.T) {
	now := time.Now()
	revoked := identity.Revoked{"host old": {Host: "old", At: now}} // as 0.2.0 saves one
	request := api.RevokeRequest{Revocations: []api.Revocation{{Host: "new", At: now}}}
	d := &identity.Directory{
		Topology: must.Get(topology.New([]topology.Row{{Device: "new", Role: topology.RoleHost, Port: "eth0"}})),
		Used:     func(api.StableID) identity.Used { return identity.Used{} },
	}
	must.Do(revoked.Apply(request, identity.Moment{Now: now, Directory: d}))
	if older, newer := checkKept([]string{"new", "OLD"}, revoked.List()), checkKept([]string{"new"}, revoked.List()); older == nil || newer != nil {
		t.Errorf("an older leader's gives %v, and a new one's %v", older, newer)
	}
}
