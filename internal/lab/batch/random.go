package batch

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"dropsight/internal/lab"
	"dropsight/internal/lab/cpus"
	"dropsight/internal/lab/random"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

// Random says which scenarios to draw, and how to run them.
type Random struct {
	Seed        uint64
	First, Runs int
	Cores       int    // for a small lab; a middling one gets twice as many
	Out         string // gets a folder for each run that is kept
	KeepAll     bool
	Player      []string // the arguments with which this binary plays a scenario
}

// Run runs the scenarios, and prints a line for each and their totals. The end of ctx cuts it short.
func (r Random) Run(ctx context.Context, out io.Writer) (*Totals, error) {
	pool, err := cpus.NewPool()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(r.Out, 0o755); err != nil {
		return nil, err
	}
	totals := &Totals{out: out}
	var running sync.WaitGroup
	for i := r.First; i < r.First+r.Runs && ctx.Err() == nil; i++ {
		s, err := random.Draw(r.Seed, i)
		if err != nil {
			totals.add(random.Name(r.Seed, i), nil, err, "")
			continue
		}
		cores := r.Cores
		if random.Middling(s) && cores > 1 {
			cores *= 2
		}
		lease := pool.Take(cores)
		running.Go(func() {
			defer lease.Release()
			if result, err := r.runOne(ctx, s, lease); ctx.Err() == nil {
				totals.add(s.Name, result, err, "")
			}
		})
	}
	running.Wait()
	totals.print()
	return totals, ctx.Err()
}

func (r Random) runOne(ctx context.Context, s *scenario.Scenario, lease cpus.Lease) (*score.Score, error) {
	dir := filepath.Join(r.Out, s.Name)
	file := filepath.Join(dir, lab.ScenarioFile)
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o755), os.WriteFile(file, s.Text, 0o644)); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, sandbox.Self, slices.Concat(r.Player, []string{file, "--out", dir, "--no-truth-log"})...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, runErr := lease.CombinedOutput(cmd)
	result := &score.Score{}
	text, err := os.ReadFile(filepath.Join(dir, lab.ScoreFile))
	if err != nil {
		lines := bytes.Split(bytes.TrimSpace(output), []byte("\n"))
		err = fmt.Errorf("%w: %s", cmp.Or(runErr, err), lines[len(lines)-1])
	} else {
		err = json.Unmarshal(text, result)
	}
	if ctx.Err() != nil || err == nil && result.OK && !r.KeepAll {
		return result, os.RemoveAll(dir)
	}
	return result, errors.Join(err, os.WriteFile(filepath.Join(dir, "output.txt"), output, 0o644), pack(filepath.Join(dir, "logs")))
}

// pack replaces a folder, if there is one, with a .tar.gz of it.
func pack(dir string) error {
	if _, err := os.Stat(dir); err != nil {
		return nil //nolint:nilerr // the lab did not get that far, and says why
	}
	file, err := os.Create(dir + ".tar.gz")
	if err != nil {
		return err
	}
	z := gzip.NewWriter(file)
	archive := tar.NewWriter(z)
	if err := errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), z.Close(), file.Close()); err != nil {
		return err
	}
	return os.RemoveAll(dir)
}
