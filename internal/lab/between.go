package lab

import (
	"context"
	"math/rand/v2"
	"net/url"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/score"
)

const (
	// judgedAfter is how old a time must be before `between` can call it clean.
	judgedAfter = score.Deadline + 3*time.Second
	// The lab asks about spans between these lengths.
	shortestSpan, longestSpan = 2 * time.Second, 30 * time.Second

	pairsFile = "between.json"
)

// linger is how long a run goes on after its last event.
func (l *lab) linger() time.Duration {
	if l.Pairs > 0 {
		return afterglow + judgedAfter
	}
	return afterglow
}

// askPairs asks `between` about random pairs of hosts, each for a random span of the run.
func (l *lab) askPairs(ctx context.Context, run *score.Run) ([]api.Between, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	c, r, length := l.scenario.Clos, rand.New(rand.NewPCG(l.scenario.Seed, 0)), run.End.Sub(run.Zero)-judgedAfter
	if length < shortestSpan || run.SkewsCollectors() {
		return nil, nil
	}
	answers := make([]api.Between, l.Pairs)
	for i := range answers {
		hosts, lasts := r.Perm(len(c.Agents)), shortestSpan+time.Duration(r.Float64()*float64(min(longestSpan, length)-shortestSpan))
		since := run.Zero.Add(time.Duration(r.Float64() * float64(length-lasts)))
		q := url.Values{
			"a": {c.Devices[c.Agents[hosts[0]]].Name}, "b": {c.Devices[c.Agents[hosts[1]]].Name},
			"since": {since.Format(time.RFC3339Nano)}, "until": {since.Add(lasts).Format(time.RFC3339Nano)},
		}
		if err := l.collectors.Get(ctx, api.PathBetween+"?"+q.Encode(), &answers[i]); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

// judgePairs scores the answers, and saves each beside the truth.
func (l *lab) judgePairs(run *score.Run, result *score.Score) error {
	if len(l.answers) == 0 {
		return nil
	}
	type judged struct {
		Truth string `json:"truth"`
		api.Between
	}
	var all []judged
	for i, truth := range score.JudgePairs(run, l.answers, result) {
		all = append(all, judged{truth, l.answers[i]})
	}
	return l.write(pairsFile, all)
}
