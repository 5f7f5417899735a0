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

// A silent fault that drops runs of 20 packets, 0.05% in all, as a queue would.
const bursty = "numgen inc mod 40000 < 20"

func TestConfusionAt3200us(t *testing.T) { measureConfusion(t, "500mbit", "200kb") }
func TestConfusionAt400us(t *testing.T)  { measureConfusion(t, "2gbit", "100kb") }
func TestConfusionAt100us(t *testing.T)  { measureConfusion(t, "4gbit", "50kb") }

// measureConfusion harms one uplink of each leaf at once, in three ways, and logs what each was called. Only a false blame fails it.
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
					cause := []string{"a queue", "bursty loss", "a queue", "even loss", "a queue and even loss", "bursty loss"}[(i+round/f.aggs)%6]
					causes[f.link(leaf, agg)], guilty = cause, either(guilty, lists(f.link(leaf, agg)))
					if strings.Contains(cause, "queue") {
						f.queue(leaf, agg, rate, depth)
						senders := f.devices("srv"+leaf[len("leaf"):])
						f.steer(leaf, agg)
						stops = append(stops, f.transfer("srv"+leaves[i^1][len("leaf"):]+"1", "-n 20M -P 2", time.Second/2, senders[:2]...))
					}
					if strings.Contains(cause, "loss") {
						stops = append(stops, f.drop(leaf, agg, map[bool]string{true: floor, false: bursty}[strings.Contains(cause, "even")]))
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
