// Package scenario reads the lab's scenario files, and turns their events into a timeline.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// Limits on a scenario.
const (
	maxBytes      = 4 << 20
	maxAgents     = 4000
	maxCollectors = 9
	maxSeconds    = 7 * 86400
	maxActions    = 100000
)

// Scenario is a checked scenario file, with its defaults filled in.
type Scenario struct {
	Name       string    `yaml:"name"`
	Purpose    string    `yaml:"purpose"`
	Seed       uint64    `yaml:"seed"`
	Topology   clos.Spec `yaml:"topology"`
	Collectors int       `yaml:"collectors"`
	Duration   Seconds   `yaml:"duration"`
	Events     []Event   `yaml:"events"`

	Profile      string `yaml:"profile"`
	Fabric       string `yaml:"fabric"`
	Hash         string `yaml:"hash"`
	ReplyAddress string `yaml:"reply_address"`
	Family       string `yaml:"family"`
	Control      string `yaml:"control"`

	Tolerance        Tolerance         `yaml:"tolerance"`
	RequireCoverage  bool              `yaml:"require_coverage"`
	Background       float64           `yaml:"background"`        // loss on the longest paths
	BackgroundSpread float64           `yaml:"background_spread"` // how much it differs from link to link
	NoOffloads       bool              `yaml:"no_offloads"`
	SilentSwitches   clos.List[string] `yaml:"silent_switches"`
	Weights          []Weight          `yaml:"weights"`
	Stale            *Stale            `yaml:"stale_topology"`
	Classes          clos.List[int]    `yaml:"classes"`
	TickMS           float64           `yaml:"tick_ms"`
	Train            int               `yaml:"train"`

	Text         []byte     `yaml:"-"` // the file
	Clos         *clos.Clos `yaml:"-"`
	TopologyFile []byte     `yaml:"-"` // what the collectors are told
	Timeline     []Action   `yaml:"-"` // in order of At

	weights map[api.Link]float64
	twins   sync.Map // the results of TwinsWithout
}

// Tolerance is how far a run may fall short and still pass.
type Tolerance struct {
	Misses int `yaml:"misses"` // faults for which any part of the promise failed
}

// Seconds is a length of time in a scenario file.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// InBand reports whether control traffic crosses the fabric.
func (s *Scenario) InBand() bool { return s.Control == "in-band" }

// FabricConfig holds what the scenario says about the fabric.
func (s *Scenario) FabricConfig() fabric.Config {
	return fabric.Config{
		Clos: s.Clos, Seed: s.Seed, Hash: s.Hash, ReplyAddress: s.ReplyAddress,
		Silent: s.SilentSwitches, NoOffloads: s.NoOffloads, Weights: s.weights,
	}
}

// BackgroundFault is the scenario's background loss. Its rate may be 0.
func (s *Scenario) BackgroundFault() fabric.Fault {
	return s.FabricConfig().Background(s.Background, s.BackgroundSpread)
}

// Load reads a scenario file.
func Load(path string) (*Scenario, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxBytes+1))
	if err != nil {
		return nil, err
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse checks a scenario, builds its topology and draws its timeline from its seed.
func Parse(text []byte) (*Scenario, error) {
	if len(text) > maxBytes {
		return nil, fmt.Errorf("a scenario holds %d MiB at most", maxBytes>>20)
	}
	s := &Scenario{Text: text}
	var written struct{ Events []yaml.Node }
	if err := decode(text, s, &written); err != nil {
		return nil, err
	}
	if err := s.resolve(); err != nil {
		return nil, err
	}
	if len(written.Events) != len(s.Events) {
		return nil, errors.New("events has an empty entry")
	}
	ids := map[string]bool{}
	for i := range s.Events {
		e := &s.Events[i]
		e.ID = cmp.Or(e.ID, fmt.Sprintf("e%d", i+1))
		err := e.resolve(&written.Events[i], s)
		if ids[e.ID] {
			err = errors.New("another event has this id")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: event %q: %w", written.Events[i].Line, e.ID, err)
		}
		ids[e.ID] = true
	}
	return s, s.drawTimeline()
}

func (s *Scenario) resolve() (err error) {
	s.Collectors = cmp.Or(s.Collectors, 3)
	s.Profile, s.Fabric, s.Control = cmp.Or(s.Profile, "standard"), cmp.Or(s.Fabric, "fast"), cmp.Or(s.Control, "out-of-band")
	s.Family = cmp.Or(map[string]string{"4": "ipv4", "v4": "ipv4", "6": "ipv6", "v6": "ipv6", "dual-stack": "dual"}[s.Family], s.Family)
	if err := errors.Join(
		within("collectors", float64(s.Collectors), 1, maxCollectors),
		within("duration", float64(s.Duration), 0, maxSeconds),
		within("tolerance: misses", float64(s.Tolerance.Misses), 0, maxActions),
		within("background", s.Background, 0, 0.1),
		within("background_spread", s.BackgroundSpread, 0, 3),
		within("tick_ms", s.TickMS, 0, 1000),
		within("train", float64(s.Train), 0, 128),
		oneOf("profile", s.Profile, "standard", "precise"),
		oneOf("fabric", s.Fabric, "fast", "linux"),
		oneOf("control", s.Control, "out-of-band", "management", "in-band"),
	); err != nil {
		return err
	}
	for _, class := range s.Classes {
		if err := within("a class", float64(class), 0, 63); err != nil {
			return err
		}
	}
	s.Topology.Family = s.Family
	if s.InBand() {
		s.Topology.Services = s.Collectors
	}
	if s.Clos, err = clos.New(s.Topology); err != nil {
		return err
	}
	if n := len(s.Clos.Agents); n > maxAgents {
		return fmt.Errorf("the topology has %d agents; the lab runs %d at most", n, maxAgents)
	}
	if s.weights, err = resolveWeights(s.Weights, s.Clos); err != nil {
		return fmt.Errorf("weights: %w", err)
	}
	if _, err := s.FabricConfig().Resolved(); err != nil {
		return err
	}
	if s.TopologyFile, err = s.Stale.apply(s.Clos, s.Seed); err != nil {
		return fmt.Errorf("stale_topology: %w", err)
	}
	return nil
}

// decode reads one YAML document twice: into strict, which must know every field, and into loose.
func decode(text []byte, strict, loose any) error {
	d := yaml.NewDecoder(bytes.NewReader(text))
	d.KnownFields(true)
	err := d.Decode(strict)
	switch {
	case errors.Is(err, io.EOF):
		return errors.New("it is empty")
	case err != nil:
		unknown := regexp.MustCompile(`field (\S+) not found in type \S+`)
		heading := regexp.MustCompile(`^yaml: (unmarshal errors:\s+)?`)
		return errors.New(heading.ReplaceAllString(unknown.ReplaceAllString(err.Error(), `unknown field "$1"`), ""))
	}
	var more any
	if err := d.Decode(&more); more != nil || err != nil && !errors.Is(err, io.EOF) {
		return errors.New("it holds more than one YAML document")
	}
	return yaml.Unmarshal(text, loose)
}

func within(field string, value, low, high float64) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v; it must be %v to %v", field, value, low, high)
}

// oneOf checks a field that may be left empty.
func oneOf(field, value string, allowed ...string) error {
	if value == "" || slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s is %q; it must be one of %q", field, value, allowed)
}
