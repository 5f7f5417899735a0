package bgp

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

var rounds = flag.Int("confusion", 0, "measure over this many `rounds` how often congestion and a silent fault are taken for each other")

func TestConfusionAt3200us(t *testing.T) { measureConfusion(t, "500mbit", "200kb") }
func TestConfusionAt400us(t *testing.T)  { measureConfusion(t, "2gbit", "100kb") }
func TestConfusionAt100us(t *testing.T)  { measureConfusion(t, "4gbit", "50kb") }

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
				w, causes, guilty := f.watch(), map[api.Link]string{}, test(nothing)
				var stops []func()
				for i, leaf := range leaves {
					agg := fmt.Sprintf("agg%c%d", leaf[len("leaf")], 1+(round+i)%f.aggs)
					cause := []string{"a queue", "bursts", "a queue", "even loss", "a queue and even loss", "bursts on a slower link"}[(i+round)%6]
					causes[f.link(leaf, agg)], guilty = cause, either(guilty, lists(f.link(leaf, agg)))
					if strings.Contains(cause, "queue") {
						f.queue(leaf, agg, rate, depth)
						f.steer(leaf, agg)
						senders, receiver := f.devices("srv"+leaf[len("leaf"):]), "srv"+leaves[i^1][len("leaf"):]+"1"
						stops = append(stops, f.transfer(receiver, "-n 20M -P 2", time.Second/2, senders[:2]...))
					}
					switch cause {
					case "even loss", "a queue and even loss":
						stops = append(stops, f.drop(leaf, agg, floor))
					case "bursts": // of one offloaded packet, which holds up to 64 probes
						stops = append(stops, f.filter(agg, "netdev", "ingress device "+f.port(agg, leaf), "ip protocol udp numgen random mod 500 < 1 counter drop"))
					case "bursts on a slower link": // packets that cross one by one take a millisecond longer
						stops = append(stops, f.drop(leaf, agg, "numgen inc mod 20000 < 20"))
					}
				}
				time.Sleep(12 * time.Second)
				for _, stop := range stops {
					stop()
				}
				w.judge(guilty, len(leaves))
				for link, cause := range causes {
					outcomes[cause+": "+w.called(link)]++
				}
			})
		}
		f.Logf("%s at %s: %v", depth, rate, outcomes)
	})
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
