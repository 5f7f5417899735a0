package collector

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

func TestOnlyAnUnlabelledRestartIsLabelledByTheNextLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, threeHosts+"d,host,eth0,198.18.0.8,tor,swp4\ntor,switch,swp4,198.18.0.9,,\n")
	checkIn := func(ids map[string]uint64) {
		c.eventually("the runs are saved", func() bool {
			for name, id := range ids {
				c.beat(api.Heartbeat{Name: name, Run: id, Previous: id % 10})
			}
			_, l := c.leader()
			for name, id := range ids {
				if note, _ := l.Note(t.Context(), "collector/run/"+name); note == nil || kv.Number(note) != id {
					return false
				}
			}
			return true
		})
	}
	checkIn(map[string]uint64{"a": 1, "b": 2, "c": 3})
	c.failOver()
	checkIn(map[string]uint64{"a": 11, "b": 2, "c": 3, "d": 4})
	labels := slices.DeleteFunc(c.findings(), func(f api.Finding) bool { return f.Cause != api.Restarted })
	if len(labels) != 1 || labels[0].Host != "a" {
		t.Errorf("want a label for a alone, got %+v", labels)
	}
}
