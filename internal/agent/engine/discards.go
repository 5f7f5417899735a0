package engine

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// discards judges whether the rise of a counter that mixes overflows with harmless frames accounts for the missing probes.
//
// It learns the counter's baseline in seconds when no probe went missing. For the device to have dropped the
// probes, the counter must have risen by as many above that.
type discards struct {
	open    sample
	episode []sample // the latest seconds, as long as each had short trains
	clean   *sample  // the second before, if it had none

	baseline       []float64 // the discards in each of the latest clean seconds
	mean, variance float64

	doubting bool        // about the present episode
	doubted  api.Instant // the end of the latest that was left in doubt
}

// sample is about a second of checks.
type sample struct {
	seconds, discards float64
	short             float64     // trains, each of which lacks at least one probe
	firstShort        api.Instant // or 0
}

const (
	longestEpisode = 30 // seconds
	baselineMemory = 60 // seconds
	trickle        = 3  // discards that any second may have
	// denseLoss, in trains a second, is about half of what the faintest promised fault takes from one host.
	denseLoss = 5
	// doubtFor outlasts the evidence that a finding about the host's link would rest on.
	doubtFor = 30 * time.Second
)

// add takes a check and the trains found short since the one before. It reports whether the device is to blame.
func (d *discards) add(c Check, short uint64) (blamed bool) {
	d.open.seconds += c.Began.Sub(c.From).Seconds()
	d.open.discards += float64(c.Discards)
	if d.open.short += float64(short); short > 0 && d.open.firstShort == 0 {
		d.open.firstShort = c.From
	}
	blamed, d.doubting = d.judge(c.Until)
	if d.open.seconds >= 0.9 {
		d.close(c.Until)
	}
	return blamed
}

func (d *discards) unsure(now api.Instant) bool {
	return d.doubting || d.doubted != 0 && now.Sub(d.doubted) < doubtFor
}

// all adds up the present episode.
func (d *discards) all() sample {
	all := d.open
	for _, s := range slices.Backward(d.episode) {
		all = sample{all.seconds + s.seconds, all.discards + s.discards, all.short + s.short, s.firstShort}
	}
	return all
}

// decidedUntil holds verdicts back at the start of an episode in which the counter rose. Whether it keeps up with the
// loss shows only once it has covered a few seconds of that. A probe or two name no link, and do not wait.
func (d *discards) decidedUntil(c Check) api.Instant {
	const few, trial = 3, 3 * time.Second
	if all := d.all(); all.discards > 0 && all.short > few && c.Began.Sub(all.firstShort) < c.Age+trial {
		return all.firstShort
	}
	return c.Began
}

func (d *discards) judge(now api.Instant) (blamed, unsure bool) {
	all := d.all()
	const enough = 0.8 // of the short trains: a counter may lag
	excess, noise := d.excess(all)
	burst, burstNoise := d.excess(d.open)
	// Overflows come in bursts, whose spread a minute does not show. Only a steady flow, as from timers, is predictable.
	swamped := all.discards >= 10*all.short
	predictable := !swamped || d.variance < d.mean/4 && len(d.baseline) >= 10
	switch {
	case burst > burstNoise+trickle && burst >= enough*d.open.short:
		return true, false
	case all.discards == 0 || all.short == 0:
		return false, false
	case all.discards < enough*all.short: // something else lost most of them
		return false, excess > noise+trickle
	case predictable && excess+noise < enough*all.short:
		return false, false
	}
	// The counter is too uneven to tell. Sparse loss is vouched for: otherwise a fleet with a few stray frames would see no faint fault.
	lasted := now.Sub(all.firstShort).Seconds()
	dense := lasted >= 1 && all.short >= denseLoss*min(lasted, all.seconds)
	blamed = dense && (excess >= all.short/2 || swamped) || excess > noise+trickle && excess >= all.short/2
	return blamed, !blamed
}

// excess returns the discards above the baseline, and how many chance could add or hide.
func (d *discards) excess(s sample) (excess, noise float64) {
	const jitter = 0.05 // seconds between a reading and the moment that it stands for
	seconds := max(s.seconds, 1)
	noise = 3*math.Sqrt(d.variance*seconds*(1+seconds/float64(max(len(d.baseline), 1)))) + jitter*d.mean
	return s.discards - d.mean*s.seconds, noise
}

// close ends a second. One is learnt only if the next is clean too, since a loss can take a while to show.
func (d *discards) close(now api.Instant) {
	s := d.open
	d.open = sample{}
	if s.short > 0 {
		d.episode, d.clean = append(slices.Delete(d.episode, 0, max(0, len(d.episode)+1-longestEpisode)), s), nil
		return
	}
	if d.doubting {
		d.doubted = now
	}
	if d.clean != nil {
		d.learn(d.clean.discards / d.clean.seconds)
	}
	d.episode, d.clean = d.episode[:0], &s
}

// learn starts afresh when two seconds in a row lie outside all before: some source of stray frames has come or gone.
func (d *discards) learn(rate float64) {
	if n := len(d.baseline); n > 1 {
		before, last := d.baseline[:n-1], d.baseline[n-1]
		if min(last, rate) > slices.Max(before)+trickle || max(last, rate) < slices.Min(before)-trickle {
			d.baseline = d.baseline[:0]
		}
	}
	d.baseline = append(slices.Delete(d.baseline, 0, max(0, len(d.baseline)+1-baselineMemory)), rate)
	n := float64(len(d.baseline))
	var sum, squares float64
	for _, x := range d.baseline {
		sum, squares = sum+x, squares+x*x
	}
	d.mean = sum / n
	d.variance = max(squares/n-d.mean*d.mean, d.mean/n) // a few seconds can agree by chance
}
