package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/render"
)

// campaign tests the cables of some targets a batch at a time, in passes. It holds all the state, so that any leader
// can take the next batch.
type campaign struct {
	client   *client.Client
	request  api.BatchRequest
	progress io.Writer

	cables []string
	tests  map[string][]api.Verification // by cable
	// harmed cables get no further test, which would pass for proof of a repair.
	harmed []string
}

// run makes one pass, and then more until so long has gone by.
func (c *campaign) run(ctx context.Context, length time.Duration) error {
	const leastPass = 2 * time.Second // one that tests nothing is over at once
	c.tests = map[string][]api.Verification{}
	end := clock.Mono() + length
	for pass := 1; pass == 1 || clock.Mono() < end && len(c.harmed) < len(c.cables); pass++ {
		began := clock.Mono()
		for c.request.Skip = slices.Clone(c.harmed); pass == 1 || clock.Mono() < end; {
			left, err := c.testBatch(ctx)
			if err != nil {
				return err
			}
			fmt.Fprintf(c.progress, "dropsight: pass %d, %d of %d cables done, %d harmed%s\n",
				pass, len(c.cables)-left, len(c.cables), len(c.harmed), timeLeft(end))
			if left == 0 {
				break
			}
		}
		if rest := min(began+leastPass, end) - clock.Mono(); rest > 0 && !clock.Sleep(ctx, rest) {
			return ctx.Err()
		}
	}
	return nil
}

func timeLeft(end time.Duration) string {
	if left := (end - clock.Mono()).Round(time.Second); left > 0 {
		return fmt.Sprintf(", %v to go", left)
	}
	return ""
}

// testBatch returns how many cables the pass has yet to test.
func (c *campaign) testBatch(ctx context.Context) (left int, err error) {
	var batch api.Batch
	if err := postTest(ctx, c.client, api.PathVerifyBatch, c.request, &batch); err != nil {
		return 0, err
	}
	if len(batch.Tested) != len(batch.Results) {
		return 0, errors.New("the collector's answer lacks results")
	}
	c.cables, c.request.Skip = batch.Cables, append(c.request.Skip, batch.Tested...)
	for i, name := range batch.Tested {
		if c.tests[name] = append(c.tests[name], batch.Results[i]); batch.Results[i].Outcome == api.Harmed {
			c.harmed = append(c.harmed, name)
			fmt.Fprintln(c.progress, render.Inert("dropsight: "+name+" is harmed: "+batch.Results[i].Summary))
		}
	}
	done := func(name string) bool { return slices.Contains(c.request.Skip, name) }
	return len(slices.DeleteFunc(slices.Clone(c.cables), done)), nil
}

// results has one for each cable that was tested, even if a load has since renamed it.
func (c *campaign) results() (results []api.Verification) {
	names := slices.Clone(c.cables)
	for name := range c.tests {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		if tests := c.tests[name]; len(tests) > 0 {
			results = append(results, api.SumTests(tests))
		}
	}
	return results
}

// postTest repeats a test whose collector failed in the middle of it, or that waited long for its turn. That is safe.
func postTest(ctx context.Context, c *client.Client, path string, request, answer any) (err error) {
	const tries = 5
	for range tries {
		err = c.Do(ctx, http.MethodPost, path, request, answer)
		// A leader that steps down late in a test is the only node that has been asked.
		failures, unreachable := errors.AsType[client.Unreachable](err)
		steppedDown := len(failures) == 1 && client.StatusOf(slices.Collect(maps.Values(failures))[0]) != 0
		if err == nil || unreachable && !steppedDown || client.StatusOf(err)/100 == 4 || ctx.Err() != nil {
			break
		}
	}
	return err
}
