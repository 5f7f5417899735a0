package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
)

// reportMiB keeps retention from removing reports before they are checked.
const reportMiB = "32768"

// group is the collectors.
type group struct {
	peers     string
	nodes     []*node
	measuring sync.WaitGroup

	fronts         []*node
	frontAddresses []string
}

type node struct {
	binary string
	args   []string
	files  string // the start of the names of its log and its profiles
	client *client.Client

	mu      sync.Mutex
	process *exec.Cmd // nil while it is down
}

// startGroup returns once there is a leader. The group must be stopped even after an error.
func startGroup(ctx context.Context, dir string) (*group, error) {
	g, in := &group{}, func(name string) string { return filepath.Join(dir, name) }
	csv, err := exec.CommandContext(ctx, *player, "lab", "load", "--print-topology", "--agents", fmt.Sprint(*hosts)).Output()
	out := cmp.Or(*keep, dir)
	err = errors.Join(err, os.WriteFile(in("fleet.csv"), csv, 0o600), os.MkdirAll(out, 0o700))
	if err = errors.Join(err, exec.CommandContext(ctx, *collector, "init", dir).Run()); err != nil {
		return g, err
	}
	operator, err := creds.LoadAs(in("operator.pem"), creds.Operator)
	if err != nil {
		return g, err
	}
	addresses, port := make([]string, *nodes), 20000+rand.N(8000)
	for i := range addresses {
		addresses[i] = fmt.Sprint("127.0.0.1:", port+i)
	}
	g.peers = strings.Join(addresses, ",")
	for i, address := range addresses {
		name := fmt.Sprint("collector", i)
		n := &node{binary: *collector, files: filepath.Join(out, name), client: client.New([]string{address}, operator), args: []string{
			"collector", "--listen", address, "--peers", g.peers, "--data", in(name),
			"--credentials", in("collector.pem"), "--topology", in("fleet.csv"), "--report-mib", reportMiB,
		}}
		if g.nodes = append(g.nodes, n); n.start() != nil {
			return g, fmt.Errorf("cannot start %s", *collector)
		}
	}
	if err := g.startFronts(out, port+*nodes); err != nil {
		return g, err
	}
	if g.leader(ctx) == nil {
		return g, errors.New("the collectors elected no leader")
	}
	return g, nil
}

// startFronts has them listen on the ports from one on.
func (g *group) startFronts(out string, port int) error {
	for i := 0; *hosts > *perFront && i**perFront < *hosts; i++ {
		address := fmt.Sprint("127.0.0.1:", port+i)
		n := &node{
			binary: *player, files: filepath.Join(out, fmt.Sprint("front", i)),
			args: []string{"lab", "front", "--listen", address, "--collectors", g.peers},
		}
		g.fronts, g.frontAddresses = append(g.fronts, n), append(g.frontAddresses, address)
		if err := n.start(); err != nil {
			return err
		}
	}
	return nil
}

func (g *group) stop() {
	for _, n := range slices.Concat(g.nodes, g.fronts) {
		n.kill()
	}
}

// leader returns nil if there is none within a minute.
func (g *group) leader(ctx context.Context) *node {
	for began := time.Now(); time.Since(began) < time.Minute && clock.Sleep(ctx, 100*time.Millisecond); {
		for _, n := range g.nodes {
			if n.metrics(ctx)["leader"] == 1 {
				return n
			}
		}
	}
	return nil
}

func (g *group) profile(ctx context.Context) {
	if *profileAt == 0 || !clock.Sleep(ctx, *profileAt) {
		return
	}
	leader := g.leader(ctx)
	for _, n := range g.nodes {
		g.measuring.Go(func() {
			name := n.files
			if n == leader {
				name = filepath.Join(filepath.Dir(name), "leader")
			}
			for ending, route := range map[string]string{".cpu": "profile?seconds=10", ".heap": "heap"} {
				var data []byte
				if err := n.client.Do(ctx, http.MethodGet, "/debug/pprof/"+route, nil, &data); err == nil {
					_ = os.WriteFile(name+ending, data, 0o600) // a missing file shows the failure
				}
			}
		})
	}
}

func (n *node) start() error {
	log, err := os.OpenFile(n.files+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	n.mu.Lock()
	defer n.mu.Unlock()
	process := exec.Command(n.binary, n.args...)
	process.Stderr = log
	if err := process.Start(); err != nil {
		return err
	}
	n.process = process
	return nil
}

func (n *node) kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		_ = n.process.Process.Kill()
		_ = n.process.Wait()
		n.process = nil
	}
}

// pid is 0 while the node is down.
func (n *node) pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Process.Pid
}

// metrics returns each one's sum over its labels, or none if the node does not answer in time.
func (n *node) metrics(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, sampleEvery)
	defer cancel()
	var text []byte
	if n.pid() == 0 || n.client.Do(ctx, http.MethodGet, "/metrics", nil, &text) != nil {
		return nil
	}
	sums := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if sample, ok := strings.CutPrefix(strings.TrimSpace(line), "dropsight_"); ok {
			value, _ := strconv.ParseFloat(sample[strings.LastIndex(sample, " ")+1:], 64)
			sums[sample[:strings.IndexAny(sample, "{ ")]] += value
		}
	}
	return sums
}
