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
	"iter"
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

// Batch says how to play scenarios side by side.
type Batch struct {
	Cores   int    // for a small lab; a middling real one gets twice as many
	Out     string // gets a folder for each run that is kept
	KeepAll bool
}

// Play is one run of a batch.
type Play struct {
	Name     string
	Scenario *scenario.Scenario
	Player   []string // the arguments with which this binary plays a scenario
}

// Run plays them, and prints a line for each and for each of its shortcomings, and then their totals.
// A play that comes with an error counts as broken. The end of ctx cuts the batch short.
func (b Batch) Run(ctx context.Context, plays iter.Seq2[Play, error], out io.Writer) (*Totals, error) {
	pool, err := cpus.NewPool()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(b.Out, 0o755); err != nil {
		return nil, err
	}
	totals := &Totals{out: out}
	var running sync.WaitGroup
	for p, err := range plays {
		if ctx.Err() != nil {
			break
		}
		if err != nil {
			totals.add(p.Name, nil, err)
			continue
		}
		cores := b.Cores
		if random.Middling(p.Scenario) && cores > 1 {
			cores *= 2
		}
		lease, err := pool.Take(cores)
		if err != nil {
			totals.add(p.Name, nil, err)
			continue
		}
		running.Go(func() {
			defer lease.Release()
			if result, err := b.runOne(ctx, p, lease); ctx.Err() == nil {
				totals.add(p.Name, result, err)
			}
		})
	}
	running.Wait()
	totals.print()
	return totals, ctx.Err()
}

func (b Batch) runOne(ctx context.Context, p Play, lease *cpus.Lease) (*score.Score, error) {
	dir := filepath.Join(b.Out, p.Name)
	file := filepath.Join(dir, lab.ScenarioFile)
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o755), os.WriteFile(file, p.Scenario.Text, 0o644)); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, sandbox.Self, slices.Concat(p.Player, []string{file, "--out", dir, "--no-truth-log"})...)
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
	if ctx.Err() != nil || err == nil && result.OK && !b.KeepAll {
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
