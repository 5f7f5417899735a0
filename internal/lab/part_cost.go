package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"text/tabwriter"
	"time"

	"golang.org/x/sys/unix"
)

const partsFile = "parts.json"

// partCost says how full one part's machine was, from time zero on.
type partCost struct {
	Agents     int     `json:"agents"`
	Collectors int     `json:"collectors"`
	Cores      int     `json:"cores"`
	BusyCores  float64 `json:"busy_cores"` // whatever ran on them
	LabCores   float64 `json:"lab_cores"`  // its forwarders and tunnels
	SentMbit   float64 `json:"sent_mbit_per_second"`
	// How long packets from other parts took: half of them, and all but a thousandth.
	TunnelMS     int64   `json:"tunnel_ms_p50"`
	TunnelTailMS int64   `json:"tunnel_ms_p999"`
	ClockOffMS   float64 `json:"clock_off_ms"`   // how far its wall clock is ahead of the lab's time
	DoubtMS      float64 `json:"clock_doubt_ms"` // the most by which it may have misread that time
}

// startCost returns a function that gives the cost since now.
func (p *part) startCost() func() partCost {
	sent := func() uint64 { return p.mesh.Fabric.Sent() + p.mesh.Management.Sent() }
	began, idle, own, bytes := time.Now(), idleSeconds(), ownSeconds(), sent()
	return func() partCost {
		seconds := time.Since(began).Seconds()
		return partCost{
			Agents: len(p.agents), Collectors: len(p.collectors.Local()), Cores: runtime.NumCPU(),
			BusyCores:    float64(runtime.NumCPU()) - (idleSeconds()-idle)/seconds,
			LabCores:     (ownSeconds() - own) / seconds,
			SentMbit:     float64(sent()-bytes) * 8 / 1e6 / seconds,
			TunnelMS:     p.mesh.Fabric.Delay(0.5).Milliseconds(),
			TunnelTailMS: p.mesh.Fabric.Delay(0.999).Milliseconds(),
			ClockOffMS:   -p.mesh.Clock.Behind().Seconds() * 1000,
			DoubtMS:      p.mesh.Clock.Doubt().Seconds() * 1000,
		}
	}
}

// idleSeconds adds up the idle time of the cores that the lab may use.
func idleSeconds() (seconds float64) {
	const ticksPerSecond = 100
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed) // it cannot fail for this process
	stat, _ := os.ReadFile("/proc/stat")             // without it, all cores count as busy
	for line := range bytes.Lines(stat) {
		var core, other, idle, waiting int
		_, err := fmt.Sscanf(string(line), "cpu%d %d %d %d %d %d", &core, &other, &other, &other, &idle, &waiting)
		if err == nil && !bytes.HasPrefix(line, []byte("cpu ")) && allowed.IsSet(core) {
			seconds += float64(idle+waiting) / ticksPerSecond
		}
	}
	return seconds
}

func ownSeconds() float64 {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // it cannot fail for this clock
	return time.Duration(used.Nano()).Seconds()
}

// reportCosts prints and saves each part's cost.
func (p *part) reportCosts(accounts []account) error {
	var costs []partCost
	w := tabwriter.NewWriter(p.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nPART\tAGENTS\tCOLLECTORS\tBUSY CORES\tTHE LAB'S\tMBIT/S SENT\tTUNNELS\tCLOCK OFF BY")
	for part, a := range accounts {
		c := a.Cost
		costs = append(costs, c)
		fmt.Fprintf(w, "%d\t%d\t%d\t%.1f of %d\t%.2f\t%.0f\t%d to %d ms\t%.1f ± %.1f ms\n",
			part, c.Agents, c.Collectors, c.BusyCores, c.Cores, c.LabCores,
			c.SentMbit, c.TunnelMS, c.TunnelTailMS, c.ClockOffMS, c.DoubtMS)
	}
	return errors.Join(w.Flush(), p.write(partsFile, costs))
}
