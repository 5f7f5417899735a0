package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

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
