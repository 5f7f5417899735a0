package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
)

func TestOverloadedCollectorsGetNoCopies(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFleet(t)
	var uploads atomic.Int32
	overloaded := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathHeartbeat {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		uploads.Add(1)
		time.Sleep(time.Second)
	}
	c := believing(f, f.Serve(overloaded), f.Serve(overloaded), f.Serve(overloaded))
	for range strainedFrom {
		if _, err := c.Heartbeat(t.Context(), &api.Heartbeat{}); StatusOf(err) != http.StatusTooManyRequests {
			t.Fatal(err)
		}
	}
	if err := c.Upload(t.Context(), nil); err != nil || uploads.Load() != 1 {
		t.Errorf("error %v after %d uploads", err, uploads.Load())
	}
}

func TestStrainNeedsALastingOverloadAndHoldsOnlyAfterARelapse(t *testing.T) {
	// Each letter is a second with a heartbeat: prompt, slow, refused or unanswered. A space is a minute without one.
	for beats, want := range map[string]bool{
		"ps":               false,
		"psrppsrp":         false,
		"uuuuuu":           false,
		"srs":              true,
		"sssuuu":           true,
		"sssp":             false,
		"sssssssssspppp":   false,
		"sssppsspppppp":    true,
		"sssppsspppppp p":  false,
		"sssppp sssp":      false,
		"sssppssppp  sssp": false,
	} {
		var s strain
		now := time.Hour
		for _, beat := range beats {
			switch now += time.Second; beat {
			case 'p':
				s.note(time.Millisecond, nil, now)
			case 's':
				s.note(time.Second, nil, now)
			case 'r':
				s.note(0, &Refusal{Status: http.StatusTooManyRequests}, now)
			case 'u':
				s.note(0, Unreachable{}, now)
			default:
				now += time.Minute
			}
		}
		if s.holds(now) != want {
			t.Errorf("%q: strained is %t", beats, !want)
		}
	}
}
