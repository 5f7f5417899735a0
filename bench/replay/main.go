// Command replay gives tapes to the locator, and prints the time that its calls took and a digest of all its answers.
// Two builds that print the same digest have published the same findings and ordered the same tests, at the same steps.
//
//	go run ./bench/replay -profile cpu.out out/tapes/001.tape
package main

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"hash"
	"log"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/tape"
)

var (
	profile = flag.String("profile", "", "write a CPU profile to this file")
	first   = flag.Duration("first", 0, "stop after so much of each tape's time")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(paths []string) error {
	if *profile != "" {
		out, err := os.Create(*profile)
		if err != nil {
			return err
		}
		defer out.Close()
		if err := pprof.StartCPUProfile(out); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	for _, path := range paths {
		if err := replay(path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func replay(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	t := &timed{tape: file, digest: sha256.New()}
	err = tape.Replay(file, func(start seam.Start, tired func() bool) seam.Locator {
		t.Locator = locate.Open(start, tired)
		return t
	}, func(tape.Outcome) {})
	if err != nil && !t.over() {
		return err
	}
	fmt.Printf("%s: %.0f s, %d findings, digest %x; inputs %.2f s, steps %.2f s, longest step %.2f s, all %.2f s\n",
		path, t.played.Seconds(), t.findings, t.digest.Sum(nil)[:6],
		t.inputs.Seconds(), t.steps.Seconds(), t.longest.Seconds(), (t.inputs + t.steps).Seconds())
	return nil
}

// timed is a locator that times its calls, and digests their results.
type timed struct {
	seam.Locator
	tape     *os.File
	digest   hash.Hash
	findings int
	began    api.Instant
	played   time.Duration

	inputs, steps, longest time.Duration
}

func (t *timed) over() bool { return *first > 0 && t.played >= *first }

func (t *timed) Apply(in seam.Input) {
	if t.over() {
		return
	}
	began := time.Now()
	t.Locator.Apply(in)
	t.inputs += time.Since(began)
}

func (t *timed) Step(m seam.Moment) seam.Ready {
	if t.began == 0 {
		t.began = m.Now
	}
	if t.played = m.Now.Sub(t.began); t.over() {
		_ = t.tape.Close() // which ends the replay
		return seam.Ready{}
	}
	began := time.Now()
	ready := t.Locator.Step(m)
	took := time.Since(began)
	t.steps, t.longest, t.findings = t.steps+took, max(t.longest, took), t.findings+len(ready.Findings)
	ready.Learnt = slices.Sorted(slices.Values(ready.Learnt)) // its maps are encoded in any order
	if err := json.NewEncoder(t.digest).Encode(ready); err != nil {
		log.Fatal(err)
	}
	return ready
}
