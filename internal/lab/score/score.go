package score

import (
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// The promises' limits.
const (
	Deadline  = 15 * time.Second
	floorRate = 0.0003
	pageRate  = 0.0001 // a port that loses less gets a warning
	// quietRate is the most that a port can lose and still count as healthy for a finding that is harm or critical.
	quietRate = 0.00005
	lossWait  = 2 * time.Second // a probe that is no later than this is not lost
	// timeSlack is how far a finding's own times may be from its fault's.
	timeSlack  = 500 * time.Millisecond
	floorTime  = 2 * time.Second
	onsetMS    = 50
	onsetLimit = onsetMS * time.Millisecond
)

// Score is the content of score.json.
type Score struct {
	Name     string   `json:"name"`
	OK       bool     `json:"ok"`
	Failures []string `json:"failures"` // why it is not OK
	// Grave are the Failures that nothing excuses, not even a spoilt run: a wrong place, a page without a fault,
	// a silent fault left as congestion, a crash, a lost or repeated report, or an invented flip.
	Grave []string `json:"grave"`

	Faults []Fault `json:"faults"`
	Tally  Tally   `json:"tally"`
	// Of the faults that had to be found. A percentile is null if it falls on a miss.
	FaultsBinding int      `json:"faults_binding"`
	Misses        int      `json:"misses"`
	MissesAllowed int      `json:"misses_allowed"`
	SecondsP50    *float64 `json:"seconds_p50"`
	SecondsP99    *float64 `json:"seconds_p99"`
	SecondsMax    *float64 `json:"seconds_max"`
	// FirstLossExcused counts faults whose first_loss is over 50 ms off because no host could have known better.
	FirstLossExcused int `json:"first_loss_excused"`
	// Of the timed faults, the share whose onset_earliest was no later than the switch-on.
	OnsetEarliestHeld *float64 `json:"onset_earliest_held"`

	Pairs PairTally `json:"pairs,omitzero"` // if the lab asked about any

	// These three have a line for each finding or fault.
	WrongPlaces         []string `json:"wrong_places"`
	FalsePages          []string `json:"false_pages"`
	UnpagedAsCongestion []string `json:"unpaged_as_congestion"`
	// WrongConfirmed counts the WrongPlaces that were confirmed, and that a drain hook would so have acted on.
	WrongConfirmed int `json:"wrong_confirmed"`
	// WrongKinds counts the findings that give a faulty place, but harm of a kind or weight that it did not do.
	WrongKinds int `json:"wrong_kinds"`
	// FalseBlames counts the links of wrong places and wrong kinds.
	FalseBlames   int        `json:"false_blames"`
	FalselyBlamed []api.Link `json:"falsely_blamed"`
	// Misgraded counts the other findings with a wrong severity, or with nothing behind them.
	Misgraded int `json:"misgraded"`

	HostEvents         int         `json:"host_events"`
	HostEventsLabelled int         `json:"host_events_labelled"`
	HealthyHostsBlamed int         `json:"healthy_hosts_labelled"`
	HostEventsOneByOne []HostEvent `json:"host_event_list"`

	FlipsInjected  int `json:"flips_injected"`
	FlipsDelivered int `json:"flips_delivered"`
	FlipsReported  int `json:"flips_reported"`
	FlipsInvented  int `json:"flips_invented"`

	ReportsAcked      int `json:"reports_acked"`
	ReportsLost       int `json:"reports_lost"`
	ReportsDuplicated int `json:"reports_duplicated"`

	PathsTotal  int `json:"paths_total"`
	PathsMissed int `json:"paths_missed"`
	PairsMissed int `json:"pairs_missed"`
	FullMinutes int `json:"full_minutes"`

	ProbesPerSecond   float64 `json:"probes_per_second"`
	SendsPerSecond    float64 `json:"sends_per_second"`
	MbitPerSecond     float64 `json:"mbit_per_second"`
	ThinnestPortPPS   float64 `json:"thinnest_port_pps"`
	LabDrops          uint64  `json:"lab_drops"`
	LabStalledSeconds float64 `json:"lab_stalled_seconds"`
	LabStalls         int     `json:"lab_stalls"`
	RepliesPeak       int     `json:"replies_per_switch_peak"`
	RepliesLimited    uint64  `json:"replies_limited"`
	// ThinnestPort has ThinnestPortPPS. ThinnestUntroubledPPS leaves out the links of hosts that an event kept from probing.
	ThinnestPort          api.Link `json:"thinnest_port"`
	ThinnestUntroubledPPS float64  `json:"thinnest_untroubled_pps"`
	// LabDropsAt splits LabDrops by place.
	LabDropsAt map[string]uint64 `json:"lab_drops_at"`

	Agents          int     `json:"agents"`
	AgentCPUPercent float64 `json:"agent_cpu_percent"`
	AgentRSSMB      float64 `json:"agent_rss_mb"`
	StartupSeconds  float64 `json:"startup_seconds"`
	Seconds         float64 `json:"seconds"`
}

// Spoilt reports whether the lab itself harmed the run: it dropped packets, or stood still for a second in all.
func (s *Score) Spoilt() bool { return s.LabDrops > 0 || s.LabStalledSeconds >= 1 }

// judge holds a run, arranged for the rules.
type judge struct {
	*Run
	score    *Score
	findings []*history
	faults   []*fault
	onLink   map[api.Link][]*fault
	onHost   map[string][]*Event
	twins    map[api.Link][]api.Link

	background     map[api.Link]float64
	meanBackground float64
}

func newJudge(r *Run) *judge {
	j := &judge{Run: r, findings: histories(r), onLink: map[api.Link][]*fault{}, onHost: map[string][]*Event{}, twins: r.Scenario.Twins()}
	j.score = &Score{Name: r.Scenario.Name, Failures: []string{}, Faults: []Fault{}, FalselyBlamed: []api.Link{}, HostEventsOneByOne: []HostEvent{}}
	j.score.Grave, j.score.WrongPlaces, j.score.FalsePages, j.score.UnpagedAsCongestion = []string{}, []string{}, []string{}, []string{}
	if r.Scenario.Background > 0 {
		j.background = map[api.Link]float64{}
		b := r.Scenario.BackgroundFault()
		for i, l := range b.Links {
			j.background[l] = b.Rate * b.Weight(i)
			j.meanBackground += j.background[l] / float64(len(b.Links))
		}
	}
	for i := range r.Events {
		e := &r.Events[i]
		for _, h := range e.Hosts {
			j.onHost[h] = append(j.onHost[h], e)
		}
		j.addFaults(e)
	}
	return j
}

// Judge scores a finished run.
func Judge(r *Run) *Score {
	j := newJudge(r)
	for _, p := range r.Problems {
		j.failGravely("%s", p)
	}
	j.checkFaults()
	j.checkBlames()
	j.checkPages()
	j.checkUnpaged()
	j.checkClaims()
	j.checkCables()
	j.checkHostEvents()
	j.checkHealthyHosts()
	j.checkFlips()
	j.checkReports()
	j.checkStaleTopology()
	j.checkDifferences()
	j.measure()
	j.score.OK = len(j.score.Failures) == 0
	return j.score
}

// Waiting reports whether an unfinished run lacks something that more time could bring.
// It needs only the run's events, truth, sightings and findings.
func Waiting(r *Run) bool {
	j := newJudge(r)
	j.checkHostEvents()
	j.checkFlips()
	return len(j.score.Failures) > 0 || slices.ContainsFunc(j.faults, func(f *fault) bool {
		h, _ := j.find(f)
		return h == nil && j.binds(f) && f.Probes > 0 || h != nil && !pages(&h.final) && j.mustPage(f) || h != nil && f.Closes && h.final.State != api.Closed
	}) || slices.ContainsFunc(j.findings, func(h *history) bool { return h.final.Kind == api.Harm && h.final.State == api.Open })
}

func (j *judge) fail(format string, args ...any) {
	j.score.Failures = append(j.score.Failures, fmt.Sprintf(format, args...))
}

func (j *judge) failGravely(format string, args ...any) {
	j.fail(format, args...)
	j.score.Grave = append(j.score.Grave, j.score.Failures[len(j.score.Failures)-1])
}

// clock gives a time as the scenario counts it.
func (j *judge) clock(t time.Time) string { return fmt.Sprintf("%.2f s", t.Sub(j.Zero).Seconds()) }

// percentile returns the nearest rank, or nil if there is none or it is infinite.
func percentile(values []float64, share float64) *float64 {
	if len(values) == 0 {
		return nil
	}
	v := slices.Sorted(slices.Values(values))[int(math.Ceil(share*float64(len(values))))-1]
	if math.IsInf(v, 1) {
		return nil
	}
	return rounded(v)
}

func rounded(v float64) *float64 { return new(math.Round(v*1000) / 1000) }
