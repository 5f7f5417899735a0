package bgp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestPacketSizes(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, threeTier))
		bySize := func(found api.Finding) bool { return found.BySize && len(found.Sizes) > 0 }
		f.step("a small MTU", func() {
			f.segment("agg11")
			f.segment("spine11", "agg11")
			w, p := f.watch(), f.port("agg11", "spine11")
			repair := f.change("agg11", fmt.Sprintf("ip link set %s mtu 1400", p), fmt.Sprintf("ip link set %s mtu 1500", p))
			w.await(20*time.Second, "size is the cause", names(f.link("agg11", "spine11")), bySize)
			repair()
			w.judge(either(lists(f.link("agg11", "spine11")), lists(f.link("spine11", "agg11"))), 2)
		})
		f.step("odd lengths", func() { f.fault("agg22", "leaf21", "@nh,31,1 1", 10*time.Second, names) })
		f.step("a band of lengths", func() {
			if !bySize(f.fault("spine31", "agg33", "ip length 300-1400", 10*time.Second, names)) {
				f.Error("size is not given as the cause")
			}
		})
	})
}

func TestProbeAcrossAnMTUHole(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := newFabric(s, layout{pods: 1, racks: 2, hosts: 1, aggs: 1})
		f.drop("agg11", "leaf12", "ip length gt 1400")
		f.drop("leaf12", "agg11", "ip length gt 1400")
		f.start("listener", "srv121", "%s probe --listen", *binary)
		time.Sleep(time.Second)
		out, _ := f.try("srv111", "timeout 20 %s probe %s", *binary, f.address("srv121"))
		for _, way := range [][2]string{{"srv111", "srv121"}, {"srv121", "srv111"}} {
			if !strings.Contains(out, f.address(way[0])+" -> "+f.address(way[1])) || strings.Contains(out, "lost the other host") {
				f.Errorf("no result from %s to %s:\n%s", way[0], way[1], out)
			}
		}
	})
}
