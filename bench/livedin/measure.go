package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"dropsight/internal/clock"
)

// reading is one process's state at a moment. It is zero for one that is down.
type reading struct {
	at         time.Time
	cpuSeconds float64
	atFronts   float64 // the part of the player's cpuSeconds that its fronts took
	gb         float64 // resident, without the pages of files, which the kernel can take back
	metrics    map[string]float64
}

func read(pid int) reading {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	pages, failure := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil || failure != nil {
		return reading{}
	}
	field := func(text []byte, number int) float64 { // as in proc_pid_stat(5) and proc_pid_statm(5)
		value, _ := strconv.ParseFloat(strings.Fields(string(text))[number-1], 64)
		return value
	}
	return reading{
		at: time.Now(), cpuSeconds: (field(stat, 14) + field(stat, 15)) / 100,
		gb: (field(pages, 2) - field(pages, 3)) * float64(os.Getpagesize()) / 1e9,
	}
}

func (r reading) coresSince(before reading) float64 {
	if before.at.IsZero() || r.at.IsZero() {
		return 0
	}
	return max(r.cpuSeconds-before.cpuSeconds, 0) / r.at.Sub(before.at).Seconds()
}

// rateSince is how fast a counter has grown.
func (r reading) rateSince(before reading, name string) float64 {
	if before.metrics == nil || r.metrics == nil {
		return 0
	}
	return max(r.metrics[name]-before.metrics[name], 0) / r.at.Sub(before.at).Seconds()
}

// readAll returns the nodes' readings, and then the player's together with its fronts'.
func (g *group) readAll(ctx context.Context, player int) []reading {
	readings := make([]reading, len(g.nodes))
	var all sync.WaitGroup
	for i, n := range g.nodes {
		all.Go(func() {
			metrics := n.metrics(ctx)
			readings[i] = read(n.pid())
			readings[i].metrics = metrics
		})
	}
	all.Wait()
	played := read(player)
	for _, n := range g.fronts {
		front := read(n.pid())
		played.cpuSeconds, played.gb = played.cpuSeconds+front.cpuSeconds, played.gb+front.gb
		played.atFronts += front.cpuSeconds
	}
	return append(readings, played)
}

// series is the samples of one figure.
type series struct{ sum, n, most, last float64 }

func (s *series) add(value float64) { *s = series{s.sum + value, s.n + 1, max(s.most, value), value} }
func (s *series) mean() float64     { return s.sum / max(s.n, 1) }

// figures are those of a whole run.
type figures struct {
	leaderCores, leaderGB, lag, open, followerCores, followerGB, playerCores, playerGB, beats, reports series

	frontCores series // a part of playerCores

	leader  int      // in the last sample, or -1 if no node said that it leads
	lagging [][2]int // the seconds from which and to which samples had no leader, or a lag of fairLag
}

func (f *figures) add(before, now []reading) {
	var beats, reports float64
	player := len(now) - 1
	f.leader = -1
	for i, r := range now[:player] {
		beats += r.rateSince(before[i], "heartbeats_total")
		reports += r.rateSince(before[i], "reports_acknowledged_total")
		switch {
		case r.metrics["leader"] == 1:
			f.leaderCores.add(r.coresSince(before[i]))
			f.leader = i
			f.leaderGB.add(r.gb)
			f.lag.add(r.metrics["analysis_lag_seconds"])
			f.open.add(r.metrics["findings_open"])
		case r.metrics != nil:
			f.followerCores.add(r.coresSince(before[i]))
			f.followerGB.add(r.gb)
		}
	}
	f.beats.add(beats)
	f.reports.add(reports)
	f.playerCores.add(now[player].coresSince(before[player]))
	f.frontCores.add((now[player].atFronts - before[player].atFronts) / now[player].at.Sub(before[player].at).Seconds())
	f.playerGB.add(now[player].gb)
}

// fairLag is the lag, in seconds, that the summary counts as being behind.
const fairLag = 5

// noteLag takes the sample that covers the time between two seconds.
func (f *figures) noteLag(from, to int) {
	if f.leader >= 0 && f.lag.last < fairLag {
		return
	}
	if last := len(f.lagging) - 1; last >= 0 && f.lagging[last][1] == from {
		f.lagging[last][1] = to
	} else {
		f.lagging = append(f.lagging, [2]int{from, to})
	}
}

func (f *figures) laggingText() string {
	var spans []string
	for _, span := range f.lagging {
		spans = append(spans, fmt.Sprintf("from %d to %d s", span[0], span[1]))
	}
	return cmp.Or(strings.Join(spans, ", "), "never")
}

// leaderText is the leader's columns.
func (f *figures) leaderText() string {
	if f.leader < 0 {
		return fmt.Sprintf("%-32s", "  none answers")
	}
	return fmt.Sprintf("%6d %6.2f %5.1f %6.1f %5.0f",
		f.leader, f.leaderCores.last, f.leaderGB.last, f.lag.last, f.open.last)
}

// measure prints a line for each sample of the duration, and returns their summary.
func (g *group) measure(ctx context.Context, player int, giveUp func(error)) string {
	var f figures
	fmt.Println("   s leader  cores    GB  lag s  open" +
		"  follower cores  agents cores    GB  heartbeats/s  reports/s")
	before, began := g.readAll(ctx, player), time.Now()
	second := 0
	for time.Since(began)+sampleEvery < *duration && clock.Sleep(ctx, sampleEvery) {
		now := g.readAll(ctx, player)
		f.add(before, now)
		before = now
		since := second
		second = int(time.Since(began).Seconds())
		f.noteLag(since, second)
		fmt.Printf("%4d %s %15.2f %13.2f %5.1f %13.0f %10.0f\n", second, f.leaderText(), f.followerCores.last,
			f.playerCores.last, f.playerGB.last, f.beats.last, f.reports.last)
		if max(f.leaderGB.most, f.followerGB.most) > *maxGB {
			giveUp(fmt.Errorf("a collector holds over %g GB", *maxGB))
		}
	}
	return fmt.Sprintf(`leader        %.2f cores, at most %.2f; at most %.1f GB; lag at most %.0f s, and %.0f s in the end
behind        with a lag of %d s or no leader: %s
a follower    %.2f cores; at most %.1f GB
played agents %.2f cores, %.2f of them in fronts; at most %.1f GB; %.0f heartbeats and %.0f reports taken a second
`, f.leaderCores.mean(), f.leaderCores.most, f.leaderGB.most, f.lag.most, f.lag.last,
		fairLag, f.laggingText(),
		f.followerCores.mean(), f.followerGB.most, f.playerCores.mean(), f.frontCores.mean(), f.playerGB.most,
		f.beats.mean(), f.reports.mean())
}
