package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// Event is one entry of a scenario's events. The table of kinds says which fields go with which do.
type Event struct {
	ID          string  `yaml:"id"`
	At          Seconds `yaml:"at"`
	For         Seconds `yaml:"for"`
	Do          string  `yaml:"do"`
	Repeat      *Repeat `yaml:"repeat"`
	BeforeStart bool    `yaml:"before_start"` // it is there before the agents are

	Port   *clos.PortSelector            `yaml:"port"`
	Ports  selectors[clos.PortSelector]  `yaml:"ports"`
	Switch string                        `yaml:"switch"` // every link into it
	Agent  *clos.AgentSelector           `yaml:"agent"`
	Agents selectors[clos.AgentSelector] `yaml:"agents"`
	To     selectors[clos.AgentSelector] `yaml:"to"` // whose traffic a blackhole discards
	Node   string                        `yaml:"node"`

	Pick    int     `yaml:"pick"`    // draw this many of the selected, anew at each repetition
	Jitter  Seconds `yaml:"jitter"`  // start up to this much later, at random
	Stagger Seconds `yaml:"stagger"` // from one agent to the next

	fabric.Params `yaml:",inline"`
	EmptyDisk     bool    `yaml:"empty_disk"`
	OffsetS       Seconds `yaml:"offset_s"`
	SpreadS       Seconds `yaml:"spread_s"` // offsets are spread evenly over a range this wide
	DriftPPM      float64 `yaml:"drift_ppm"`
	ByS           Seconds `yaml:"by_s"`
	PPS           float64 `yaml:"pps"`
	Share         float64 `yaml:"share"`
	Mbit          float64 `yaml:"mbit"`
	Lose          string  `yaml:"lose"`
	Direction     string  `yaml:"direction"`
	From          string  `yaml:"from"`

	// What the scorer demands, where that is not what the promises say.
	Expect string    `yaml:"expect"`
	Within Seconds   `yaml:"within"`
	Closes bool      `yaml:"closes"`
	Cause  api.Cause `yaml:"cause"`

	// What the selectors resolved to.
	Links   []api.Link `yaml:"-"`
	Hosts   []string   `yaml:"-"`
	Victims []string   `yaml:"-"` // of To
}

// The values of Expect.
const (
	ExpectFound     = "found"     // named, even if it is below the floor
	ExpectShortlist = "shortlist" // named, or among the suspects
	ExpectNothing   = "nothing"   // not named
)

// Repeat makes an event happen Times times in all.
type Repeat struct {
	Every Seconds `yaml:"every"`
	Times int     `yaml:"times"`
}

// resolve checks the event as it was written, fills in its defaults and applies its selectors.
func (e *Event) resolve(written *yaml.Node, s *Scenario) error {
	k, ok := kinds[e.Do]
	if !ok {
		return fmt.Errorf("do is %q; it must be one of %s", e.Do, strings.Join(slices.Sorted(maps.Keys(kinds)), ", "))
	}
	var fields map[string]any
	if err := written.Decode(&fields); err != nil {
		return err
	}
	allowed := strings.Fields(strings.Join([]string{commonFields, targetFields[k.target], k.fields}, " "))
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(allowed, field) {
			return fmt.Errorf("%s does not go with %s, which takes %s", field, e.Do, strings.Join(allowed, ", "))
		}
	}
	if _, stated := fields["for"]; stated && e.For == 0 && !k.instant {
		e.For = 1e-9 // over at once, as opposed to never
	}
	if _, stated := fields["rate"]; !stated && e.Do == "drop" && e.TupleShare+e.PairShare > 0 && e.PerBit == 0 {
		e.Rate = 1
	}
	e.PPS, e.Share, e.Mbit = cmp.Or(e.PPS, 20000), cmp.Or(e.Share, 1), cmp.Or(e.Mbit, 10)
	e.BeforeStart = e.BeforeStart || e.SetsClock() && e.At == 0 && e.Repeat == nil
	if err := e.check(); err != nil {
		return err
	}
	switch k.target {
	case Ports:
		if e.To != nil {
			var err error
			if e.Victims, err = union(e.To, s.Clos.SelectAgents); err != nil {
				return fmt.Errorf("to: %w", err)
			}
		}
		return errors.Join(e.selectLinks(s.Clos), e.Fault().Check())
	case Agents:
		return e.selectHosts(s.Clos)
	}
	return e.checkNode(s.Collectors)
}

// Fault is the fabric's part of a port event.
func (e *Event) Fault() fabric.Fault {
	return fabric.Fault{ID: e.ID, Links: e.Links, Do: e.Do, Params: e.Params, Victims: e.Victims}
}

func (e *Event) check() error {
	const year = 365 * 86400
	if r := e.Repeat; r != nil {
		if err := errors.Join(within("repeat: every", float64(r.Every), 0.001, maxSeconds), within("repeat: times", float64(r.Times), 1, maxActions)); err != nil {
			return err
		}
	}
	switch {
	case strings.ContainsAny(e.ID, "#/") || e.ID == BackgroundID:
		return fmt.Errorf("an id cannot hold # or /, or be %q", BackgroundID)
	case e.BeforeStart && (e.At != 0 || e.Repeat != nil || e.Jitter != 0):
		return errors.New("before_start does not go with at, repeat or jitter")
	case strings.HasSuffix(e.Do, "clock_jump") && e.ByS == 0:
		return errors.New("it needs by_s")
	case e.Do == "blackhole" && (e.Switch == "" || e.Pick > 0):
		return errors.New("it needs switch, and takes no pick")
	case e.Do == "agent_join" && (e.For != 0 || e.Repeat != nil):
		return errors.New("an agent joins once, and stays")
	}
	return errors.Join(
		within("at", float64(e.At), 0, maxSeconds),
		within("for", float64(e.For), 0, maxSeconds),
		within("jitter", float64(e.Jitter), 0, maxSeconds),
		within("stagger", float64(e.Stagger), 0, maxSeconds),
		within("within", float64(e.Within), 0, maxSeconds),
		within("pick", float64(e.Pick), 0, maxActions),
		within("offset_s", float64(e.OffsetS), -year, year),
		within("spread_s", float64(e.SpreadS), 0, year),
		within("by_s", float64(e.ByS), -year, year),
		within("drift_ppm", e.DriftPPM, -1e5, 1e5),
		within("pps", e.PPS, 1, 1e7),
		within("share", e.Share, 1e-6, 1),
		within("mbit", e.Mbit, 0.01, 1e4),
		oneOf("lose", e.Lose, "acks", "all"),
		oneOf("direction", e.Direction, "in", "out", "both"),
		oneOf("from", e.From, "collectors", "agents", "all"),
		oneOf("expect", e.Expect, ExpectFound, ExpectShortlist, ExpectNothing))
}

func (e *Event) checkNode(collectors int) error {
	i, err := strconv.Atoi(e.Node)
	switch {
	case err == nil:
		return within("node", float64(i), 0, float64(collectors-1))
	case e.Node == "follower" && collectors == 1:
		return errors.New("a single collector has no follower")
	case e.Node != "leader" && e.Node != "follower" && e.Node != "all":
		return fmt.Errorf("node is %q; it must be an index, leader, follower or all", e.Node)
	case e.Node != "all" && e.BeforeStart:
		e.BeforeStart = false // there is no leader yet
	}
	return nil
}
