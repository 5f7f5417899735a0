package bgp

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Switches answer from their loopbacks, and DNS names one spine.
func TestThreeTiersWithoutAFile(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := newFabric(s, twoUplinks)
		f.write("/run/hosts", f.loopback("spine21")+" spine21\n")
		f.run("", "mount --bind /run/hosts /etc/hosts")
		fleet := deployWithoutAFile(f)
		fleet.within(time.Minute, "DNS and LLDP name their switches", func() bool {
			f.run("leaf11", "lldpcli -u /run/lldpd/leaf11 update")
			file := fleet.observed()
			_, named := file.Named("spine21")
			_, cabled := file.Find(f.link("srv112", "leaf11"))
			return named && cabled
		})

		w := fleet.watch()
		repair := f.drop("agg21", "spine12", "numgen random mod 100 < 1")
		first := w.await(promised, "a page", fleet.between("agg21", "spine12"), fleet.pager.paged)
		fleet.dropsight(0, "topology load %s", f.path("topology.csv"))
		same := func(now api.Finding) bool { return now.ID == first.ID }
		w.await(2*promised, "its ports", names(f.link("agg21", "spine12")), same)
		repair()
		w.judge(fleet.between("agg21", "spine12"), 1)
	})
}

// Switches answer from their ports' addresses, and a standing fault takes their answers from the start.
func TestTwoTiersWithoutAFile(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := newFabric(s, twoTier)
		f.numberPorts()
		f.drop("leaf12", "agg11", "numgen random mod 100 < 1")
		fleet := deployWithoutAFile(f)
		w := &watch{fleet: fleet.fleet, began: time.Now()}
		w.await(2*promised, "a page", fleet.between("leaf12", "agg11"), fleet.pager.paged)
		w.judge(fleet.among("leaf12", "agg11"), 1)
	})
}

// TestFloorFaultsWithoutAFile plays 20 beside three standing faults, and the same with a file to compare.
// Each fabric takes three minutes, so it runs only if DROPSIGHT_FLOOR_SEED says how to draw the links.
func TestFloorFaultsWithoutAFile(t *testing.T) {
	seed, err := strconv.ParseUint(os.Getenv("DROPSIGHT_FLOOR_SEED"), 10, 64)
	if err != nil {
		t.Skip("needs DROPSIGHT_FLOOR_SEED")
	}
	for name, l := range map[string]layout{"two-tiers": twoTier, "three-tiers": twoUplinks} {
		for _, kind := range []string{"loopback", "ingress", "loopback-file", "ingress-file"} {
			t.Run(name+"-"+kind, func(t *testing.T) {
				sandbox(t, func(s *shell) {
					f, start := newFabric(s, l), deployWithoutAFile
					if strings.HasPrefix(kind, "ingress") {
						f.numberPorts()
					}
					if strings.HasSuffix(kind, "file") {
						start = func(f *fabric) found { return found{deploy(f), &topology.Topology{}} }
					}
					playFloorFaults(f, start, rand.New(rand.NewPCG(seed, 0)))
				})
			})
		}
	}
}

func playFloorFaults(f *fabric, start func(*fabric) found, random *rand.Rand) {
	var trunks [][2]string
	for _, d := range f.devices("") {
		for _, p := range f.ports[d] {
			if f.asn[d] != 0 && f.asn[p.peer] != 0 {
				trunks = append(trunks, [2]string{d, p.peer})
			}
		}
	}
	random.Shuffle(len(trunks), func(i, j int) { trunks[i], trunks[j] = trunks[j], trunks[i] })
	standing, others := trunks[:3], trunks[3:23]
	for i, perMillion := range []int{300, 1000, 3000} {
		f.drop(standing[i][0], standing[i][1], fmt.Sprint("numgen random mod 1000000 < ", perMillion))
	}
	fleet := start(f)
	all, guilty := &watch{fleet: fleet.fleet, began: time.Now()}, test(nothing)
	for _, l := range standing {
		guilty = either(guilty, fleet.among(l[0], l[1]))
		all.await(2*promised, "a page for "+l[0]+" to "+l[1], fleet.between(l[0], l[1]), fleet.pager.paged)
	}
	for _, l := range others {
		guilty = either(guilty, fleet.among(l[0], l[1]))
		w := fleet.watch()
		repair := f.drop(l[0], l[1], floor)
		time.Sleep(2 * time.Second)
		repair()
		w.await(promised, "a page for "+l[0]+" to "+l[1], fleet.between(l[0], l[1]), fleet.pager.paged)
	}
	all.judge(guilty, len(standing)+len(others))
}

// numberPorts gives the ports between switches addresses, from which they answer the traces that come in by them.
func (f *fabric) numberPorts() {
	cables := 0
	for _, d := range f.devices("") {
		for _, p := range f.ports[d] {
			if f.asn[d] != 0 && f.asn[p.peer] != 0 && d < p.peer {
				const number = "ip addr add 198.19.1.%d/31 dev %s; sysctl -qw net.ipv4.icmp_errors_use_inbound_ifaddr=1"
				f.run(d, number, 2*cables, p.name)
				f.run(p.peer, number, 2*cables+1, p.peerPort)
				cables++
			}
		}
	}
}

// found is a fleet whose collectors were given no topology file.
type found struct {
	*fleet
	truth *topology.Topology
}

// deployWithoutAFile starts one, which must find every cable and no other within a minute.
func deployWithoutAFile(f *fabric) found {
	f.importTopology("")
	truth, err := topology.Load(f.path("topology.csv"))
	f.must(err)
	fleet := found{install(f, "--topology= --probe-net 198.18.0.0/16"), truth}
	began := time.Now()
	fleet.startAgents(f.devices("srv"))
	want := fleet.cables(truth)
	whole := func() bool { return slices.Equal(fleet.cables(fleet.observed()), want) }
	f.within(time.Minute, "the cabling is found", whole)
	f.Logf("the cabling was found after %.1f s", time.Since(began).Seconds())
	return fleet
}

// observed returns an empty topology while there is none.
func (f found) observed() *topology.Topology {
	out, status := f.try("", "%s topology show --observed", *binary)
	if status != 0 {
		return &topology.Topology{}
	}
	t, err := topology.Parse([]byte(out))
	f.must(err)
	return t
}

func (f found) cables(t *topology.Topology) (cables []string) {
	for _, l := range t.Links {
		cables = append(cables, f.trueName(t.Devices[l.From].Name)+" "+f.trueName(t.Devices[l.To].Name))
	}
	slices.Sort(cables)
	return cables
}

// trueName is for a device that may go by an address.
func (f found) trueName(name string) string {
	addr, _ := netip.ParseAddr(name)
	if d, ok := f.truth.Owner(addr); ok {
		return f.truth.Devices[d].Name
	}
	return strings.ToLower(name)
}

func (f found) joins(l api.Link, a, b string) bool {
	return f.trueName(l.FromDevice) == a && f.trueName(l.ToDevice) == b
}

// between accepts a finding that names the link from a to b by its devices.
func (f found) between(a, b string) test {
	return func(finding api.Finding) bool { return finding.Link != nil && f.joins(*finding.Link, a, b) }
}

// among also accepts a shortlist.
func (f found) among(a, b string) test {
	return func(finding api.Finding) bool {
		return finding.Device == "" && slices.ContainsFunc(finding.Links(), func(l api.Link) bool { return f.joins(l, a, b) })
	}
}
