package bgp

import (
	"regexp"
	"testing"
	"time"
)

func TestECNCapableProbesAreMarkedWithoutHarmAndLostWithIt(t *testing.T) {
	sandbox(t, func(s *shell) {
		fabric := newFabric(s, twoTier)
		fabric.importTopology("")
		f := install(fabric, "--classes 0,26:ect").rollOut()
		w := f.watch()
		f.segment("agg11", "leaf11")
		f.table("agg11", "ip", `chain c { type filter hook forward priority 0;
			ip dscp 0 ip ecn != not-ect counter; ip ecn ect0 numgen random mod 10 0 ip ecn set ce counter; };`)
		time.Sleep(5 * time.Second)
		counts := regexp.MustCompile(`packets (\d+)`).FindAllStringSubmatch(f.run("agg11", "nft list ruleset"), -1)
		if counts[0][1] != "0" || len(counts[1][1]) < 3 {
			f.Errorf("%s packets of class 0 were ECN-capable, and %s others were marked", counts[0][1], counts[1][1])
		}
		w.judge(nothing, 0)

		w = f.watch()
		f.drop("leaf12", "agg12", "ip dscp 26 ip ecn ect0 numgen random mod 500 0")
		w.await(time.Minute, "a finding", names(f.link("leaf12", "agg12")))
	})
}
