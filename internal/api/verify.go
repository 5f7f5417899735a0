package api

import (
	"slices"
	"time"
)

// PathVerify takes a POST of a VerifyRequest from an operator, and answers with a []Verification, one for each cable.
const PathVerify = "/v1/verify"

// VerifyRequest names a port, or a finding whose links are to be tested.
type VerifyRequest struct {
	Device  string `json:"device,omitempty"`
	Port    string `json:"port,omitempty"`
	Finding string `json:"finding,omitempty"`
	By      string `json:"by,omitempty"`
}

// Outcome is what a test of a link showed.
type Outcome string

// The outcomes of a test.
const (
	Clean    Outcome = "clean"    // probes were traced across the link, and came through
	Harmed   Outcome = "harmed"   // they were lost or corrupted
	Untested Outcome = "untested" // no probes could be traced across it, or they settle nothing
)

// Worst returns the outcome of two tests together. They are clean only if both are.
func Worst(a, b Outcome) Outcome {
	if a == Harmed || b == Clean {
		return a
	}
	return b
}

// Verification is a test of one cable, each way.
type Verification struct {
	At         time.Time  `json:"at"`
	By         string     `json:"by,omitempty"` // empty if the collector started it
	Outcome    Outcome    `json:"outcome"`
	Summary    string     `json:"summary"` // for people
	Directions []LinkTest `json:"directions"`
	// Assumes says what the outcome takes on trust, for people.
	Assumes string `json:"assumes,omitempty"`
	// Traffic is that for which the outcome holds. Tests that were saved before store format 6 have none.
	Traffic *ProbedTraffic `json:"traffic,omitempty"`
}

// LinkTest is one direction of a Verification.
type LinkTest struct {
	Link         Link    `json:"link"`
	Outcome      Outcome `json:"outcome"`
	Sent         int     `json:"sent"`
	Lost         int     `json:"lost"`
	Corrupt      int     `json:"corrupt"`
	LossRateHigh float64 `json:"loss_rate_high"`  // the 95% bound
	Flips        []Flip  `json:"flips,omitempty"` // some of them
	Summary      string  `json:"summary"`
	// LinkID identifies Link, whatever a later topology calls it. Tests that were saved before store format 7 have none.
	LinkID StableID `json:"link_id,omitempty"`
}

// TestedLink returns the id of the link in one of the finding's tests. If the test has none, its names give it.
func (f *Finding) TestedLink(d LinkTest) StableID {
	if d.LinkID != "" {
		return d.LinkID
	}
	if i := slices.IndexFunc(f.Links(), d.Link.Is); i >= 0 {
		return f.PlaceIDs().Links[i].Link
	}
	if slices.ContainsFunc(f.Links(), d.Link.Reverse().Is) {
		return "" // the test's other direction tells
	}
	return d.Link.FirstIDs().Link
}

// covers reports whether one of the finding's tests was of a link's cable. Names count only where an id is missing.
func (f *Finding) covers(v Verification, l Link, id StableID) bool {
	return slices.ContainsFunc(v.Directions, func(d LinkTest) bool {
		byName := (d.LinkID == "" || id == "") && (d.Link.Is(l) || d.Link.Is(l.Reverse()))
		return byName || id != "" && f.TestedLink(d) == id
	})
}

// LatestTests returns the latest test of each cable, oldest first. One that settled nothing does not replace one that did.
func (f *Finding) LatestTests() (latest []Verification) {
	for _, v := range f.Verified {
		same := func(old Verification) bool {
			return len(v.Directions) == 0 && len(old.Directions) == 0 ||
				slices.ContainsFunc(v.Directions, func(d LinkTest) bool { return f.covers(old, d.Link, f.TestedLink(d)) })
		}
		settled := func(old Verification) bool { return same(old) && f.stands(old) && old.Outcome != Untested }
		if v.Outcome != Untested || !slices.ContainsFunc(latest, settled) {
			latest = append(slices.DeleteFunc(latest, same), v)
		}
	}
	return latest
}

// stands reports whether a test still counts. Later harm outdates any but a failed one.
func (f *Finding) stands(v Verification) bool { return v.Outcome == Harmed || v.At.After(f.LastSeen) }

// Proof returns what the latest tests show, or "" if none stands. It is Clean only if every link was.
func (f *Finding) Proof() Outcome {
	since := slices.DeleteFunc(f.LatestTests(), func(v Verification) bool { return !f.stands(v) })
	if len(since) == 0 {
		return ""
	}
	proof := Clean
	for _, v := range since {
		proof = Worst(proof, v.Outcome)
	}
	ids := f.PlaceIDs().Links
	for i, l := range f.Links() {
		if !slices.ContainsFunc(since, func(v Verification) bool { return f.covers(v, l, ids[i].Link) }) {
			proof = Worst(proof, Untested)
		}
	}
	return proof
}
