package client

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestOneReplyFromPausedCollectorsDoesNotSetTheTimelineBack(t *testing.T) {
	const start, pause, drift = api.Instant(1e15), 14 * time.Second, time.Millisecond
	var o origin
	for _, step := range []struct {
		what        string
		reply, want time.Duration
	}{
		{"the first reply", 0, 0},
		{"a reply as the collectors wake", -pause, 0},
		{"they have caught up", 0, 0},
		{"drift", -drift, -drift},
		{"another pause", -pause, -drift},
		{"they have heard this agent, and most others disagree", -pause, -pause},
	} {
		o.follow(start.Add(step.reply), start.Add(step.reply))
		if got := o.load().Sub(start); got != step.want {
			t.Errorf("%s: the origin is at %v, want %v", step.what, got, step.want)
		}
	}
}
