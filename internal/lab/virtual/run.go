package virtual

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"dropsight/internal/lab"
	"dropsight/internal/lab/fabric/dice"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

// Options add to the lab's.
type Options struct {
	lab.Options
	Variant uint64  // gives the same scenario other timing
	Stalls  float64 // how many times a second each agent is held up, for up to 20 ms
	Debug   bool    // the processes log more, and cpu.prof gets a profile of them all
}

// Run plays a scenario and passes the result to exit, which must end the process: the product's goroutines cannot leave their bubble.
// The same scenario and options give the same run.
func Run(s *scenario.Scenario, o Options, exit func(*score.Score, error)) {
	if s.Fabric != "fast" {
		exit(nil, fmt.Errorf("the Linux fabric needs the real lab: %w", errors.ErrUnsupported))
	}
	disks, err := os.MkdirTemp("/dev/shm", "dropsight-")
	if err != nil {
		exit(nil, err)
	}
	if o.Debug {
		if err := startProfile(o.Out); err != nil {
			exit(nil, err)
		}
	}
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	runtime.GC()
	inTest(func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, s.Seed+o.Variant)
		synctest.Test(t, func(t *testing.T) {
			result, err := play(t.Context(), s, o, disks)
			pprof.StopCPUProfile()
			exit(result, errors.Join(err, os.RemoveAll(disks)))
		})
	})
}

func startProfile(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, "cpu.prof"))
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

// inTest gives f the T without which there is no bubble.
func inTest(f func(*testing.T)) {
	os.Args = os.Args[:1] // package testing would parse them
	testing.Main(func(_, _ string) (bool, error) { return true, nil }, []testing.InternalTest{{Name: "virtual", F: f}}, nil, nil)
}

func play(ctx context.Context, s *scenario.Scenario, o Options, disks string) (*score.Score, error) {
	time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
	go collectGarbage()
	level := slog.LevelInfo
	if o.Debug {
		level = slog.LevelDebug
	}
	w := newWorld(dice.Seed(s.Seed, o.Variant), o.Stalls, level)
	w.inBand = s.InBand()
	result, err := lab.RunOn(ctx, &set{world: w, scenario: s, disks: disks}, s, o.Options)
	logs := filepath.Join(o.Out, "logs")
	err = errors.Join(err, os.MkdirAll(logs, 0o755))
	for name, m := range w.machines {
		err = errors.Join(err, os.WriteFile(filepath.Join(logs, name+".log"), m.log.Text, 0o644))
	}
	return result, err
}

// collectGarbage waits until all else is at rest, since a collection changes the order of the goroutines that it interrupts.
func collectGarbage() {
	for {
		time.Sleep(3*time.Second + time.Nanosecond)
		synctest.Wait()
		runtime.GC()
	}
}
