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

	learnt         float64 // seconds
	mean, variance float64 // of the discards in one
	doubted        api.Instant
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
	blamed, unsure := d.judge(c.Until)
	if unsure {
		d.doubted = c.Until
	}
	if d.open.seconds >= 0.9 {
		d.close()
	}
	return blamed
}

func (d *discards) unsure(now api.Instant) bool {
	return d.doubted != 0 && now.Sub(d.doubted) < doubtFor
}

func (d *discards) judge(now api.Instant) (blamed, unsure bool) {
	all := d.open
	for _, s := range slices.Backward(d.episode) {
		all = sample{all.seconds + s.seconds, all.discards + s.discards, all.short + s.short, s.firstShort}
	}
	const enough = 0.8 // of the short trains: a counter may lag
	excess, noise := d.excess(all)
	burst, burstNoise := d.excess(d.open)
	switch {
	case burst > burstNoise+trickle && burst >= enough*d.open.short:
		return true, false
	case all.discards == 0 || all.short == 0:
		return false, false
	case all.discards < enough*all.short: // something else lost most of them
		return false, excess > noise+trickle
	case excess+noise < enough*all.short:
		return false, false
	}
	// The counter is too uneven to tell. Sparse loss is vouched for: otherwise a fleet with a few stray frames would see no faint fault.
	lasted := now.Sub(all.firstShort).Seconds()
	dense := lasted >= 1 && all.short >= denseLoss*min(lasted, all.seconds)
	blamed = dense && (excess >= all.short/2 || all.discards >= 10*all.short) || excess > noise+trickle && excess >= all.short/2
	return blamed, !blamed
}

// excess returns the discards above the baseline, and how many chance could add or hide.
func (d *discards) excess(s sample) (excess, noise float64) {
	const jitter = 0.05 // seconds between a reading and the moment that it stands for
	seconds := max(s.seconds, 1)
	noise = 3*math.Sqrt(d.variance*seconds*(1+seconds/max(d.learnt, 1))) + jitter*d.mean
	return s.discards - d.mean*s.seconds, noise
}

// close ends a second. One is learnt only if the next is clean too, since a loss can take a while to show.
func (d *discards) close() {
	s := d.open
	d.open = sample{}
	if s.short > 0 {
		d.episode, d.clean = append(slices.Delete(d.episode, 0, max(0, len(d.episode)+1-longestEpisode)), s), nil
		return
	}
	if d.clean != nil {
		d.learnt = min(d.learnt+1, baselineMemory)
		off := d.clean.discards/d.clean.seconds - d.mean
		d.mean += off / d.learnt
		d.variance += (off*off*(1-1/d.learnt) - d.variance) / d.learnt
	}
	d.episode, d.clean = d.episode[:0], &s
}
