package hosthealth

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// presentFor is the time that the rate of an open finding is taken over.
const presentFor = 30 * time.Second

// doubtfulLoss measures an episode of api.DoubtfulLoss. Agents probe at changing rates,
// so losses are added up as the seconds of probing that they amount to.
type doubtfulLoss struct {
	probes  int
	seconds float64
	recent  []api.HostEvent // those that ended within presentFor of the latest
}

func (d *doubtfulLoss) add(ev api.HostEvent) {
	d.probes, d.seconds = d.probes+ev.Lost, d.seconds+lostSeconds(ev)
	for len(d.recent) > 0 && ev.Until.Sub(d.recent[0].Until) > presentFor {
		d.recent = d.recent[1:]
	}
	d.recent = append(d.recent, ev)
}

func lostSeconds(ev api.HostEvent) float64 {
	if ev.PerSecond <= 0 {
		return 0
	}
	return float64(ev.Lost) / ev.PerSecond
}

// rate returns the share of probes that an open episode loses now, or that a closed one lost in all its time.
func (d *doubtfulLoss) rate(all interval.Interval, state api.State) float64 {
	if state != api.Open || len(d.recent) == 0 {
		return share(d.seconds, all)
	}
	seconds, during := 0.0, interval.Of(d.recent[0].At, d.recent[0].Until)
	for _, ev := range d.recent {
		seconds, during = seconds+lostSeconds(ev), during.Join(interval.Of(ev.At, ev.Until))
	}
	return share(seconds, during)
}

func share(seconds float64, of interval.Interval) float64 { return min(seconds/measured(of), 1) }

// measured is the seconds that a rate is taken over. A few losses in one moment do not make that 100%.
func measured(v interval.Interval) float64 { return max(v.Length(), time.Second).Seconds() }

// restoredLoss carries on from a former leader's finding.
func restoredLoss(f *api.Finding) doubtfulLoss {
	return doubtfulLoss{probes: f.Harmed, seconds: f.LossRate * measured(interval.Of(f.From, f.Until))}
}
