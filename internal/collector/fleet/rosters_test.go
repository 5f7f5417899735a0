package fleet

import (
	"flag"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

var racksToOrder = flag.Int("racks", 40, "the racks of 20 hosts whose orders are compared")

// give returns the reply for an agent that holds some orders, with any changes expanded, and its size.
func give(t *testing.T, o *orders, held *api.HeartbeatReply, takesChanges bool) (reply *api.HeartbeatReply, size int) {
	t.Helper()
	hb := &api.Heartbeat{Version: "new", TakesChanges: takesChanges}
	if held.Roster != nil {
		hb.Roster, hb.Assignment = held.Roster.Version, held.Assignment.Version
	}
	var sent api.HeartbeatReply
	var a Answer
	(&Manager{orderBudget: newOrderBudget()}).giveOrders(&greeting{orders: o, hb: hb, host: o.hosts[0]}, &sent, &a)
	data, err := api.Marshal(&sent)
	must(t, err)
	reply = new(api.HeartbeatReply)
	must(t, api.Unmarshal(data, reply))
	must(t, reply.Expand(held.Roster, held.Assignment))
	if a.RosterCBOR != nil {
		must(t, api.Unmarshal(a.RosterCBOR, &reply.Roster))
	}
	if reply.Roster == nil {
		reply.Roster = held.Roster
	}
	if reply.Assignment == nil {
		reply.Assignment = held.Assignment.Amended(reply.Amendment)
	}
	slices.SortFunc(reply.Assignment.Absent, netip.Addr.Compare)
	return reply, len(data) + len(a.RosterCBOR)
}

func TestChangesGiveTheSameOrdersInAFractionOfTheBytes(t *testing.T) {
	t.Parallel()
	racks := slices.Repeat([]int{20}, *racksToOrder)
	c, err := clos.New(clos.Spec{Hosts: [][][]int{slices.Collect(slices.Chunk(racks, 70))}, ECMP: 16, AggUplinks: 4})
	must(t, err)
	all := parse(t, string(c.CSV()))
	hosts := hostsOf(all)
	joiner := all.Devices[hosts[len(hosts)/2+3]].Name
	lines := regexp.MustCompile(`(?m)^(.*,)?` + joiner + `,.*\n`)
	s := settings{topology: parse(t, lines.ReplaceAllString(string(c.CSV()), "")), Keys: newKeyring()}
	rollOut := func(from int) {
		s.Hosts = map[string]presence{}
		for _, host := range hosts[from:] {
			s.Hosts[all.Devices[host].Name] = missing
		}
	}

	o, held := &orders{}, &api.HeartbeatReply{}
	for _, step := range []struct {
		what   string
		do     func()
		shrink int
	}{
		{"the first orders", func() {}, 4},
		{"a host joins the topology", func() { s.topology = all }, 8},
		{"half of the agents are missing", func() { rollOut(len(hosts) / 2) }, 1},
		{"one of those starts", func() { rollOut(len(hosts)/2 + 1) }, 4},
	} {
		step.do()
		o, err = newOrders(s, o)
		must(t, err)
		for sent := 0; held.Assignment == nil || held.Assignment.Version != o.version(o.hosts[0], true).String(); sent++ {
			whole, wholeSize := give(t, o, held, false)
			changed, size := give(t, o, held, true)
			if sent > 1 || !reflect.DeepEqual(changed.Roster, whole.Roster) || !reflect.DeepEqual(changed.Assignment, whole.Assignment) {
				t.Fatalf("%s: changes gave\n%+v, and the whole is\n%+v", step.what, changed.Assignment, whole.Assignment)
			}
			t.Logf("%s: %d bytes, and %d whole", step.what, size, wholeSize)
			if held = changed; whole.Amendment == nil && size*step.shrink > wholeSize {
				t.Errorf("%s: the change is not %d times shorter", step.what, step.shrink)
			}
		}
	}
}
