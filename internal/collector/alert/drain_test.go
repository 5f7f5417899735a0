package alert

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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
			f.Ports = append(f.Ports, api.FabricPort{Link: *up.Link, Unwatched: out}, api.FabricPort{Link: *down.Link, Unwatched: out})
		}
	}
	return f
}

func TestDrainHook(t *testing.T) {
	python, dir, address := program(t, "python3"), t.TempDir(), freeAddress(t)
	in := func(name string) string { return filepath.Join(dir, name) }
	check(t, creds.Init(dir))
	own, err := creds.Load(in(creds.Collector.File()))
	check(t, err)
	collector := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(fourByFour()) }))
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

	r := newRig(t)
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
	if got, _ := os.ReadFile(in("drained")); string(got) != "tor0 to-spine1\nspine0 to-tor1\n" {
		t.Errorf("drained:\n%s", got)
	}
	if err := (webhook{"http://dropsight:wrong@" + address}).send(t.Context(), []Event{{}}); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("with the wrong password: %v", err)
	}
}
