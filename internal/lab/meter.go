package lab

import (
	"context"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/lab/score"
)

// meter measures the fabric's traffic and the agents' cost from time zero on.
type meter struct {
	lab     *lab
	began   time.Time
	counts  fabric.Counts
	usage   map[string]sandbox.Usage
	cancel  func()
	stopped chan struct{}

	paths   int
	minutes []fabric.Coverage
	peak    int
}

func (l *lab) startMeter(ctx context.Context) *meter {
	m := &meter{lab: l, began: time.Now(), counts: l.fabric.Counts(), usage: l.usage(), stopped: make(chan struct{})}
	m.paths = l.fabric.Coverage().Paths
	ctx, m.cancel = context.WithCancel(ctx)
	go m.sample(ctx)
	return m
}

func (m *meter) sample(ctx context.Context) {
	defer close(m.stopped)
	last, lastAt := m.counts, m.began
	for second := 1; clock.Sleep(ctx, time.Until(m.began.Add(time.Duration(second)*time.Second))); second++ {
		if second%60 == 0 {
			m.minutes = append(m.minutes, m.lab.fabric.Coverage())
		}
		counts, now := m.lab.fabric.Counts(), time.Now()
		for name, n := range counts.Replies {
			m.peak = max(m.peak, int(float64(n-last.Replies[name])/max(now.Sub(lastAt).Seconds(), 1)))
		}
		last, lastAt = counts, now
	}
}

// stop ends the run's watch, and writes the measurements into it.
func (m *meter) stop(run *score.Run) {
	m.cancel()
	<-m.stopped
	run.End, run.Counts = time.Now(), m.lab.fabric.Counts()
	run.Paths, run.Minutes, run.PeakICMP = m.paths, m.minutes, m.peak
	c := &run.Counts
	c.Probes, c.Bytes, c.Sends = c.Probes-m.counts.Probes, c.Bytes-m.counts.Bytes, c.Sends-m.counts.Sends
	for link, n := range m.counts.PerLink {
		c.PerLink[link] -= n
	}
	for name, now := range m.lab.usage() {
		// An agent that was restarted counts from its last start.
		cpu, since := now.CPU, now.Started
		if before, ok := m.usage[name]; ok && before.Started.Equal(now.Started) {
			cpu, since = now.CPU-before.CPU, m.began
		}
		run.Usage = append(run.Usage, score.Usage{CPUPercent: 100 * cpu.Seconds() / run.End.Sub(since).Seconds(), RSSMB: float64(now.RSS) / 1e6})
	}
}

func (l *lab) usage() map[string]sandbox.Usage {
	all := map[string]sandbox.Usage{}
	for name, a := range l.agents {
		if u, ok := a.Usage(); ok {
			all[name] = u
		}
	}
	return all
}
