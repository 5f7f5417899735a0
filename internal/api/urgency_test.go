package api

import (
	"strings"
	"testing"
	"time"
)

func TestRankPutsTheWorstThatNobodyHasTakenFirst(t *testing.T) {
	now, ack := time.Now(), Acknowledgement{By: "kim"}
	loss := func(id string, rate float64) Finding {
		return Finding{ID: id, State: Open, Kind: Loss, LossRate: rate, Link: &Link{FromDevice: id}}
	}
	taken, silenced, warning := loss("taken", 0.9), loss("silenced", 0.5), loss("warning", 0.3)
	taken.Acknowledged, taken.Opened, warning.Severity = &ack, now, Warning
	closed, fresh, grown := loss("closed", 0.4), loss("fresh", 0.0003), loss("grown", 0.02)
	closed.State, fresh.Opened, grown.Acknowledgements = Closed, now.Add(-time.Minute), []Acknowledgement{ack}
	flips, whole := loss("flips", 0.0001), loss("switch", 0.002)
	flips.Kind, whole.Link, whole.Device, whole.Suspects = Corruption, nil, "spine", make([]Link, 16)
	dark := Finding{ID: "dark", State: Open, Kind: Unknown, Severity: Critical}
	all := []Finding{taken, silenced, warning, closed, fresh, loss("mild", 0.005), flips, grown, whole, dark}

	var got []string
	for _, r := range Rank(all, []Mute{{Device: "silenced"}}, now) {
		got = append(got, strings.TrimSuffix(r.ID+":"+string(r.Mark), ":"))
	}
	want := "dark switch grown:worse flips mild fresh:new closed warning taken silenced"
	if strings.Join(got, " ") != want {
		t.Errorf("got  %s\nwant %s", strings.Join(got, " "), want)
	}
}

func TestAFaultThatGrewIsMarkedThoughNobodyHadTakenIt(t *testing.T) {
	grown := Finding{State: Open, Kind: Loss, Opened: time.Now(), Worsened: 7}
	if mark := Rank([]Finding{grown}, nil, time.Now())[0].Mark; mark != MarkWorse {
		t.Errorf("it is marked %q", mark)
	}
}
