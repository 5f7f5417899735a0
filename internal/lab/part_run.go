package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"dropsight/internal/lab/parts"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

// runPart is Run for one part of a lab. All parts go through the same steps, and return the judge's score.
func runPart(ctx context.Context, s *scenario.Scenario, o Options) (_ *score.Score, err error) {
	if s.Fabric != "fast" {
		return nil, errors.New("only the fast fabric runs in parts")
	}
	l, err := prepare(s, o)
	if err != nil {
		return nil, err
	}
	ctx, err = l.join(ctx)
	p := l.part
	if p != nil {
		defer func() { p.mesh.Leave(err) }()
	}
	if err != nil {
		return nil, err
	}
	if err := l.launch(ctx); err != nil {
		return nil, err
	}
	defer l.abandonAgents()
	run, accounts, err := p.play(ctx)
	if err != nil {
		return nil, err
	}
	l.killAgents()
	if err := errors.Join(l.fabric.Close(), p.truth.finish()); err != nil {
		return nil, err
	}
	result, err := p.verdict(ctx, run, accounts)
	if err == nil && l.taped && !result.OK {
		err = l.keepTapes()
	}
	return result, err
}

// play is the lab's play, in step with the other parts. Only the judge gets the whole run, and every part's account.
func (p *part) play(ctx context.Context) (run *score.Run, accounts []account, err error) {
	meter, cost := p.startMeter(ctx), p.startCost()
	if p.judges() {
		go p.showProgress(ctx)
	}
	p.playTimeline(ctx)
	err = p.onJudge(ctx, "the watch is over", func() error {
		p.settle(ctx, afterglow)
		return context.Cause(ctx)
	})
	if err != nil {
		return nil, nil, err
	}
	// As in a whole lab, the collectors are read after the agents' logs.
	acked, owed := p.deliveredReports(ctx)
	if acked, err = gatherAll(ctx, p, "acked", acked); err != nil {
		return nil, nil, err
	}
	if owed, err = gatherAll(ctx, p, "owed", owed); err != nil {
		return nil, nil, err
	}
	err = p.onJudge(ctx, "the collectors are read", func() error {
		const perAgent = 100 * time.Millisecond // to list its reports
		ctx, cancel := context.WithTimeout(ctx, time.Minute+perAgent*time.Duration(len(p.scenario.Clos.Agents)))
		defer cancel()
		run = p.readCollectors(ctx)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	if run == nil {
		run = p.record.snapshot()
	}
	// Every packet until now is then delivered, or counts as lost.
	p.mesh.Fabric.Flush(ctx)
	p.mesh.Management.Flush(ctx)
	meter.stop(run)
	run.Acked, run.Owed = acked, owed
	own := p.account(run, cost())
	others, err := parts.Gather(ctx, p.mesh, "account", own)
	if err != nil {
		return nil, nil, err
	}
	// No part may stop its agents while another still counts.
	if _, err := parts.Announce(ctx, p.mesh, "all is counted", true); err != nil {
		return nil, nil, err
	}
	return run, append([]account{own}, others...), nil
}

// verdict has the judge score the run, and gives every part that score.
func (p *part) verdict(ctx context.Context, run *score.Run, accounts []account) (result *score.Score, err error) {
	var text []byte
	if p.judges() {
		mergeAccounts(run, accounts)
		if err := errors.Join(p.addRoutes(run), p.reportCosts(accounts)); err != nil {
			return nil, err
		}
		if result, err = p.judge(run); err != nil {
			return nil, err
		}
		if text, err = json.Marshal(result); err != nil {
			return nil, err
		}
	}
	if text, err = parts.Announce(ctx, p.mesh, "score", text); err != nil || p.judges() {
		return result, err
	}
	if err := json.Unmarshal(text, &result); err != nil {
		return nil, fmt.Errorf("the judge's score: %w", err)
	}
	return result, errors.Join(p.write(ScoreFile, result), summarize(p.Stdout, result))
}
