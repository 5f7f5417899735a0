package hosthealth

import (
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

func TestARestartDuringAnOutageIsOneFinding(t *testing.T) {
	const at = api.Instant(1e9)
	back := at.Add(75 * time.Second)
	report := func(hs *Hosts) {
		hs.Report(&api.SavedReport{Seq: 1, Saved: back, Report: api.Report{ID: api.ReportID{Run: 2}, Agent: "a", At: at, Host: []api.HostEvent{{Cause: api.Restarted, At: at}}}})
	}
	meet := func(hs *Hosts) { hs.Meet("a", 2, true, back) }
	for _, order := range [][]func(*Hosts){{meet, report}, {report, meet}} {
		var hs Hosts
		for _, step := range order {
			step(&hs)
		}
		if got := hs.Due(&publish.Publisher{Now: back}); len(got) != 1 || got[0].From != at || got[0].Why != "The agent was restarted." {
			t.Errorf("%+v", got)
		}
	}
}

func TestTheNextLeaderKnowsThatARestartedHostHasStopped(t *testing.T) {
	var first, next Hosts
	now := api.Instant(1e9)
	first.Meet("a", 2, true, now)
	first.Heartbeat("a", &api.Heartbeat{Run: 2, Goodbye: true}, now.Add(8*time.Second))
	saved := first.Due(&publish.Publisher{Now: now.Add(8 * time.Second)})
	if len(saved) != 1 || !strings.HasSuffix(saved[0].Why, "has since been stopped.") {
		t.Fatalf("%+v", saved)
	}
	next.Restore(&saved[0])
	next.Expect("a")
	for end := now.Add(2 * time.Minute); now < end; now = now.Add(time.Second) {
		next.Heartbeat("b", &api.Heartbeat{Run: 1}, now)
		for _, f := range next.Due(&publish.Publisher{Now: now}) {
			if f.ID != saved[0].ID || f.State != api.Open || strings.Contains(f.Why, "heard") {
				t.Fatalf("%+v", f)
			}
		}
	}
}
