package lab

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
	"dropsight/internal/render"
)

// Up plays a scenario's events and keeps the lab running until ctx ends. Inject finds it by its name.
func Up(ctx context.Context, s *scenario.Scenario, name string, o Options) error {
	l, err := start(ctx, s, o)
	if err != nil {
		return err
	}
	defer l.abandonAgents()
	page, err := l.servePage(ctx)
	if err != nil {
		return err
	}
	l.timeline.schedule(l.record.zero(), s.Timeline)
	return l.stayUp(ctx, name, page)
}

// stayUp tells the user how to reach the lab, and prints findings as they come.
func (l *lab) stayUp(ctx context.Context, name, page string) error {
	if err := l.acceptInjections(ctx, name); err != nil {
		return err
	}
	addresses, err := l.exposeCollectors(ctx, l.outside.Listen)
	if err != nil {
		return err
	}
	inject := "dropsight lab inject"
	if name != DefaultName {
		inject += " --name " + name
	}
	files := l.Out
	if files == "" {
		files = l.outside.Path(inside("out"))
	}
	fmt.Fprintf(l.Stdout, `
The lab is up. Press Ctrl-C to stop it.

Page:  %s
Logs:  %s

In another terminal:
  export DROPSIGHT_COLLECTORS=%s
  export DROPSIGHT_CREDENTIALS=%s
  %s drop rate=0.0003 for=2 'port={tier: host, pod: 0, rack: 0, host: 0, direction: down}'
  dropsight findings

`, page, filepath.Join(files, "logs"), strings.Join(addresses, ","), l.outside.Path(credentialsFile(creds.Operator)), inject)

	said := map[string]string{}
	l.record.update(func(*score.Run) {
		l.record.onSight = func(f api.Finding) {
			if line := fmt.Sprintf("%s %s: %s", f.State, f.Kind, render.Where(&f)); said[f.ID] != line {
				said[f.ID] = line
				fmt.Fprintf(l.Stdout, "%s  finding %s  %s, %s\n", time.Now().Format(time.TimeOnly), render.Inert(f.ID), line, render.What(&f))
			}
		}
	})
	for clock.Sleep(ctx, time.Second) {
		for _, problem := range l.record.forget() {
			l.sayf("%s", render.Inert(problem))
		}
		if err := l.record.flush(false); err != nil {
			return err
		}
	}
	return l.record.flush(true)
}
