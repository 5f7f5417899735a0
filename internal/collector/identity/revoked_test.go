package identity

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// hosts returns a topology that has them.
func hosts(names ...string) *topology.Topology {
	var rows []topology.Row
	for _, name := range names {
		rows = append(rows, topology.Row{Device: name, Role: topology.RoleHost, Port: "eth0"})
	}
	return must.Get(topology.New(rows))
}

func directory(t *topology.Topology, h History, v Revoked, used Used) *Directory {
	return Directory{
		Topology: t, History: h, Revoked: v,
		ByName: func(string) []byte { return nil }, Used: func(api.StableID) Used { return used },
	}.Indexed()
}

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
		v, moment := Revoked{}, Moment{now.Add(c.group), c.corroborated, directory(hosts("a"), nil, nil, Used{Newest: now.Add(c.shown)})}
		must.Do(v.Apply(api.RevokeRequest{Revocations: []api.Revocation{{Host: "A", At: now.Add(c.operator)}}}, moment))
		for again := range 2 {
			for start, want := range map[time.Duration]bool{c.dead: false, c.alive: true} {
				caller := Caller{Holder: creds.Holder{Names: []string{"a.example.net"}, Issued: now.Add(start)}}
				if c.site {
					caller.Expires = now.Add(1000 * hour)
				}
				if err := directory(hosts("a"), nil, v, Used{}).Check(&caller); (err == nil) != want {
					t.Errorf("%s, revoked %d times: one that starts at %v: %v", name, again+1, start, err)
				}
			}
			// Revoking again by slower clocks takes nothing back.
			must.Do(v.Apply(api.RevokeRequest{Revocations: []api.Revocation{{Host: "a"}}}, Moment{now.Add(never), true, directory(hosts("a"), nil, nil, Used{})}))
		}
	}
}

func TestARevocationOfAnOlderVersionStaysAsStrict(t *testing.T) {
	now := time.Unix(1e9, 0)
	v, caller := Revoked{hostKey("a"): {Host: "a", At: now}}, Caller{Holder: creds.Holder{Names: []string{"a"}, Issued: now, Expires: now.Add(time.Hour)}}
	if directory(hosts("a"), nil, v, Used{}).Check(&caller) == nil {
		t.Error("it is admitted")
	}
}

func TestCertificatesAreRememberedAndWarnedOf(t *testing.T) {
	const day = 24 * time.Hour
	var first, next Certificates
	start, none, all := time.Unix(1e9, 0), func() []byte { return nil }, hosts("a", "b", "shared")
	first.Shown(api.FirstID("a"), &creds.Holder{Issued: start, Expires: start.Add(90 * day)}, none)
	first.Shown(api.FirstID("b"), &creds.Holder{Issued: start, Expires: start.Add(365 * day)}, none)
	first.Shown(api.FirstID("shared"), &creds.Holder{}, none)
	for days, want := range map[time.Duration]string{74: "", 76: ": 1, first that of a", 334: ": 1,", 336: ": 2, first that of a"} {
		if got := strings.Join(first.Warnings(all, start.Add(days*day)), ""); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("on day %d: %q", days, got)
		}
	}
	saved := first.Unsaved(10)
	load := func() []byte { return saved[api.FirstID("a")] }
	if next.Shown(api.FirstID("a"), &creds.Holder{Issued: start.Add(-day)}, load) || len(saved) != 2 || !next.Used(api.FirstID("a"), load).Newest.Equal(start) {
		t.Errorf("after %q, the next leader has %v", saved, next.Used(api.FirstID("a"), load).Newest)
	}
}

func TestAFormerNameIsCoveredWhateverTheLoadsClockSaid(t *testing.T) {
	now := time.Unix(1e9, 0)
	used := now.Add(-time.Minute)
	for name, lost := range map[string][]api.LostName{
		"slow": {{Name: "a", Until: now.Add(-time.Hour), Shown: used}}, "fast": {{Name: "a", Until: now.Add(time.Hour)}}, "of an older version": nil,
	} {
		// This is what a release without ids saved for the host b.
		notes := map[string][]byte{"b": must.Get(json.Marshal(map[string]any{"names": []string{"a"}, "lost": lost}))}
		v, d := Revoked{}, directory(hosts("b"), nil, nil, Used{})
		d.Revoked, d.ByName = v, func(name string) []byte { return notes[name] }
		must.Do(v.Apply(api.RevokeRequest{Revocations: []api.Revocation{{Host: "b"}}}, Moment{now, true, d.Indexed()}))
		d = d.Indexed()
		for start, want := range map[time.Time]bool{used: false, now.Add(time.Second): true} {
			if err := d.Check(&Caller{Holder: creds.Holder{Names: []string{"A"}, Issued: start}}); (err == nil) != want {
				t.Errorf("%s: one that starts at %v: %v", name, start.Sub(now), err)
			}
		}
	}
}

func TestRevocationsThatLoadsTookPastTheCapCanBeLiftedAndRepeated(t *testing.T) {
	v, moment := Revoked{}, Moment{Directory: directory(hosts("2", "new"), nil, nil, Used{})}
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
