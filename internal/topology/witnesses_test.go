package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

// numberedRacks returns racks that are always cabled alike. Rack i is named after names[i], and addressed after nets[i].
func numberedRacks(names, nets []int, loopbacks bool) *Topology {
	file := "device,role,port,address,peer_device,peer_port\ns0,switch,lo,198.19.1.1,,\ns1,switch,lo,198.19.1.2,,\n"
	for i, name := range names {
		for n := range 2 {
			file += fmt.Sprintf("leaf%d,switch,up%d,,s%[2]d,dn%d\n", name, n, i)
			file += fmt.Sprintf("h%d%d,host,eth0,198.18.%d.%[2]d,leaf%[1]d,swp%[2]d\n", name, n+1, nets[i])
		}
		if loopbacks {
			file += fmt.Sprintf("leaf%d,switch,lo,198.19.0.%d,,\n", name, nets[i]+1)
		}
	}
	return must.Get(Parse([]byte(file)))
}

func TestRacksKeepTheirIDsWhenTheyTradeNamesOrAddresses(t *testing.T) {
	for _, loopbacks := range []bool{true, false} {
		random, labels := rand.New(rand.NewPCG(3, 4)), [2][]int{{0, 1, 2}, {0, 1, 2}}
		first := numberedRacks(labels[0], labels[1], loopbacks)
		inUse := first
		for range 100 {
			labels[random.IntN(2)] = random.Perm(4)[:3]
			next := numberedRacks(labels[0], labels[1], loopbacks)
			doubts := Doubts(inUse, next)
			inUse = next.After(inUse)
			if inUse.IDsChecksum() != first.IDsChecksum() || len(doubts) > 0 {
				t.Fatalf("with loopbacks %v, the load of %v changed ids, or left the doubts %v", loopbacks, labels, doubts)
			}
		}
	}
}

func edited(t *Topology, oldnew ...string) *Topology {
	return must.Get(Parse([]byte(strings.NewReplacer(oldnew...).Replace(string(t.CSV())))))
}

func TestAHostThatReturnsInPlaceOfALoanerGetsItsIDBack(t *testing.T) {
	first := racks("lo", []string{"t0"}, 0, 0)
	inUse := first
	for _, next := range []*Topology{racks("lo", []string{"t0"}, 0), edited(first, "h1", "loaner")} {
		inUse = next.After(inUse).Dated(inUse, 1, time.Time{})
	}
	if edited(first).After(inUse).IDsChecksum() != first.IDsChecksum() {
		t.Error("it is taken for the loaner")
	}
	if doubts := Doubts(inUse, first); len(doubts) != 1 || doubts[0].Name != "loaner" {
		t.Errorf("the loaner may also have been renamed, but the doubts are %v", doubts)
	}
}

func TestOnlyADisagreementIsADoubt(t *testing.T) {
	first := numberedRacks([]int{0, 1}, []int{0, 1}, true)
	for name, c := range map[string]struct{ oldnew, want []string }{
		"a renaming":          {[]string{"h01", "x"}, nil},
		"a replacement":       {[]string{"h01", "x", "198.18.0.1", "198.18.9.9"}, nil},
		"a move with new IP":  {[]string{"swp1", "swp9", "198.18.0.1", "198.18.9.9"}, nil},
		"a swap with new IPs": {[]string{"h01", "h02", "h02", "h01", "198.18.0.", "198.18.9."}, []string{"h01", "h02"}},
	} {
		var got []string
		for _, d := range Doubts(first, edited(first, c.oldnew...)) {
			got = append(got, d.Name)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s leaves %v in doubt", name, got)
		}
	}
}

func extended(t *Topology, rows string) *Topology {
	return edited(t, "peer_port\n", "peer_port\n"+rows)
}

func TestALeafThatTakesARetiredNameStaysItself(t *testing.T) {
	for name, rows := range map[string][3]string{
		"an anycast gateway": {"leaf0,%[1]sleaf1,%[1]sleaf2,%[1]s", "leaf0,%[1]sleaf1,%[1]s", "leaf0,%[1]sleaf2,%[1]s"},
		"a reused address":   {"leaf2,%s", "leaf1,%s", "leaf2,%s"},
	} {
		load := func(step int, names, nets []int) *Topology {
			return extended(numberedRacks(names, nets, true), fmt.Sprintf(rows[step], "switch,vlan1,198.19.9.1,,\n"))
		}
		first := load(0, []int{0, 1, 2}, []int{0, 1, 2})
		second := load(1, []int{0, 1}, []int{0, 1}).After(first).Dated(first, 1, time.Time{})
		if renamed := Renamed(second, load(2, []int{0, 2}, []int{0, 1}).After(second)); renamed["leaf1"] != "leaf2" {
			t.Errorf("with %s, the renamings are %v", name, renamed)
		}
	}
}

func TestAddressesOfCablesDoNotOutvoteANameAndItsHosts(t *testing.T) {
	first := extended(numberedRacks([]int{0, 1}, []int{0, 1}, false),
		"leaf0,switch,up0,198.19.8.0,,\nleaf0,switch,up1,198.19.8.2,,\nleaf1,switch,up0,198.19.8.4,,\nleaf1,switch,up1,198.19.8.6,,\n")
	repatched := edited(first, "dn0", "dn1", "dn1", "dn0", "19.8.0", "19.8.4", "19.8.4", "19.8.0", "19.8.2", "19.8.6", "19.8.6", "19.8.2")
	if renamed := Renamed(first, repatched.After(first)); len(renamed) > 0 {
		t.Errorf("a trade of spine ports gives the renamings %v", renamed)
	}
	if renamed := Renamed(first, edited(first, "leaf0", "leaf1", "leaf1", "leaf0").After(first)); len(renamed) != 2 {
		t.Errorf("a trade of names gives the renamings %v", renamed)
	}
}

func TestParallelCablesKeepTheirIDsWhenOneEndIsRenumbered(t *testing.T) {
	first := extended(numberedRacks([]int{0, 1}, []int{0, 1}, true), "leaf0,switch,a0,,s0,b0\nleaf0,switch,a1,,s0,b1\n")
	for _, end := range []string{"a", "b"} {
		next := edited(first, end+"0", end+"1", end+"1", end+"2").After(first)
		for l, was := range first.Links {
			is, stays := next.LinkByStable(first.StableLink(LinkID(l)))
			if !stays || next.Links[is].FromPort != was.FromPort && next.Links[is].ToPort != was.ToPort {
				t.Errorf("with the ports %s renumbered, %v has lost its id", end, first.API(LinkID(l)))
			}
		}
	}
}

func TestAHostThatInheritsAnAddressAndThenItsNameStaysItself(t *testing.T) {
	host := func(name, address, port string) string { return name + ",host,eth0," + address + ",tor," + port + "\n" }
	var inUse *Topology
	for _, hosts := range []string{
		host("retired", "198.18.0.1", "p1") + host("heir", "198.18.0.2", "p2"),
		host("heir", "198.18.0.2", "p2"), host("heir", "198.18.0.1", "p2"), host("retired", "198.18.0.1", "p2"),
	} {
		next := must.Get(Parse([]byte(twoSwitches + "tor,switch,up1,,spine,dn1\n" + hosts)))
		if inUse != nil {
			next = next.After(inUse).Dated(inUse, 1, time.Time{})
		}
		inUse = next
	}
	if inUse.StableNamed("retired") != api.FirstID("heir") {
		t.Error("it became the retired host")
	}
}
