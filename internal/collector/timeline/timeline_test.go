package timeline

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

const ms = time.Millisecond

// exchange is a sample of a leader whose offset is 1e9, read at the very start of a round trip.
func exchange(at, trip time.Duration) Sample {
	now := api.Instant(1e9).Add(at)
	return Sample{Reading: Reading{Now: now, Tied: now}, Sent: at, Received: at + trip}
}

func TestFollowPrefersShortExchanges(t *testing.T) {
	var line Timeline
	for i, c := range []struct {
		sample Sample
		off    time.Duration
	}{
		{exchange(0, 400*ms), -200 * ms},
		{exchange(time.Second, 2*ms), -ms},
		{exchange(2*time.Second, 300*ms), -ms},
		{exchange(time.Hour, 100*ms), -50 * ms}, // by now the clocks may have drifted further than that
	} {
		if line.Follow(c.sample); line.offset.Sub(1e9) != c.off {
			t.Errorf("after sample %d it is off by %v, want %v", i, line.offset.Sub(1e9), c.off)
		}
	}
}

func TestResumeIgnoresTheWallClockWithinABoot(t *testing.T) {
	wall := time.Unix(1e9, 0)
	last := record{Reading{Now: 5e9, Tied: 4e9}, "boot", time.Hour, wall}
	for name, c := range map[string]struct {
		boot                string
		mono, wall, elapsed time.Duration
		tied                api.Instant
	}{
		"wall stepped":           {"boot", time.Hour + time.Minute, -30 * time.Hour, time.Minute, 4e9},
		"rebooted":               {"next", time.Minute, 5 * time.Minute, 5 * time.Minute, 0},
		"rebooted into the past": {"next", time.Minute, -time.Hour, 0, 0},
	} {
		offset, tied := last.resume(c.boot, c.mono, wall.Add(c.wall))
		if elapsed := offset.Add(c.mono).Sub(last.Now); elapsed != c.elapsed || tied != c.tied {
			t.Errorf("%s: %v has passed, tied at %d", name, elapsed, tied)
		}
	}
}

func TestALeaderPrefersAReadingToAGuessAndNeverGoesBack(t *testing.T) {
	guess := &Timeline{offset: 7e9}
	guess.Lead([]Sample{exchange(clock.Mono(), 0)}, 0)
	if guess.offset.Sub(1e9).Abs() > time.Microsecond {
		t.Errorf("its offset is %d", guess.offset)
	}
	floor := guess.Now().Add(time.Hour)
	if guess.Lead(nil, floor); guess.Now() < floor {
		t.Error("it starts before the latest moment on record")
	}
}

func TestTheFileCarriesTheOffsetAcrossARestart(t *testing.T) {
	if clock.Boot() == "" {
		t.Skip("the kernel gives no boot id")
	}
	path := filepath.Join(t.TempDir(), "timeline.db")
	line := Open(path)
	line.Follow(exchange(0, 0))
	if err := line.Save(); err != nil {
		t.Fatal(err)
	}
	if again := Open(path); again.offset != 1e9 || again.tied == 0 {
		t.Errorf("it resumes with offset %d, tied at %d", again.offset, again.tied)
	}
	if err := os.Truncate(path, 5000); err != nil {
		t.Fatal(err)
	}
	if Open(path).tied != 0 {
		t.Error("a damaged file was believed")
	}
}

func TestOneWrongClockDoesNotSetTheTimelineAfterAReboot(t *testing.T) {
	const right, ahead, behind = api.Instant(1e15), api.Instant(2e15), api.Instant(1e12)
	for _, offsets := range [][]api.Instant{{ahead, right, right}, {behind, right, right}, {right, ahead, right}, {ahead, right}} {
		line := &Timeline{offset: offsets[0]}
		var others []Sample
		for _, offset := range offsets[1:] {
			others = append(others, Sample{Reading: Reading{Now: offset}})
		}
		if line.Lead(others, 0); line.offset != right {
			t.Errorf("the guesses %v give %d", offsets, line.offset)
		}
	}
}
