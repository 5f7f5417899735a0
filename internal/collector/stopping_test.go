package collector

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeStopsThoughItsDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := awaitStop(ctx, func() error { time.Sleep(time.Hour + time.Second); return nil }); err != nil {
			t.Errorf("a stop that took a second: %v", err)
		}
		err := awaitStop(ctx, func() error { <-t.Context().Done(); return nil })
		if err == nil || !strings.Contains(err.Error(), "disk") {
			t.Errorf("a stop that hangs: %v", err)
		}
	})
}
