// Command livedin plays a lived-in fleet against a group of collectors on this machine, and prints their cost and their score.
// It exits as `dropsight lab load --lived-in` does. Arguments after the flags go to that command.
//
//	go run ./bench/livedin -duration 30m -failovers 2
//	go run ./bench/livedin -duration 5m -failovers 0 -- --background 1e-4
//	go run ./bench/livedin -realistic -duration 5m -failovers 0 -starve 100s
//	go run ./bench/livedin -hosts 300 -duration 10m -- --standing 120 --standing-loss 3e-3
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/lab/sim"
)

var (
	collector = flag.String("collector", "bin/dropsight", "the collectors' binary")
	player    = flag.String("player", "bin/dropsight", "the binary that plays the agents")
	hosts     = flag.Int("hosts", 4000, "the size of the fleet")
	nodes     = flag.Int("nodes", 3, "how many collectors")
	perFront  = flag.Int("per-front", 6000, "a larger fleet than this gets a front for each so many hosts")
	duration  = flag.Duration("duration", 2*time.Minute, "how long to play")
	failovers = flag.Int("failovers", 1, "how often to kill the leader, evenly over the time after the cold start")
	seed      = flag.Uint64("seed", rand.Uint64N(1e6), "draws the fleet's faults; by default a fresh one")
	keep      = flag.String("out", "", "a folder in which to keep the logs and the profiles")
	profileAt = flag.Duration("profile", 0, "with -out, when to take 10 s of each collector's profile; the player's covers the whole run")
	maxGB     = flag.Float64("max-gb", 24, "give up once a collector holds this much memory")
	overtime  = flag.Duration("overtime", 5*time.Minute, "give up this long after the duration")

	realistic = flag.Bool("realistic", false, "add a slow start, jitter, and a third of the faults at spines")
	startOver = flag.Duration("start-over", sim.UsualStart, "with -realistic, the time over which agents start")
	starveAt  = flag.Duration("starve", 0, "when to leave the leader short of CPU; by default never")
	starveFor = flag.Duration("starve-for", time.Minute, "for how long")
	starveTo  = flag.Float64("starve-to", 1.0/3, "the share of one core that it then has")
)

const (
	sampleEvery = 5 * time.Second
	downtime    = 10 * time.Second // of a leader that is killed
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "livedin:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if !(*starveTo > 0) {
		return errors.New("-starve-to must be above 0")
	}
	if !*realistic {
		*startOver = 0
	}
	dir, err := os.MkdirTemp("", "livedin")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	g, err := startGroup(ctx, dir)
	defer g.stop()
	if err != nil {
		return err
	}

	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var score strings.Builder
	args := []string{
		"lab", "load", "--lived-in", "--collectors", g.peers, "--seed", fmt.Sprint(*seed),
		"--credentials", filepath.Join(dir, "agent.pem"), "--viewer", filepath.Join(dir, "viewer.pem"),
		"--agents", fmt.Sprint(*hosts), "--duration", duration.String(),
	}
	if *realistic {
		args = append(args, "--realistic", "--start-over", startOver.String())
	}
	if len(g.fronts) > 0 {
		args = append(args, "--fronts", strings.Join(g.frontAddresses, ","))
	}
	if *keep != "" && *profileAt != 0 {
		args = append(args, "--pprof", filepath.Join(*keep, "player"))
	}
	load := exec.CommandContext(ctx, *player, append(args, flag.Args()...)...)
	load.Stdout = &score
	progress, err := load.StderrPipe()
	if err != nil {
		return err
	}
	if err := load.Start(); err != nil {
		return err
	}
	summary := make(chan string, 1)
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if fmt.Println(lines.Text()); strings.HasPrefix(lines.Text(), "Measuring") {
			defer time.AfterFunc(*duration+*overtime, func() { giveUp(errors.New("the run did not end")) }).Stop()
			g.measuring.Go(func() { summary <- g.measure(ctx, load.Process.Pid, giveUp) })
			g.measuring.Go(func() { g.failOver(ctx) })
			g.measuring.Go(func() { g.profile(ctx) })
			g.measuring.Go(func() { g.starve(ctx) })
		}
	}
	err = errors.Join(load.Wait(), context.Cause(ctx))
	giveUp(nil)
	g.measuring.Wait()
	close(summary)
	fmt.Printf("%sseed          %d\n%s", &score, *seed, <-summary)
	return err
}

// failOver kills each leader in its turn, and starts it again.
func (g *group) failOver(ctx context.Context) {
	coldStart := *startOver + sim.ColdStart
	began, apart := time.Now(), (*duration-coldStart-sim.Deadline)/time.Duration(*failovers+1)
	for i := 1; i <= *failovers && clock.Sleep(ctx, coldStart+time.Duration(i)*apart-time.Since(began)); i++ {
		n := g.leader(ctx)
		if n == nil {
			return
		}
		n.kill()
		fmt.Printf("Killed the leader at %.0f s.\n", time.Since(began).Seconds())
		if !clock.Sleep(ctx, downtime) {
			return
		}
		if err := n.start(); err != nil {
			fmt.Println("It did not start again:", err)
		}
	}
}
