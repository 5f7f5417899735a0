package alert

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/impact"
	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

func between(from, to string) func(*api.Finding) {
	return func(f *api.Finding) {
		f.Link = &api.Link{FromDevice: from, FromPort: "to-" + to, ToDevice: to, ToPort: "to-" + from}
		f.Confirmed = true
	}
}

// fourByFour has four ToRs under four spines, with one of tor3's uplinks out of service.
func fourByFour() (f api.Fabric) {
	f.Devices = []api.FabricDevice{{Name: "web1"}}
	for i := range 4 {
		f.Devices = append(f.Devices, api.FabricDevice{Name: fmt.Sprint("tor", i), Tier: 1}, api.FabricDevice{Name: fmt.Sprint("spine", i), Tier: 2})
		for j := range 4 {
			var up, down api.Finding
			between(fmt.Sprint("tor", i), fmt.Sprint("spine", j))(&up)
			between(fmt.Sprint("spine", j), fmt.Sprint("tor", i))(&down)
			out := i == 3 && j == 3
			f.Ports = append(f.Ports, api.FabricPort{Link: *up.Link, Unwatched: out, CrossedAgo: new(0.0)}, api.FabricPort{Link: *down.Link, Unwatched: out, CrossedAgo: new(0.0)})
		}
	}
	return f
}

// startHook runs the hook beside a collector that has the store's findings and silences. drained returns what it has drained.
// That collector lists no open findings, so that suspected siblings mask none of the other rules.
func startHook(t *testing.T, store *memory, fabric func() api.Fabric) (address string, drained func() string) {
	return startHookListing(t, store, &memory{}, fabric)
}

func startHookListing(t *testing.T, store, listed *memory, fabric func() api.Fabric) (string, func() string) {
	python, dir, address := program(t, "python3"), t.TempDir(), freeAddress(t)
	in := func(name string) string { return filepath.Join(dir, name) }
	check(t, creds.Init(dir))
	own, err := creds.Load(in(creds.Collector.File()))
	check(t, err)
	collector := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any
		switch r.URL.Path {
		case api.PathImpact:
			reply = impactOn(t, fabric(), listed, r)
		case api.PathMutes:
			reply, _ = store.Mutes(r.Context())
		default:
			reply, _ = store.Finding(r.Context(), filepath.Base(r.URL.Path))
		}
		_ = json.NewEncoder(w).Encode(reply)
	}))
	collector.TLS = own.ServerTLS()
	collector.StartTLS()
	t.Cleanup(collector.Close)
	// The command fails the first time.
	check(t, os.WriteFile(in("drain"), fmt.Appendf(nil, "#!/bin/sh\ncd %q\nmkdir tried && exit 1\necho \"$1 $2\" >> drained\n", dir), 0o700))
	t.Setenv("DRAIN_PASSWORD", "secret")
	start(t, python, "../../../deploy/webhook/drain-hook.py", "--listen", address, "--collectors", freeAddress(t)+","+collector.Listener.Addr().String(),
		"--credentials", in(creds.Viewer.File()), "--state", in("state"), in("drain"))
	eventually(t, "the hook", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return address, func() string { text, _ := os.ReadFile(in("drained")); return string(text) }
}

func TestDrainHook(t *testing.T) {
	r := newRig(t)
	address, drained := startHook(t, r.memory, fourByFour)
	r.fail = func(e Event) error {
		return webhook{"http://dropsight:secret@" + address}.send(t.Context(), []Event{e})
	}
	step := func(id, events string, changes ...func(*api.Finding)) {
		t.Helper()
		r.put(id, changes...)
		r.expect(events)
	}
	step("host", "host firing", between("tor0", "web1"))
	step("list", "list firing", shortlist)
	step("queue", "queue firing", between("tor0", "spine0"), congested)
	step("over", "over firing, over resolved", between("tor0", "spine0"), closed)
	step("thin", "thin firing", between("tor3", "spine0"))
	step("taken", "taken firing", shortlist)
	step("taken", "taken acknowledged", taken)
	step("taken", "taken updated", between("tor0", "spine0"))
	step("list", "list updated", between("tor0", "spine1"))
	step("back", "back firing", between("spine1", "tor0"))
	step("sibling", "sibling firing", between("tor0", "spine2"))
	step("second", "second firing", between("spine0", "tor1"))
	step("third", "third firing", between("tor2", "spine2"))
	if got := drained(); got != "tor0 to-spine1\nspine0 to-tor1\n" {
		t.Errorf("drained:\n%s", got)
	}
	if err := (webhook{"http://dropsight:wrong@" + address}).send(t.Context(), []Event{{}}); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("with the wrong password: %v", err)
	}
}

func TestDrainHookGoesByHowThingsAreNow(t *testing.T) {
	r := newRig(t)
	var looks atomic.Int32
	// The way back from spine3 to tor0 has just died. The collectors call it unwatched only from the fourth look on.
	address, drained := startHook(t, r.memory, func() api.Fabric {
		f, noticed := fourByFour(), looks.Add(1) > 3
		for i, p := range f.Ports {
			if p.FromDevice == "spine3" && p.ToDevice == "tor0" {
				f.Ports[i].CrossedAgo, f.Ports[i].Unwatched = new(3.0), noticed
			}
		}
		return f
	})
	late := func(id string, link func(*api.Finding), meanwhile func()) {
		r.put(id, link)
		check(t, r.round())
		event := r.heard[slices.IndexFunc(r.heard, func(e Event) bool { return e.Finding.ID == id })]
		meanwhile()
		hook := webhook{"http://dropsight:secret@" + address}
		if hook.send(t.Context(), []Event{event}) != nil { // the command's first run fails
			check(t, hook.send(t.Context(), []Event{event}))
		}
	}
	late("beside", between("tor0", "spine0"), func() {})
	late("silenced", between("tor1", "spine0"), func() { r.silence("SPINE0") })
	late("taken", between("tor1", "spine1"), func() { r.put("taken", taken) })
	late("closed", between("tor1", "spine1"), func() { r.put("closed", closed) })
	late("moved", between("tor1", "spine1"), func() { r.put("moved", between("tor2", "spine2")) })
	if got := drained(); got != "tor2 to-spine2\n" {
		t.Errorf("drained:\n%s", got)
	}
}

func TestDrainHookDrainsALinkThatFailsAgainBeforeItsAlertResolves(t *testing.T) {
	r := newRig(t)
	address, drained := startHook(t, r.memory, fourByFour)
	r.fail = func(e Event) error {
		return webhook{"http://dropsight:secret@" + address}.send(t.Context(), []Event{e})
	}
	r.put("over", between("tor2", "spine2"), closed)
	r.expect("over firing, over resolved")
	justNow := func(f *api.Finding) { f.LastSeen = r.now() }
	r.put("mended", between("tor0", "spine0"), justNow, closed)
	r.put("flaps", between("tor1", "spine1"), justNow, closed)
	r.expect("mended firing, flaps firing")
	r.put("over", reopened) // The hook must leave this one to its next event.
	r.put("flaps", reopened)
	eventually(t, "a drain", func() bool { return drained() != "" })
	if got := drained(); got != "tor1 to-spine1\n" {
		t.Errorf("drained:\n%s", got)
	}
}

func TestDrainHookWaitsUntilAPlaceIsConfirmed(t *testing.T) {
	r := newRig(t)
	address, drained := startHook(t, r.memory, fourByFour)
	r.fail = func(e Event) error {
		return webhook{"http://dropsight:secret@" + address}.send(t.Context(), []Event{e})
	}
	unconfirmed := func(f *api.Finding) { f.Confirmed = false }
	r.put("guess", between("tor0", "spine0"), unconfirmed)
	r.put("lasts", between("tor1", "spine1"), unconfirmed)
	r.expect("guess firing, lasts firing")
	r.put("lasts", between("tor1", "spine1"))
	eventually(t, "a drain", func() bool { return drained() != "" })
	if got := drained(); got != "tor1 to-spine1\n" {
		t.Errorf("drained:\n%s", got)
	}
}

func TestAnAlertSaysWhetherItsPlaceIsConfirmed(t *testing.T) {
	for want, f := range map[string]api.Finding{
		"true":  {Link: new(uplink("swp1")), Confirmed: true},
		"false": {Link: new(uplink("swp1"))},
		"":      {Host: "web1"},
	} {
		if got := annotations(Event{Finding: &f})["confirmed"]; got != want {
			t.Errorf("it says %q, want %q", got, want)
		}
	}
}

func TestDrainHookCountsOnNoLinkThatAFindingSuspects(t *testing.T) {
	r := newRig(t)
	address, drained := startHookListing(t, r.memory, r.memory, fourByFour)
	listed := func(f *api.Finding) { f.Link, f.Suspects = nil, []api.Link{*f.Link} }
	r.put("named", between("spine1", "tor0"), taken)
	r.put("listed", between("tor1", "spine1"), listed)
	check(t, r.round())
	hook := webhook{"http://dropsight:secret@" + address}
	for _, tor := range []string{"tor0", "tor1", "tor2"} {
		r.put(tor, between(tor, "spine0"))
		check(t, r.round())
		event := r.heard[slices.IndexFunc(r.heard, func(e Event) bool { return e.Finding.ID == tor })]
		if hook.send(t.Context(), []Event{event}) != nil { // the command's first run fails
			check(t, hook.send(t.Context(), []Event{event}))
		}
		r.put(tor, closed)
	}
	if got := drained(); got != "tor2 to-spine0\n" {
		t.Errorf("drained:\n%s", got)
	}
}

// impactOn answers as a leader does that has this fabric and the store's open findings.
func impactOn(t *testing.T, fabric api.Fabric, store *memory, r *http.Request) *api.Impact {
	var rows []topology.Row
	for _, p := range fabric.Ports {
		row := topology.Row{Device: p.FromDevice, Role: "switch", Port: p.FromPort}
		row.PeerDevice, row.PeerPort = p.ToDevice, p.ToPort
		rows = append(rows, row)
	}
	for i := range 4 {
		host, tor := fmt.Sprint("web", i+1), fmt.Sprint("tor", i)
		row := topology.Row{Device: host, Role: "host", Port: "to-" + tor, Address: fmt.Sprint("192.0.2.", i+1)}
		row.PeerDevice, row.PeerPort = tor, "to-"+host
		rows = append(rows, row)
	}
	cabling, err := topology.New(rows)
	check(t, err)
	within, err := time.ParseDuration(r.FormValue("within"))
	check(t, err)
	unfit, traced := map[api.Link]bool{}, map[api.Link]bool{}
	for _, p := range fabric.Ports {
		drained := slices.Contains(strings.Split(r.FormValue("without"), ","), p.FromDevice+":"+p.FromPort)
		unfit[p.Link], traced[p.Link] = p.Unwatched || drained, *p.CrossedAgo < within.Seconds()
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	for _, f := range store.findings {
		for _, l := range f.Links() {
			unfit[l] = unfit[l] || f.State == api.Open
		}
	}
	state := impact.Fabric{Topology: cabling, States: make([]impact.State, len(cabling.Links))}
	for l := range state.States {
		switch link := cabling.API(topology.LinkID(l)); {
		case unfit[link]:
			state.States[l] = impact.Suspected
		case traced[link]:
			state.States[l] = impact.Traced
		default:
			state.States[l] = impact.Untraced
		}
	}
	for l := range topology.LinkID(len(cabling.Links)) {
		if link := cabling.API(l); link.FromDevice == r.FormValue("device") && link.FromPort == r.FormValue("port") {
			return &api.Impact{Links: []api.Link{link, link.Reverse()}, Drain: state.Drain(l)}
		}
	}
	return nil
}
