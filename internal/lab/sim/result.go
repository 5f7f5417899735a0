package sim

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Result is what a campaign measured. Those of like campaigns add up.
type Result struct {
	Counts map[Count]int `json:"counts"`
	// Wait has an entry for every fault that was named in time, as do the errors unless its finding has no witness.
	Wait           Histogram `json:"wait_ms"`
	SinceLoss      Histogram `json:"since_loss_ms"` // the same, from the fault's first lost probe
	Page           Histogram `json:"page_ms"`       // the wait until the finding was critical, if it ever was
	FirstLossError Histogram `json:"first_loss_error_ms"`
	OnsetError     Histogram `json:"onset_error_ms"`
	Cost           Cost      `json:"cost"` // after the warm-up
	// Notes describe the first misses and wrong findings of each fleet.
	Notes []Note `json:"notes"`
	// Slowest describes the fault of each fleet that took longest to be named.
	Slowest []Note `json:"slowest"`
}

// Count is something that a Result counts.
type Count string

// Of faults.
const (
	Due Count = "due"
	// Excused faults were on a link that routes avoided, or whose host was in trouble. No other count has them.
	Excused Count = "excused"
	// Named by Deadline: the link, or just the links that nothing can tell from it.
	Named       Count = "named"
	Shortlisted Count = "shortlisted" // not named, but among a finding's suspects
	Inseparable Count = "inseparable" // shortlisted, with only links that all but one of its trains crossed too
	Undergraded Count = "undergraded" // named, but never as critical, although its loss is
	Findings    Count = "findings"    // that named a due fault
	InRange     Count = "in_range"    // named, and the finding's 95% range holds the true loss
	Bounded     Count = "bounded"     // named, and onset_earliest is no later than the switch-on
)

// Of standing faults.
const (
	StandingDue        Count = "standing_due"         // to page
	StandingLate       Count = "standing_late"        // due, and not paged within ColdStart
	StandingPagedAgain Count = "standing_paged_again" // due, and paged by several findings
	StandingClosed     Count = "standing_closed"      // due, and a finding that paged it was closed or withdrawn
	HarmlessPaged      Count = "harmless_paged"       // too weak to page, but paged
)

// StandingWrongs are the ways in which a standing fault can be misjudged.
var StandingWrongs = []Count{StandingLate, StandingPagedAgain, StandingClosed, HarmlessPaged}

// Of findings that no fault at the same time and place explains. Each has the first of these that fits any of its versions.
const (
	// FalseBlames name a link or switch that loses nothing, or as critical a link that loses under half of what is.
	FalseBlames Count = "false_blames"
	// FalseFindings list only healthy links, or a healthy host, or are about no place at a time without a fault.
	FalseFindings Count = "false_findings"
	// BurstsPaged take a burst of congestion for a critical fault.
	BurstsPaged Count = "bursts_paged"
	// Overgraded are critical, for a healthy link that loses over half of what is.
	Overgraded Count = "overgraded"
	// NeedlessWarnings name a healthy link that loses something, but under twice the mean.
	NeedlessWarnings Count = "needless_warnings"
	Unlocated        Count = "unlocated" // about no place, at the time of some fault
	// Warnings name a healthy link that loses more, or one that was congested.
	Warnings Count = "warnings"
)

var wrongs = []Count{FalseBlames, FalseFindings, BurstsPaged, Overgraded, NeedlessWarnings, Unlocated, Warnings}

// Note is a miss or a wrong finding, and where to see it again.
type Note struct {
	Seed  uint64 `json:"seed"`
	Fleet int    `json:"fleet"`
	Text  string `json:"text"`
}

// Add adds another result to r.
func (r *Result) Add(other *Result) {
	addUp(&r.Counts, other.Counts)
	addUp(&r.Wait, other.Wait)
	addUp(&r.SinceLoss, other.SinceLoss)
	addUp(&r.Page, other.Page)
	addUp(&r.FirstLossError, other.FirstLossError)
	addUp(&r.OnsetError, other.OnsetError)
	r.Cost.add(other.Cost)
	r.Notes = append(r.Notes, other.Notes...)
	r.Slowest = append(r.Slowest, other.Slowest...)
}

func addUp[M ~map[K]int, K comparable](sum *M, more M) {
	if *sum == nil {
		*sum = M{}
	}
	for key, n := range more {
		(*sum)[key] += n
	}
}

// Share is a count of faults, as a share of another.
func (r *Result) Share(part, whole Count) float64 {
	return float64(r.Counts[part]) / float64(r.Counts[whole])
}

// Seconds is the time within which a share q of the due faults were named. A miss counts as infinite.
func (r *Result) Seconds(q float64) float64 { return r.Wait.Quantile(q, r.Counts[Due]) / 1000 }

// Histogram counts times by their milliseconds, rounded up to ten.
type Histogram map[int]int

func (h Histogram) add(d time.Duration) { h[10*int(math.Ceil(100*d.Seconds()))]++ }

// Total is the number of entries of at most limit ms.
func (h Histogram) Total(limit int) (n int) {
	for ms, count := range h {
		if ms <= limit {
			n += count
		}
	}
	return n
}

// Quantile is the least value that a share q of n entries do not exceed. Those that h lacks are infinite.
func (h Histogram) Quantile(q float64, n int) float64 {
	if n == 0 {
		return math.NaN()
	}
	left := int(math.Ceil(q * float64(n)))
	for _, ms := range slices.Sorted(maps.Keys(h)) {
		if left -= h[ms]; left <= 0 {
			return float64(ms)
		}
	}
	return math.Inf(1)
}
