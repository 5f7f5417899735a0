package hosthealth

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

func TestOnlyARackThatIsDarkWithItsSwitchPages(t *testing.T) {
	const start = api.Instant(1e9)
	for name, meanwhile := range map[string]func(*Hosts, api.Instant){
		"dark":                 func(*Hosts, api.Instant) {},
		"the switch answers":   func(hs *Hosts, now api.Instant) { hs.Traced("b", true, now.Add(-15*time.Second)) },
		"a rack-mate reports":  func(hs *Hosts, now api.Instant) { hs.Heartbeat("b", &api.Heartbeat{Run: 1}, now) },
		"peers get its probes": func(hs *Hosts, now api.Instant) { hs.Probing("b", now) },
	} {
		mates := func(string) []string { return []string{"a", "b"} }
		hs, saved, pages := &Hosts{Mates: mates}, map[string]api.Finding{}, 0
		hs.Heartbeat("a", &api.Heartbeat{Run: 1}, start)
		hs.Heartbeat("b", &api.Heartbeat{Run: 1}, start)
		for second := range time.Duration(70) {
			now := start.Add(second * time.Second)
			if second == 30 { // another leader takes over
				hs = &Hosts{Mates: mates}
				hs.Restore(new(saved["b"]))
				hs.Restore(new(saved["a"]))
			}
			hs.Heartbeat("elsewhere", &api.Heartbeat{Run: 1}, now)
			hs.Traced("a", false, now)
			hs.Traced("b", false, now)
			meanwhile(hs, now)
			for _, f := range hs.Due(&publish.Publisher{Now: now}) {
				if saved[f.Host] = f; f.Severity == api.Critical {
					pages++
				}
			}
		}
		if pages > 1 || (pages == 1) != (name == "dark") {
			t.Errorf("%s: %d pages", name, pages)
		}
	}
}

// A critical finding that changed its kind would be a new alert.
func TestRacksThatGetPowerBackOneByOnePageNoMore(t *testing.T) {
	const start = api.Instant(1e9)
	hs, paged := &Hosts{Mates: func(host string) []string { return []string{host} }}, map[string]bool{}
	back := map[string]time.Duration{"a": 60, "b": 120, "c": 1000}
	for second := range time.Duration(500) {
		now := start.Add(second * time.Second)
		hs.Heartbeat("elsewhere", &api.Heartbeat{Run: 1}, now)
		for _, host := range []string{"a", "b", "c"} {
			switch {
			case second == 0:
				hs.Heartbeat(host, &api.Heartbeat{Run: 1}, now)
			case second >= back[host]:
				hs.Heartbeat(host, &api.Heartbeat{Run: 2}, now)
			default:
				hs.Traced(host, false, now)
			}
		}
		for _, f := range hs.Due(&publish.Publisher{Now: now}) {
			if f.Severity == api.Critical {
				paged[f.Host+" "+string(f.Kind)] = true
			}
		}
		if second == 200 && len(paged) != 1 {
			t.Errorf("while power returns, the pages are %v", paged)
		}
	}
	if len(paged) != 2 || !paged["c unknown"] {
		t.Errorf("one rack stays dark, and the pages are %v", paged)
	}
}
