package load

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/lab/listing"
	"dropsight/internal/lab/sim"
)

// Result is what a run measured.
type Result struct {
	Agents           int     `json:"agents"`
	Heartbeat        Spread  `json:"heartbeat"`
	HeartbeatsFailed int     `json:"heartbeats_failed"`
	Orders           Spread  `json:"wait_for_orders"` // from an agent's start
	Made             int     `json:"reports_made"`
	Acknowledged     int     `json:"reports_acked"`
	PerSecond        float64 `json:"reports_per_second"` // over the duration, or until the last acknowledgement if that is later
	HitsPerSecond    float64 `json:"hits_per_second"`
	Uploads          int     `json:"uploads"`
	Retries          int     `json:"retries"`
	// From a report's making to its acknowledgement: for all, and without the busy agents'.
	Latency      Spread  `json:"latency"`
	QuietLatency Spread  `json:"latency_of_quiet_agents"`
	LongestGapMS float64 `json:"longest_gap_ms"` // without any acknowledgement

	Lost       int `json:"reports_lost"`       // acknowledged, but not listed
	Duplicated int `json:"reports_duplicated"` // listed again
	Invented   int `json:"reports_invented"`   // listed, but never sent

	Faults  *Faults     `json:"faults,omitempty"`
	LivedIn *sim.Played `json:"lived_in,omitempty"`
}

// Spread summarizes durations, in milliseconds.
type Spread struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

func spreadOf(times []time.Duration) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	slices.Sort(times)
	return Spread{ms(times[len(times)/2]), ms(times[len(times)*99/100]), ms(times[len(times)-1])}
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (s Spread) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms", s.P50, s.P99, s.Max)
}

func summarize(agents []*agent, duration time.Duration) *Result {
	r := &Result{Agents: len(agents)}
	var waits, beats, all, quiet, acks []time.Duration
	for _, a := range agents {
		beats, all, acks = append(beats, a.beats...), append(all, a.latencies...), append(acks, a.acks...)
		if waits = append(waits, a.waited); !a.busy {
			quiet = append(quiet, a.latencies...)
		}
		r.HitsPerSecond += float64(a.hits) / duration.Seconds()
		r.Made, r.Retries, r.HeartbeatsFailed = r.Made+int(a.made), r.Retries+a.retries, r.HeartbeatsFailed+a.missed
	}
	r.Heartbeat, r.Latency, r.QuietLatency = spreadOf(beats), spreadOf(all), spreadOf(quiet)
	r.Orders = spreadOf(waits)
	if r.LongestGapMS = ms(longestGap(acks)); len(acks) > 0 {
		duration = max(duration, slices.Max(acks))
	}
	r.Acknowledged, r.Uploads, r.PerSecond = len(all), len(acks), float64(len(all))/duration.Seconds()
	return r
}

func longestGap(times []time.Duration) (gap time.Duration) {
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		gap = max(gap, times[i]-times[i-1])
	}
	return gap
}

// delivery is how many of the reports of an agent's run, from the first, were sent and acknowledged.
type delivery struct{ sent, acknowledged uint64 }

// verify compares the collectors' list with what the agents were told. Reports of other runs are passed over.
func (r *Result) verify(ctx context.Context, viewer *client.Client, agents []*agent) error {
	runs := map[uint64]delivery{}
	for _, a := range agents {
		runs[a.id] = delivery{sent: a.sent, acknowledged: uint64(len(a.latencies))}
	}
	return r.verifyRuns(ctx, viewer, runs)
}

// listerFor asks for whole reports if the collectors refuse to give brief ones, so that any release can be measured.
func listerFor(ctx context.Context, viewer *client.Client) listing.Get {
	err := viewer.Do(ctx, http.MethodGet, api.PathReports+"?limit=1&"+listing.Brief, nil, new([]api.SavedReport))
	refused := client.StatusOf(err) == http.StatusBadRequest
	return func(ctx context.Context, path string, out any) error {
		if refused {
			path = strings.TrimSuffix(path, "&"+listing.Brief)
		}
		return viewer.Do(ctx, http.MethodGet, path, nil, out)
	}
}

func (r *Result) verifyRuns(ctx context.Context, viewer *client.Client, runs map[uint64]delivery) error {
	if r.Made == 0 {
		return nil
	}
	listed := map[uint64][]bool{}
	for run, d := range runs {
		listed[run] = make([]bool, d.sent)
	}
	err := listing.EachID(ctx, listerFor(ctx, viewer), func(id api.ReportID) {
		switch seen, ours := listed[id.Run]; {
		case !ours:
		case id.N-1 >= uint64(len(seen)):
			r.Invented++
		case seen[id.N-1]:
			r.Duplicated++
		default:
			seen[id.N-1] = true
		}
	})
	for run, d := range runs {
		for _, seen := range listed[run][:d.acknowledged] {
			if !seen {
				r.Lost++
			}
		}
	}
	return err
}

// Err returns an error unless every report was acknowledged, and is listed once, and the findings are right.
func (r *Result) Err() error {
	if r.Lost+r.Duplicated+r.Invented > 0 || r.Acknowledged < r.Made {
		return fmt.Errorf("%d reports were lost, %d duplicated, %d invented and %d never acknowledged", r.Lost, r.Duplicated, r.Invented, r.Made-r.Acknowledged)
	}
	if f := r.Faults; f != nil && len(f.Missed)+len(f.False) > 0 {
		return fmt.Errorf("%d faults were missed, and %d findings are false", len(f.Missed), len(f.False))
	}
	if f := r.Faults; f != nil && len(f.Standing.Wrong) > 0 {
		return fmt.Errorf("%d standing faults were misjudged", len(f.Standing.Wrong))
	}
	if r.LivedIn != nil {
		return livedInErr(r.LivedIn)
	}
	return nil
}

func (r *Result) String() string {
	if r.LivedIn != nil {
		return r.livedInText()
	}
	text := fmt.Sprintf(`agents        %d
first orders  %v
heartbeats    %v; %d failed
reports       %d of %d acknowledged, %.0f a second with %.0f hits, in %d uploads and %d retries
latency       %v
  quiet ones  %v
longest gap   %.0f ms
listed        %d lost, %d duplicated, %d invented`,
		r.Agents, r.Orders, r.Heartbeat, r.HeartbeatsFailed, r.Acknowledged, r.Made, r.PerSecond, r.HitsPerSecond, r.Uploads, r.Retries,
		r.Latency, r.QuietLatency, r.LongestGapMS, r.Lost, r.Duplicated, r.Invented)
	if f := r.Faults; f != nil {
		text += fmt.Sprintf("\nfloor faults  %d of %d named: %v\nnoisy links   %d named in warnings", f.Played-len(f.Missed), f.Played, f.Named, f.Chronic)
		for _, fault := range f.Missed {
			text += "\n  missed      " + fault
		}
		for _, finding := range f.False {
			text += "\n  false       " + finding
		}
		if f.Standing.Played > 0 {
			text += fmt.Sprintf("\nstanding      %d of %d paged", f.Standing.Paged, f.Standing.Played)
		}
		for _, fault := range f.Standing.Wrong {
			text += "\n  wrong       " + fault
		}
	}
	return text
}
