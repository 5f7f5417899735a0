package bgp

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

var rounds = flag.Int("confusion", 0, "measure over this many `rounds` how often congestion and a silent fault are taken for each other")

func TestConfusionAt3200us(t *testing.T) { measureConfusion(t, "500mbit", "200kb") }
func TestConfusionAt400us(t *testing.T)  { measureConfusion(t, "1gbit", "50kb") }
func TestConfusionAt100us(t *testing.T)  { measureConfusion(t, "4gbit", "50kb") }

// causes take turns. Each lists what is done to a link.
var causes = []string{
	"TCP in bursts", "whole trains", "steady TCP", "even loss",
	"TCP in bursts, even loss", "scattered bursts", "TCP in bursts", "runs",
	"steady TCP, even loss", "TCP in bursts, runs", "steady TCP", "steady TCP, runs",
}

// measureConfusion harms one uplink of each leaf at once, in several ways, and logs what each was called. Only a false blame fails it.
func measureConfusion(t *testing.T, rate, depth string) {
	if *rounds == 0 {
		t.Skip("needs -confusion")
	}
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, threeTier))
		leaves, outcomes := f.devices("leaf"), map[string]int{}
		for round := range *rounds {
			f.step(fmt.Sprint(round), func() {
				w, truth, guilty := f.watch(), map[api.Link]string{}, test(nothing)
				var stops []func()
				for i, leaf := range leaves {
					agg := fmt.Sprintf("agg%c%d", leaf[len("leaf")], 1+(round+i)%f.aggs)
					cause := causes[(round*len(leaves)+(i+round/2)%len(leaves))%len(causes)]
					truth[f.link(leaf, agg)], guilty = cause, either(guilty, lists(f.link(leaf, agg)))
					for _, part := range strings.Split(cause, ", ") {
						stops = append(stops, f.cause(part, leaf, agg, leaves[i^1], rate, depth))
					}
				}
				time.Sleep(12 * time.Second)
				for _, stop := range stops {
					stop()
				}
				w.judge(guilty, len(leaves))
				for link, cause := range truth {
					f.Logf("%s had %s: %s", link, cause, w.called(link))
					outcomes[cause+": "+w.called(link)]++
				}
			})
			// A link's next cause must not reopen the finding of its last.
			if round%f.aggs == f.aggs-1 && round+1 < *rounds {
				time.Sleep(45 * time.Second)
			}
		}
		for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
			f.Logf("%s at %s: %d × %s", depth, rate, outcomes[outcome], outcome)
		}
	})
}

// cause harms the link from leaf to agg in one way. Transfers go to the rack of another leaf.
func (f *fleet) cause(name, leaf, agg, other, rate, depth string) (stop func()) {
	switch name {
	case "even loss":
		return f.drop(leaf, agg, floor)
	case "whole trains": // each crosses as one offloaded packet
		return f.filter(agg, "netdev", "ingress device "+f.port(agg, leaf), "ip protocol udp numgen random mod 500 < 1 counter drop")
	case "runs": // packets that cross one by one also draw a train out by a millisecond
		return f.drop(leaf, agg, "ip protocol udp numgen inc mod 10007 < 20")
	case "scattered bursts":
		return f.drop(leaf, agg, "ip protocol udp numgen inc mod 10007 < 128 numgen random mod 5 < 1")
	}
	f.queue(leaf, agg, rate, depth)
	f.steer(leaf, agg)
	senders, receiver := f.devices("srv" + leaf[len("leaf"):])[:2], "srv"+other[len("leaf"):]+"1"
	if name == "steady TCP" {
		return f.transfer(receiver, "-t 11 -P 2", time.Second, senders...)
	}
	return f.transfer(receiver, "-n 20M -P 2", time.Second/2, senders...)
}

// called says in a word what dropsight made of a link.
func (w *watch) called(l api.Link) string {
	switch {
	case len(w.findings(lists(l), w.pager.paged)) > 0:
		return "paged"
	case len(w.findings(lists(l), isCongestion)) > 0:
		return "congestion"
	case len(w.findings(lists(l))) > 0:
		return "a warning"
	}
	return "nothing"
}
