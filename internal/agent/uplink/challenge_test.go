package uplink

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestAChallengeBecomesAProofUntilTheAgentIsAdmitted(t *testing.T) {
	var p proofs
	p.listen()
	loopback := netip.MustParseAddr("127.0.0.1")
	for _, token := range []string{"one", "one", "two"} {
		sendChallenge(api.Challenge{From: loopback, To: loopback, Token: token})
	}
	for began := time.Now(); !slices.Equal(p.collect(), []string{"one", "two"}); time.Sleep(time.Millisecond) {
		if time.Since(began) > 5*time.Second {
			t.Fatalf("the proofs are %q", p.collect())
		}
	}
	p.close()
	if left := p.collect(); left != nil {
		t.Errorf("it still sends %q", left)
	}
}
