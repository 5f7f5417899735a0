package identity

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/must"
)

func TestWhatRevokingAHostCovers(t *testing.T) {
	const minute, hour, never = time.Minute, time.Hour, -1000 * time.Hour
	now := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		operator, group time.Duration // how wrong their clocks are
		corroborated    bool
		shown           time.Duration // when the newest certificate that the host has shown starts
		site            bool
		dead, alive     time.Duration // the starts of two certificates
	}{
		"right clocks":                      {0, 0, true, never, false, 0, time.Second},
		"a lone leader that is slow":        {0, -hour, false, never, false, -time.Second, time.Second},
		"a lone leader that is fast":        {0, hour, false, never, false, -time.Second, time.Second},
		"a slow operator":                   {-hour, 0, true, never, false, -time.Second, time.Second},
		"an issuer that is ahead":           {minute, 0, true, never, false, minute, 2 * minute},
		"both slow, and a file in use":      {-hour, -hour, true, -minute, false, -minute, time.Second},
		"a file in use, from a fast issuer": {0, 0, true, hour, false, hour, hour + time.Second},
		"a backdated replacement":           {0, 0, true, never, true, -2 * hour, -5 * minute},
		"one for a recent certificate":      {0, 0, true, -10 * minute, true, -10 * minute, -5 * minute},
	} {
		v, moment := Revoked{}, Moment{now.Add(c.group), c.corroborated, func(string) time.Time { return now.Add(c.shown) }, nil, nil}
		must.Do(v.Apply(api.RevokeRequest{Revocations: []api.Revocation{{Host: "A", At: now.Add(c.operator)}}}, moment))
		for again := range 2 {
			for start, want := range map[time.Duration]bool{c.dead: false, c.alive: true} {
				caller := Caller{Holder: creds.Holder{Names: []string{"a.example.net"}, Issued: now.Add(start)}}
				if c.site {
					caller.Expires = now.Add(1000 * hour)
				}
				if err := v.Check(&caller); (err == nil) != want {
					t.Errorf("%s, revoked %d times: one that starts at %v: %v", name, again+1, start, err)
				}
			}
			// Revoking again by slower clocks takes nothing back.
			must.Do(v.Apply(api.RevokeRequest{Revocations: []api.Revocation{{Host: "a"}}}, Moment{now.Add(never), true, func(string) (none time.Time) { return }, nil, nil}))
		}
	}
}

func TestARevocationOfAnOlderVersionStaysAsStrict(t *testing.T) {
	now := time.Unix(1e9, 0)
	v, caller := Revoked{hostKey("a"): {Host: "a", At: now}}, Caller{Holder: creds.Holder{Names: []string{"a"}, Issued: now, Expires: now.Add(time.Hour)}}
	if v.Check(&caller) == nil {
		t.Error("it is admitted")
	}
}

func TestCertificatesAreRememberedAndWarnedOf(t *testing.T) {
	const day = 24 * time.Hour
	var first, next Certificates
	start, none, all := time.Unix(1e9, 0), func() []byte { return nil }, func(string) bool { return true }
	first.Shown("a", &creds.Holder{Issued: start, Expires: start.Add(90 * day)}, none)
	first.Shown("b", &creds.Holder{Issued: start, Expires: start.Add(365 * day)}, none)
	first.Shown("shared", &creds.Holder{}, none)
	for days, want := range map[time.Duration]string{74: "", 76: ": 1, first that of a", 334: ": 1,", 336: ": 2, first that of a"} {
		if got := strings.Join(first.Warnings(all, start.Add(days*day)), ""); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("on day %d: %q", days, got)
		}
	}
	saved := first.Unsaved(10)
	load := func() []byte { return saved["a"] }
	if next.Shown("a", &creds.Holder{Issued: start.Add(-day)}, load) || len(saved) != 2 || !next.Newest("a", load).Equal(start) {
		t.Errorf("after %q, the next leader has %v", saved, next.Newest("a", load))
	}
}

func TestAFormerNameIsCoveredWhateverTheLoadsClockSaid(t *testing.T) {
	now := time.Unix(1e9, 0)
	used := now.Add(-time.Minute)
	for name, lost := range map[string][]api.LostName{
		"slow": {{Name: "a", Until: now.Add(-time.Hour), Shown: used}}, "fast": {{Name: "a", Until: now.Add(time.Hour)}}, "of an older version": nil,
	} {
		v, former := Revoked{}, func(string) Former { return Former{Names: []string{"a"}, Lost: lost} }
		must.Do(v.Apply(api.RevokeRequest{Revocations: []api.Revocation{{Host: "b"}}}, Moment{now, true, func(string) (none time.Time) { return }, former, nil}))
		d := Directory{Revoked: v, Lost: v.Lost()}
		for start, want := range map[time.Time]bool{used: false, now.Add(time.Second): true} {
			if err := d.Check(&Caller{Holder: creds.Holder{Names: []string{"A"}, Issued: start}}); (err == nil) != want {
				t.Errorf("%s: one that starts at %v: %v", name, start.Sub(now), err)
			}
		}
	}
}

func TestRevocationsThatLoadsTookPastTheCapCanBeLiftedAndRepeated(t *testing.T) {
	v, moment := Revoked{}, Moment{Newest: func(string) (none time.Time) { return }}
	for i := range maxRevoked + 5 {
		v[hostKey(strconv.Itoa(i))] = api.Revocation{Host: strconv.Itoa(i)}
	}
	apply := func(host string, lift bool) error {
		return v.Apply(api.RevokeRequest{Revocations: []api.Revocation{{Host: host}}, Lift: lift}, moment)
	}
	if lift, repeat, add := apply("1", true), apply("2", false), apply("new", false); lift != nil || repeat != nil || add == nil {
		t.Errorf("lift: %v; repeat: %v; add: %v", lift, repeat, add)
	}
}
