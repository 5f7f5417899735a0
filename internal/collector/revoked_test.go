package collector

import (
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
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

func TestANewMachineOnARevokedHostsAddressIsAdmitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.machines()
	c.revokeOrLift("c", false)
	c.load("c,host,eth0,"+addrC.String()+",tor,swp3\n", "")
	c.load("c,host", "web9,host")
	fresh := &machine{client.New([]string{c.nodes[0].Address}, c.credentials(creds.Agent)), c, addrC, "", 9}
	fresh.SetSecret("a new disk")
	var failure error
	if state := fresh.state(); state != "web9" {
		failure = errors.New("it is " + state)
		c.revokeOrLift("web9", true)
		expectStates(t, []*machine{fresh}, "web9")
	}
	known.Expect(t, "revoked-address", "^it is revoked$", failure)
}

func TestARevokedHostCannotTakeANameThatHasHadNoAgent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	revoked := &machine{c.agent, c, addrA, "", 1}
	revoked.SetSecret("its own")
	expectStates(t, []*machine{revoked}, "a")
	c.revokeOrLift("a", false)
	expectStates(t, []*machine{revoked}, "revoked")
	_, err := revoked.Heartbeat(t.Context(), &api.Heartbeat{Run: 2, Addresses: []netip.Addr{addrB}})
	if client.StatusOf(err) != http.StatusConflict {
		t.Errorf("as b it gets %v", err)
	}
	if err := revoked.Upload(t.Context(), hitAt("b", 2, addrB)); client.StatusOf(err) != http.StatusUnprocessableEntity {
		t.Errorf("its report for b gets %v", err)
	}
	honest := &machine{client.New([]string{c.nodes[0].Address}, c.credentials(creds.Agent)), c, addrB, "", 3}
	expectStates(t, []*machine{honest}, "b")
}

func TestARevokedHostWithANewSecretCannotTakeANameWithoutPeers(t *testing.T) {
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

func TestBesideARevokedHostANewOneProvesItsAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts+"d,host,eth0,198.18.0.8,tor,swp4\ne,host,eth0,198.18.0.10,tor,swp5\n")
	beat := func(name string, proofs ...string) (*api.HeartbeatReply, error) {
		c.agent.SetSecret(name)
		return c.agent.Heartbeat(t.Context(), &api.Heartbeat{Name: name, Run: uint64(name[0]), Challenger: true, Proofs: proofs})
	}
	tokens := func() (tokens []string) {
		for _, peer := range []string{"b", "c"} {
			reply, err := beat(peer)
			c.must(err)
			for _, challenge := range reply.Challenges {
				tokens = append(tokens, challenge.Token)
			}
		}
		return tokens
	}
	tokens()
	c.awaitRun('c')
	c.revokeOrLift("a", false)
	if _, err := beat("d", "a guess"); client.StatusOf(err) != http.StatusConflict {
		t.Fatalf("without proof it gets %v", err)
	}
	c.eventually("it is admitted with proof", func() bool { _, err := beat("d", tokens()...); return err == nil })
	c.revokeOrLift("e", false)
	c.revokeOrLift("e", true)
	if _, err := beat("e"); err != nil {
		t.Errorf("a host that an operator has left to the next agent: %v", err)
	}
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
	c.eventually("a rotation begins", func() bool { return !slices.Equal(keysOf(machines[1]), leaked) })
	held := map[*machine]api.Assignment{}
	c.eventually("it ends without the revoked host", func() bool {
		for _, m := range machines[1:] {
			reply, err := m.Heartbeat(t.Context(), &api.Heartbeat{Name: m.name, Run: m.run, Assignment: held[m].Version})
			if err == nil && reply.Assignment != nil {
				held[m] = *reply.Assignment
			}
		}
		keys := held[machines[1]].Keys
		return len(keys) == 1 && keys[0] != leaked[0]
	})
}
