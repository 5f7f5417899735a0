package collector

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

// as makes the next requests those of a host's own agent. One agent that spoke for several would keep its other hosts.
func (c *cluster) as(host string) *cluster {
	c.agent.SetSecret(host)
	return c
}

// triesOwnRun is tries, in a run that no other host's agent has. Hosts' names must begin differently.
func (c *cluster) triesOwnRun(name string) [2]int {
	run := uint64(name[0])
	_, beat := c.agent.Heartbeat(c.Context(), &api.Heartbeat{Name: name, Run: run})
	upload := c.agent.Upload(c.Context(), []api.Report{{ID: api.ReportID{Run: run, N: 1}, Agent: name}})
	return [2]int{client.StatusOf(beat), client.StatusOf(upload)}
}

// restoredAfter takes a backup, makes a change, and restores the backup. It returns the deposit that host b was given.
func restoredAfter(t *testing.T, change func(*cluster)) (*cluster, *api.Deposit) {
	c := startCluster(t, 1, threeHosts)
	c.revoke(false, api.Revocation{Host: "c"})
	var backup bytes.Buffer
	c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathBackup, nil, &backup))
	change(c)
	deposit := c.as("b").beat(api.Heartbeat{Name: "b"}).Deposit
	if deposit == nil {
		t.Fatal("the agent was given no deposit")
	}
	n := c.nodes[0]
	c.stop(n)
	n.Dir = t.TempDir()
	c.restore(n.Dir, &backup)
	c.start(n)
	return c, deposit
}

func TestRevocationsAndLiftsOutliveARestore(t *testing.T) {
	t.Parallel()
	c, deposit := restoredAfter(t, func(c *cluster) {
		c.revoke(false, api.Revocation{Host: "a"})
		c.revoke(true, api.Revocation{Host: "c"})
	})
	if !c.as("b").beat(api.Heartbeat{Name: "b", Deposit: &api.Deposit{Revision: deposit.Revision}}).WantsDeposit {
		t.Fatal("the leader does not ask for the newer deposit")
	}
	if c.as("b").beat(api.Heartbeat{Name: "b", Deposit: deposit}).WantsDeposit {
		t.Error("it asks again")
	}
	revoked, lifted := c.as("a").triesOwnRun("a"), c.as("c").triesOwnRun("c")
	if revoked != forbidden || lifted != admitted {
		t.Errorf("the revoked host gets %v, and the lifted one %v", revoked, lifted)
	}
	c.revoke(true, api.Revocation{Host: "a"})
	c.as("b").beat(api.Heartbeat{Name: "b", Deposit: deposit})
	if c.as("a").triesOwnRun("a") != admitted {
		t.Error("an old deposit has undone a later lift")
	}
}

func TestAnAlteredDepositChangesNoRevocation(t *testing.T) {
	t.Parallel()
	c, deposit := restoredAfter(t, func(c *cluster) { c.revoke(true, api.Revocation{Host: "c"}) })
	damaged := slices.Clone(deposit.Sealed)
	damaged[len(damaged)/2]++
	for _, altered := range []api.Deposit{
		{Revision: deposit.Revision + 1, Sealed: deposit.Sealed}, {Revision: deposit.Revision, Sealed: damaged},
	} {
		reply := c.as("b").beat(api.Heartbeat{Name: "b", Deposit: &altered})
		if reply.WantsDeposit || reply.Deposit == nil || c.as("c").triesOwnRun("c") != forbidden {
			t.Errorf("the revocation is gone, or the deposit is not replaced: %+v", reply.Deposit)
		}
	}
}
