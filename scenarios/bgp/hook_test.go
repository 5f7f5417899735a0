package bgp

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/api"
)

// onePercent is a fault that pages, and is confirmed, within seconds.
const onePercent = "meta l4proto udp numgen random mod 100 0"

// hookPatience is how long the hook may take to decide: the collectors' next try, and its wait for traces.
const hookPatience = 90 * time.Second

// TestTheDrainHook has the shipped hook drain real routes where that is safe, and nowhere else.
func TestTheDrainHook(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deployWithHook(newFabric(s, layout{pods: 1, racks: 5, hosts: 2, aggs: 4}))
		f.startHook()
		f.step("it drains nothing onto a switch that is named", func() {
			w := f.watch()
			f.filter("agg12", "ip", "forward", "ip daddr "+f.address("srv141")+" drop")
			w.await(time.Minute, "a finding on agg12", func(x api.Finding) bool { return x.Device == "agg12" })
			f.confirmedFault("leaf11", "agg11")
			f.expectRefusal("leaf11", "agg11", "2 healthy uplinks of 4")
		})
		f.awaitCalm()
		f.step("it drains a faulty uplink beside three healthy ones", func() {
			f.confirmedFault("leaf12", "agg14")
			f.within(hookPatience, "routes leave the link", func() bool { return !f.routesBy("leaf12", "agg14") })
		})
		for _, agg := range []string{"agg12", "agg13", "agg14"} {
			f.run("leaf15", "ip link set %s down", f.port("leaf15", agg))
		}
		keepsTheWay := func(leaf string) {
			f.confirmedFault(leaf, "agg11")
			f.expectRefusal(leaf, "agg11", "no (healthy )?way between "+leaf+" and leaf15")
		}
		f.step("it keeps a way to a rack whose cables have just gone down", func() { keepsTheWay("leaf13") })
		f.awaitCalm()
		f.step("the verdict that it asks for keeps that way", func() {
			out := f.dropsight(1, "impact leaf14:%s --check-drain", f.port("leaf14", "agg11"))
			if !strings.Contains(out, "way between leaf14 and leaf15") {
				f.Error("it does not name the two racks")
			}
		})
		f.step("it keeps a way to a rack that is down to one uplink", func() { keepsTheWay("leaf14") })
	})
}

// TestTheDrainHookAfterAFailover is told of a fault only after an election, a test of the link and a sibling's drain.
func TestTheDrainHookAfterAFailover(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deployWithHook(newFabric(s, layout{pods: 2, racks: 4, hosts: 1, aggs: 4, spines: 1}))
		fault := f.confirmedFault("leaf11", "agg12")
		status, err := f.viewer.Status(f.Context())
		f.must(err)
		f.must(f.daemons[status.Leader].Process.Signal(syscall.SIGKILL))
		f.dropsight(0, "impact %s --check-drain", fault.ID)
		f.dropsight(1, "verify %s", fault.ID)
		f.drain("leaf11", "agg13")
		f.dropsight(1, "impact leaf11:%s --check-drain", f.port("leaf11", "agg12"))
		f.step("it refuses beside a drained cable", func() {
			f.startHook()
			f.expectRefusal("leaf11", "agg12", "2 healthy uplinks of 4")
		})
	})
}

// deployWithHook is deploy, with collectors that send their alerts to where startHook listens.
func deployWithHook(f *fabric) *fleet {
	f.importTopology("")
	return install(f, "--webhook http://dropsight:secret@127.0.0.1:9110/").rollOut()
}

// startHook runs the shipped hook. Its command drains a cable as fabric.drain does.
func (f *fleet) startHook() {
	script := "#!/bin/sh -e\ncase $1:$2 in\n"
	for d := range f.asn {
		for _, p := range f.ports[d] {
			near, far := drainAt(d, p.name, ""), drainAt(p.peer, p.peerPort, "")
			script += fmt.Sprintf("%s:%s) %s; %s;;\n", d, p.name, near, far)
		}
	}
	f.write(f.path("drain-port"), script+"esac\n")
	f.must(os.Chmod(f.path("drain-port"), 0o755))
	f.start("hook", "", "env DRAIN_PASSWORD=secret python3 ../../deploy/webhook/drain-hook.py "+
		"--collectors $DROPSIGHT_COLLECTORS --credentials %s --state %s %s",
		f.path("keys/viewer.pem"), f.path("drains"), f.path("drain-port"))
}

// awaitCalm waits until no finding is open.
func (f *fleet) awaitCalm() {
	open := func(x api.Finding) bool { return x.State == api.Open }
	f.within(time.Minute, "the findings close", func() bool { return len((&watch{fleet: f}).findings(open)) == 0 })
}

// confirmedFault has a link lose packets until the step ends, and waits for what the hook acts on.
func (f *fleet) confirmedFault(a, b string) api.Finding {
	w := f.watch()
	f.drop(a, b, onePercent)
	confirmed := func(x api.Finding) bool { return x.Confirmed && x.State == api.Open }
	fault := w.await(time.Minute, "a confirmed page", names(f.link(a, b)), confirmed, f.pager.paged)
	if fault.ID == "" {
		f.FailNow()
	}
	return fault
}

// expectRefusal waits until the hook has said why it leaves a leaf's uplink in service. why is a pattern.
func (f *fleet) expectRefusal(leaf, agg, why string) {
	f.Helper()
	said := func() string { text, _ := os.ReadFile(f.path("logs/hook")); return string(text) }
	defer func() { f.Log("the hook said:\n" + said()) }()
	refusal := regexp.MustCompile(fmt.Sprintf("not draining %s:%s because .*%s", agg, f.port(agg, leaf), why))
	f.within(hookPatience, "the hook decides", func() bool { return refusal.MatchString(said()) || !f.routesBy(leaf, agg) })
	if !f.routesBy(leaf, agg) {
		f.Error("it has drained the link")
	}
}

// routesBy reports whether a leaf sends any other rack's traffic to an agg.
func (f *fabric) routesBy(leaf, agg string) bool {
	return slices.Contains(strings.Fields(f.run(leaf, "ip route show root 198.18.0.0/16")), f.port(leaf, agg))
}
