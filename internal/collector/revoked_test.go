package collector

import (
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
)

func TestALoadSaysWhichNewHostItRevokes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.revokeOrLift("c", false)
	c.revokeOrLift("a", false)
	c.load("c,host,eth0,"+addrC.String()+",tor,swp3\n", "")
	var loaded api.TopologyLoaded
	file := strings.NewReplacer("c,host", "web9,host", "a,host", "z,host").Replace(threeHosts)
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(file), &loaded))
	if len(loaded.Revoked) != 1 || loaded.Revoked[0] != "web9" {
		t.Errorf("it names %q", loaded.Revoked)
	}
}

func TestARevokedHostCannotTakeANameThatHasHadNoAgent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	revoked := &machine{c.agent, c, addrA, "", 1}
	expectStates(t, []*machine{revoked}, "a")
	c.revokeOrLift("a", false)
	expectStates(t, []*machine{revoked}, "revoked")
	var failure error
	if _, err := revoked.Heartbeat(t.Context(), &api.Heartbeat{Run: 2, Addresses: []netip.Addr{addrB}}); err == nil {
		failure = errors.New("it was admitted as b")
	}
	known.Expect(t, "shared-credentials", "admitted as b", failure)
}

func TestARevokedHostsProbeKeyIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines := c.machines()
	keysOf := func(m *machine) []api.ProbeKey {
		reply, err := m.Heartbeat(t.Context(), &api.Heartbeat{Name: m.name, Run: m.run})
		c.must(err)
		return reply.Assignment.Keys
	}
	leaked := keysOf(machines[0])
	c.revokeOrLift("a", false)
	var failure error
	if slices.Equal(keysOf(machines[1]), leaked) {
		failure = errors.New("no rotation has begun")
	}
	known.Expect(t, "shared-credentials", "no rotation", failure)
}
