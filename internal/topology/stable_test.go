package topology

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

// racks returns a topology with a ToR for each name that is not empty. Host i is on the ToR numbered at[i].
func racks(addressPort string, tors []string, at ...int) *Topology {
	file := "device,role,port,address,peer_device,peer_port\nspine,switch,lo,198.19.1.1,,\n"
	for i, tor := range tors {
		if tor != "" {
			file += fmt.Sprintf("%s,switch,up,,spine,p%d\n%[1]s,switch,%[3]s,198.19.0.%[4]d,,\n", tor, i, addressPort, i+1)
		}
	}
	for i, tor := range at {
		file += fmt.Sprintf("h%d,host,eth0,198.18.%[1]d.2,%s,p%[1]d\n%[2]s,switch,p%[1]d,198.18.%[1]d.3,,\n", i, tors[tor])
	}
	return must.Get(Parse([]byte(file)))
}

func TestAToRIsTheSwitchWithItsOwnAddressWhereverItsHostsGo(t *testing.T) {
	for _, port := range []string{"lo", "Loopback0", "up"} {
		from := racks(port, []string{"t0", "t1"}, 0, 0, 0, 1, 1, 1, 1, 1)
		// One load renames t0, merges the rack of t1 onto it, and moves two of its hosts to a new switch.
		to := racks(port, []string{"x", "", "y"}, 2, 2, 0, 0, 0, 0, 0, 0)
		if renamed := renamedBy(from, to); renamed["t0"] != "x" {
			t.Errorf("with its address on %s: %v", port, renamed)
		}
	}
}

func TestIDsOutlastAnyRenamingAndARestart(t *testing.T) {
	first := racks("lo", []string{"t0", "t1", "t2"}, 0, 0, 1, 1, 2)
	random, inUse := rand.New(rand.NewPCG(1, 2)), first
	for load := range 200 {
		// Names are drawn from a few, so that they are swapped, dropped and used again, across roles too.
		oldnew := []string{"eth0", fmt.Sprint("ens", random.IntN(2)), "up", fmt.Sprint("swp", random.IntN(2))}
		for d, n := range random.Perm(len(first.Devices) + 2)[:len(first.Devices)] {
			oldnew = append(oldnew, first.Devices[d].Name+",", fmt.Sprintf("n%d,", n))
		}
		file := []byte(strings.NewReplacer(oldnew...).Replace(string(first.CSV())))
		var saved SavedIDs
		must.Do(json.Unmarshal(must.Get(json.Marshal(must.Get(Parse(file)).After(inUse).SavedIDs())), &saved))
		inUse = must.Get(Parse(file)).WithIDs(saved)
		got, want := inUse.stable(), first.stable()
		if !slices.Equal(got.devices, want.devices) || !slices.Equal(got.links, want.links) {
			t.Fatalf("load %d changed ids:\n%s", load, file)
		}
	}
}

func TestANewDeviceDoesNotGetTheIDOfOneThatHadItsName(t *testing.T) {
	first := racks("lo", []string{"a", "b"}, 0)
	renamed := racks("lo", []string{"a", "c"}, 0).After(first)
	removed := racks("lo", []string{"a"}, 0).After(renamed)
	reused := racks("lo", []string{"a", "", "b"}, 0).After(removed)
	returned := racks("lo", []string{"a", "c", "b"}, 0).After(reused)
	if id := first.StableNamed("b"); reused.StableNamed("b") == id || returned.StableNamed("c") != id {
		t.Errorf("the first b is now %q", returned.NameOf(id, ""))
	}
}

func TestAFindingWithoutIDsIsRelabelled(t *testing.T) {
	first := racks("lo", []string{"a"}, 0)
	next := racks("lo", []string{"b"}, 0).After(first)
	saved := api.Finding{Link: new(first.API(0)), Suspects: []api.Link{first.API(0).Reverse(), first.API(0)}}
	f := saved
	next.Relabel(&f)
	if *f.Link != next.API(0) || f.Suspects[0] != next.API(0).Reverse() || *saved.Link != first.API(0) {
		t.Errorf("%+v became %+v", saved, f)
	}
}

func TestACableThatReturnsToItsLastPortsGetsItsIDBack(t *testing.T) {
	first := racks("lo", []string{"a", "b"}, 0, 1)
	inUse := first
	load := func(from *Topology, oldnew ...string) {
		file := []byte(strings.NewReplacer(oldnew...).Replace(string(from.CSV())))
		var saved SavedIDs
		must.Do(json.Unmarshal(must.Get(json.Marshal(must.Get(Parse(file)).After(inUse).SavedIDs())), &saved))
		inUse = must.Get(Parse(file)).WithIDs(saved)
	}
	load(first, "eth0", "ens1")
	for range 2 {
		load(racks("lo", []string{"a", "b"}, 0), "eth0", "ens1")
	}
	load(first, "eth0", "ens1")
	if !slices.Equal(inUse.stable().links, first.stable().links) || len(inUse.SavedIDs().Unplugged) > 0 {
		t.Errorf("the links %v are now %v", first.stable().links, inUse.stable().links)
	}
}

const twoSwitches = `device,role,port,address,peer_device,peer_port
tor,switch,lo,198.19.0.1,,
spine,switch,lo,198.19.0.2,,
a,host,eth0,198.18.0.8,tor,p8
b,host,eth0,198.18.0.9,tor,p9
`

func TestALoneCableWhosePortIsRenamedWhileItIsAwayKeepsItsID(t *testing.T) {
	const a, b = "tor,switch,up1,,spine,dn1\n", "tor,switch,up2,,spine,dn2\n"
	const renamed, rest = "tor,switch,et1,,spine,dn1\n", twoSwitches + "c,host,eth0,198.18.0.10,spine,p1\n"
	after := func(loads ...string) uint32 {
		var inUse *Topology
		for _, cables := range loads {
			inUse = must.Get(Parse([]byte(rest + cables))).After(inUse)
		}
		return inUse.IDsChecksum()
	}
	if after(a, "", "", renamed) != after(a) {
		t.Error("it returned as a new cable")
	}
	if after(a+b, a, "", b) != after(b) {
		t.Error("a sibling that returned to its own ports took the id")
	}
	if after(a, "", renamed+b) != after(renamed+b) {
		t.Error("one of two new cables took the id")
	}
}

func TestACableThatReturnsAsItsSiblingLeavesIsNotTakenForIt(t *testing.T) {
	const a, b = "tor,switch,up1,,spine,dn1\n", "tor,switch,up2,,spine,dn2\n"
	cabled := func(cables string) *Topology { return must.Get(Parse([]byte(twoSwitches + cables))) }
	if cabled(a).After(cabled(b).After(cabled(a+b))).IDsChecksum() != cabled(a).IDsChecksum() {
		t.Error("it has its sibling's id")
	}
	if cabled(a).After(cabled(b)).IDsChecksum() != cabled(b).IDsChecksum() {
		t.Error("a lone cable whose ports were renamed has lost its id")
	}
}
