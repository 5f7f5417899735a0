package contain

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestADutyThatPanicsStartsAgainAndIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		ctx, runs := Noting(t.Context(), slog.New(slog.NewTextHandler(&log, nil))), 0
		Keep(ctx, "the diary", func() {
			if runs++; runs < 3 {
				panic("torn")
			}
		})()
		if notices := Notices(ctx); runs != 3 || len(notices) != 1 || !strings.HasPrefix(notices[0], "the diary") {
			t.Errorf("after %d runs, the notices are %q", runs, notices)
		}
		if text := log.String(); strings.Count(text, "cause=torn") != 1 || !strings.Contains(text, "contain_test.go") {
			t.Errorf("want the panic once, with its place: %s", text)
		}
		if time.Sleep(noticeFor); len(Notices(ctx)) > 0 {
			t.Error("the notice stays")
		}
		if err := Call(ctx, "a read", func() error { return io.EOF }); err == nil || len(Notices(ctx)) > 0 {
			t.Errorf("a plain error gives %v and %q", err, Notices(ctx))
		}
	})
}
