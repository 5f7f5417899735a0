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

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func between(from, to string) func(*api.Finding) {
	return func(f *api.Finding) {
		f.Link = &api.Link{FromDevice: from, FromPort: "to-" + to, ToDevice: to, ToPort: "to-" + from}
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
func startHook(t *testing.T, store *memory, fabric func() api.Fabric) (address string, drained func() string) {
	python, dir, address := program(t, "python3"), t.TempDir(), freeAddress(t)
	in := func(name string) string { return filepath.Join(dir, name) }
	check(t, creds.Init(dir))
	own, err := creds.Load(in(creds.Collector.File()))
	check(t, err)
	collector := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any
		switch r.URL.Path {
		case api.PathFabric:
			reply = fabric()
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
