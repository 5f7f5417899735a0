// Package doctor checks whether a host is fit to run an agent. It changes no setting.
package doctor

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"time"

	"dropsight/internal/creds"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// Verdict is the outcome of a check.
type Verdict string

// The verdicts.
const (
	OK      Verdict = "ok"
	Warn    Verdict = "warn" // the agent works, but costs more or sees less
	Fail    Verdict = "fail" // the agent will not work, or will harm the host
	Skipped Verdict = "skipped"
)

// Result is one check's outcome.
type Result struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	Fix     string  `json:"fix,omitempty"`
}

// Options say what to check beyond the host itself. All but Port may be zero.
type Options struct {
	Port        uint16
	Peer        netip.Addr // traces go towards it
	Topology    *topology.Topology
	Collectors  []string
	Credentials *creds.Credentials
}

// Run makes every check. It sends packets only over loopback, to Options.Peer and to Options.Collectors.
func Run(ctx context.Context, o Options) []Result {
	ports := rotation.Ports{First: o.Port}
	capability := checkPacketSocket()
	portsFree, agentRuns := checkPorts(ports)
	results := []Result{capability, portsFree, checkEphemeral(ports), checkConntrack(ports), checkBuffers()}
	results = append(results, checkInterfaces(o)...)
	switch {
	case !o.Peer.IsValid():
		results = append(results, Result{"traces", Skipped, "name a peer in another rack to see whether switches answer", ""})
	case capability.Verdict != OK:
		results = append(results, Result{"traces", Skipped, "they need the packet socket", ""})
	default:
		results = append(results, checkTraces(ctx, o, agentRuns)...)
	}
	for _, address := range o.Collectors {
		results = append(results, checkCollector(ctx, address, o.Credentials))
	}
	if len(o.Collectors) == 0 {
		results = append(results, Result{"collector", Skipped, "give --collectors and --credentials to see whether they answer", ""})
	}
	return results
}

func checkCollector(ctx context.Context, address string, c *creds.Credentials) Result {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	conn, err := (&tls.Dialer{Config: c.ClientTLS()}).DialContext(ctx, "tcp", address)
	if err != nil {
		return Result{"collector", Fail, fmt.Sprintf("%s: %v", address, err), "check that it runs, that TCP reaches it, and that both files come from one `dropsight init`"}
	}
	conn.Close()
	return Result{"collector", OK, address + " answers, and belongs to this fleet", ""}
}
