package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// serveRack starts a collector for the hosts a, b, c and d of writeRack.
func (o operator) serveRack() (stop func()) {
	dir := o.TempDir()
	o.Chdir(dir)
	o.run("init .", "")
	address := o.freeAddress()
	o.Setenv("DROPSIGHT_COLLECTORS", address)
	o.Setenv("DROPSIGHT_CREDENTIALS", filepath.Join(dir, creds.Operator.File()))
	o.writeRack()
	return o.serve("--listen " + address + " --data a --topology rack.csv")
}

const rowOfA = "a,host,eth0,198.18.0.2,tor,swp1\n"

func (o operator) writeRack(oldnew ...string) {
	const rack = "device,role,port,address,peer_device,peer_port\n" + rowOfA +
		"b,host,eth0,198.18.0.4,tor,swp2\nc,host,eth0,198.18.0.6,tor,swp3\nd,host,eth0,198.18.0.8,tor,swp4\n" +
		"tor,switch,lo,198.18.1.1,,\n"
	if err := os.WriteFile("rack.csv", []byte(strings.NewReplacer(oldnew...).Replace(rack)), 0o600); err != nil {
		o.Fatal(err)
	}
}

func TestAHostThatTakesARetiredOnesNameIsNotListedAsPausedOrSilenced(t *testing.T) {
	o := operator{t}
	defer o.serveRack()()
	load := func(want string, oldnew ...string) {
		t.Helper()
		o.writeRack(oldnew...)
		o.run("topology load rack.csv", "now use")
		var status api.Status
		var mutes []api.Mute
		err := errors.Join(json.Unmarshal([]byte(o.run("status --json", "")), &status),
			json.Unmarshal([]byte(o.run("silence --json", "")), &mutes))
		var listed []string
		for _, p := range status.Pauses {
			listed = append(listed, "paused-"+p.Device)
		}
		for _, m := range mutes {
			listed = append(listed, m.Target())
		}
		slices.Sort(listed)
		if got := strings.Join(listed, " "); err != nil || got != want {
			t.Errorf("listed are %q (%v), want %q", got, err, want)
		}
	}
	for _, command := range []string{"pause a b", "silence a", "silence a:eth0", "silence b", "silence b:eth0"} {
		o.run(command, "")
	}
	load("a a:eth0 b b:eth0 paused-a paused-b", rowOfA, "")
	load("e e:eth0 paused-e", rowOfA, "", "c,host", "a,host", "b,host", "e,host")
	load("a a:eth0 e e:eth0 paused-a paused-e", rowOfA, "", "b,host", "e,host")
}

func TestADryRunForetellsRevocationsAndRefusals(t *testing.T) {
	o := operator{t}
	defer o.serveRack()()
	o.run("revoke a", "")
	o.run("pause b", "")
	o.writeRack(rowOfA, "")
	o.run("topology load --dry-run rack.csv", "Nothing was loaded.")
	o.run("topology load rack.csv", "now use")

	o.writeRack("a,host", "fresh,host")
	o.run("topology load --dry-run rack.csv", `"fresh" would be revoked`)
	if state := o.run("topology show", "") + o.run("revoke", ""); strings.Contains(state, "fresh") {
		t.Errorf("after a dry run:\n%s", state)
	}
	o.run("topology load rack.csv", `"fresh" is revoked`)

	o.writeRack("a,host", "fresh,host", "b,host", "c,host", "c,host", "b,host", "0.4,", "9.4,", "0.6,", "9.6,")
	o.run("topology load --dry-run rack.csv", "error: the load would fail: ")
	o.run("topology load rack.csv", "b, which is paused, may now be")
}

func TestTopologyShowPrintsTheLabelsThatWereLoaded(t *testing.T) {
	o := operator{t}
	defer o.serveRack()()
	o.writeRack("peer_port\n", "peer_port,room\n", "swp1\n", "swp1,east\n")
	o.run("topology load rack.csv", "")
	o.run("topology show", "peer_port,room\na,host,eth0,198.18.0.2,tor,swp1,east\n")
}

func TestTopologyShowSpellsOutControlsInLabels(t *testing.T) {
	o := operator{t}
	defer o.serveRack()()
	o.writeRack("peer_port\n", "peer_port,room\n", "swp1\n", "swp1,\x1b[2Jeast\n")
	o.run("topology load rack.csv", "")
	o.run("topology show", `tor,swp1,\x1b[2Jeast`)
}
