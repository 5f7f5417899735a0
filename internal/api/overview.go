package api

import (
	"slices"
	"time"
)

// The routes that keep the page current. Both are for viewers.
const (
	// GET: Overview.
	PathOverview = "/v1/overview"
	// GET: a Fabric with only Racks and Loss.
	PathLoss = "/v1/loss"
)

// MissedFor is how long a closed fault waits for someone to look at it. One of 2 s has closed before anyone can.
const MissedFor = time.Hour

// Overview is the state of the fleet in brief, small enough to ask for every second.
type Overview struct {
	Now time.Time `json:"now"` // on the leader's wall clock
	// Status.Agents holds only some of the agents that are not probing. AgentStates counts them all.
	Status      Status         `json:"status"`
	AgentStates map[string]int `json:"agent_states"`
	// Open holds the open findings in brief: every fault, and the newest of the rest.
	// OpenKinds counts them all.
	Open      []Finding    `json:"open"`
	OpenKinds map[Kind]int `json:"open_kinds"`
	// Missed holds the newest of the critical findings that closed within MissedFor, and that nobody has acknowledged or silenced.
	// MissedCount counts them all.
	Missed      []Finding `json:"missed"`
	MissedCount int       `json:"missed_count"`
	// Ranking has the findings of Open and Missed, the most urgent first.
	Ranking []Urgency `json:"ranking"`
	// Unrepaired holds the newest of the closed faults whose links have carried no probes since, or failed a test. UnrepairedCount counts them all.
	Unrepaired      []Finding `json:"unrepaired"`
	UnrepairedCount int       `json:"unrepaired_count"`
	Ended           []Finding `json:"ended"`    // in brief, the latest of the other faults that closed in the last day
	Silenced        []string  `json:"silenced"` // the ids in Open and Ended that Mutes cover
	Mutes           []Mute    `json:"silences"`
	// FailedTests holds the newest of the tests that cables failed and have not passed since, other than those of
	// Unrepaired. FailedCount counts them all.
	FailedTests []Verification `json:"failed_tests"`
	FailedCount int            `json:"failed_count"`
}

// LinkFault reports whether the finding blames the fabric, as opposed to a host or nobody.
func (f *Finding) LinkFault() bool { return f.Kind != Host && f.Kind != Unknown }

// Fault reports whether the finding belongs among the faults: it blames the fabric, or it is critical wherever it lies.
func (f *Finding) Fault() bool { return f.LinkFault() || f.Graded() == Critical }

// Links returns the link that the finding names, or else its suspects. A cable that failed both ways gives both directions.
func (f *Finding) Links() []Link {
	if f.Link == nil {
		return f.Suspects
	}
	if slices.Contains(f.Suspects, f.Link.Reverse()) && len(f.Suspects) == 2 {
		return f.Suspects
	}
	return []Link{*f.Link}
}

// Brief returns the finding with no more of its evidence than a line in a list needs.
func (f *Finding) Brief() Finding {
	b := *f
	b.CleanTuples, b.Paths, b.Witnesses, b.Rivals, b.Timeline, b.Reports, b.MoreFlips = nil, nil, nil, nil, nil, nil, nil
	b.Spells, b.HarmedHosts = nil, nil
	b.Severity, b.Verified = f.Graded(), f.LatestTests()
	b.Tuples, b.Flips, b.Unreachable = b.Tuples[:min(len(b.Tuples), 1)], b.Flips[:min(len(b.Flips), 3)], b.Unreachable[:min(len(b.Unreachable), 3)]
	return b
}
