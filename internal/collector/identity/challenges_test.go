package identity

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestAProofTakesTheTokensOfAnyTwoChallengers(t *testing.T) {
	for name, c := range map[string]struct {
		hosts           int
		heard, arriving []string
		want            bool
	}{
		"a new leader has heard only the claimant": {6, []string{"h3"}, []string{"h3"}, false},
		"it has only its own token":                {6, []string{"h1", "h2", "h3"}, []string{"h1"}, false},
		"the next host has a dead cable":           {6, []string{"h1", "h2", "h3"}, []string{"h2", "h3"}, true},
		"the next rack is cut off":                 {10, strings.Fields("h1 h2 h3 h4 h5 h6 h7 h8 h9"), []string{"h8", "h9"}, true},
		"there is no second peer":                  {2, []string{"h1"}, []string{"h1"}, true},
	} {
		var csv strings.Builder
		csv.WriteString("device,role,port,address,peer_device,peer_port\ntor,switch,lo,198.19.0.1,,\n")
		for i := range c.hosts {
			fmt.Fprintf(&csv, "h%d,host,eth0,198.18.0.%d,tor,p%[1]d\n", i, i+2)
		}
		topo := must.Get(topology.Parse([]byte(csv.String())))
		host, _ := topo.Named("h0")
		var cs Challenges
		var proofs []string
		for _, sender := range c.arriving {
			cs.Ask(topo, host, func(d topology.DeviceID) bool { return slices.Contains(c.heard, topo.Devices[d].Name) }, 0)
			for _, part := range cs.Take(topo.StableNamed(sender)) {
				proofs = append(proofs, part.Token)
			}
		}
		if cs.Met(topo.StableDevice(host), proofs, 0) != c.want {
			t.Errorf("%s: want %t", name, c.want)
		}
	}
}

func TestAClaimantsOwnProbesDoNotKeepItOut(t *testing.T) {
	restored, patience := Claim{Run: 1, Source: management, Secret: 7}, Patience{Elsewhere: 30 * time.Second}
	c := Claimant{Claim: Claim{Run: 2, Source: elsewhere}, Probing: true, Owns: func(netip.Addr) bool { return false }}
	if err := restored.yield(c, time.Minute, patience); !errors.Is(err, ErrUnproven) {
		t.Errorf("it is not asked for a proof: %v", err)
	}
	c.Proven = true
	if restored.yield(c, time.Minute, patience) != nil || restored.yield(c, time.Second, patience) == nil {
		t.Error("a proof must count once the holder is silent, and no sooner")
	}
}
