package bgp

import (
	"flag"
	"os"
	"strings"
	"testing"
	"time"
)

var commands = flag.Bool("commands", false, "give each operator's command just after a floor fault, which takes 5 minutes")

// Each command comes just as a floor fault ends, while two agents of another rack are cut off from the collectors.
func TestNoCommandHidesAFaultOrBlamesALink(t *testing.T) {
	if !*commands && *sandboxed == "" {
		t.Skip("needs -commands")
	}
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, twoTier))
		f.run("", "cp %s %s", f.path("topology.csv"), f.path("whole.csv"))
		f.importTopology("--exclude srv133")
		last := strings.Split(os.Getenv("DROPSIGHT_COLLECTORS"), ",")[2]
		for _, c := range []struct{ from, to, command, undo string }{
			{"leaf11", "agg11", "pause", "resume"},
			{"agg12", "leaf12", "pause leaf12", "resume"},
			{"leaf13", "agg13", "rotate-key --force", ""},
			{"agg11", "leaf11", "rotate-key", ""},
			{"leaf12", "agg12", "topology load " + f.path("topology.csv"), "topology load " + f.path("whole.csv")},
			{"agg13", "leaf13", "verify leaf11:" + f.port("leaf11", "agg13"), ""},
			{"leaf11", "agg12", "silence agg13 --for 1s", ""},
			{"agg11", "leaf12", "backup " + f.path("backup"), ""},
			{"leaf13", "agg11", "revoke srv133", ""},
			{"leaf12", "agg13", "members remove " + last, ""},
		} {
			f.step(strings.Fields(c.command)[0]+" after "+c.from+"-"+c.to, func() {
				for _, host := range []string{"srv141", "srv142"} {
					// They return by themselves, since some commands wait for them.
					defer time.AfterFunc(promised, f.filter(host, "inet", "output", "tcp dport 7001-7003 drop")).Stop()
				}
				w := f.watch()
				repair := f.drop(c.from, c.to, floor)
				time.Sleep(2 * time.Second)
				repair()
				given := make(chan struct{})
				go func() {
					defer close(given)
					f.dropsight(0, "%s", c.command)
				}()
				w.await(promised, "a page", names(f.link(c.from, c.to)), f.pager.paged)
				<-given
				time.Sleep(time.Until(w.began.Add(promised)))
				if c.undo != "" {
					f.dropsight(0, "%s", c.undo)
				}
				w.judge(lists(f.link(c.from, c.to)), 1)
			})
		}
	})
}
