package main

import (
	"context"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/must"
)

func TestTopologyDiffExitsWith1UntilItIsApplied(t *testing.T) {
	o := operator{t}
	defer o.serveRack()()
	o.run("topology show", "tor")
	o.writeRack(rowOfA, rowOfA+"other,switch,lo,198.18.1.2,,\nother,switch,up,,top,p1\ntor,switch,up,,top,p2\n"+
		"top,switch,lo,198.18.1.3,,\n")
	o.run("topology load rack.csv", "now use")
	o.run("topology diff", "No difference")

	agent := client.New([]string{os.Getenv("DROPSIGHT_COLLECTORS")}, must.Get(creds.Load(creds.Agent.File())))
	at := func(a, b byte) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, a, b}) }
	path := api.Path{Asked: 0b111, Hops: []netip.Addr{at(1, 2), at(1, 3), at(1, 1)}}
	surveys := slices.Repeat([]api.Survey{{Tuple: api.Tuple{Src: at(0, 2), Dst: at(0, 4)}, Path: path}}, 4)
	diff := func(flags ...string) (string, error) {
		var out strings.Builder
		root := rootCommand()
		root.Writer, root.ExitErrHandler = &out, func(context.Context, *cli.Command, error) {}
		err := root.Run(t.Context(), append([]string{"dropsight", "topology", "diff"}, flags...))
		return out.String(), err
	}
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		hb := api.Heartbeat{Addresses: []netip.Addr{at(0, 2)}, Run: 1, Surveys: surveys}
		must.Get(agent.Heartbeat(t.Context(), &hb))
		out, err := diff()
		if err != nil && out == "a is under other, not under tor:swp1\n" {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%q, %v", out, err)
		}
	}
	if out, _ := diff("--json"); !strings.Contains(out, `"host_moved"`) {
		t.Errorf("as JSON: %s", out)
	}
	o.run("topology diff --apply", "The correction is loaded")
	o.run("topology diff", "No difference")
	o.run("topology show", "a,host,eth0,198.18.0.2,other,unknown-a")
}
