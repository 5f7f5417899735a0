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
	labels := func() []api.Finding {
		return slices.DeleteFunc(c.findings(), func(f api.Finding) bool { return f.Cause != api.Restarted })
	}
	checkIn(map[string]uint64{"a": 1, "b": 2, "c": 3})
	checkIn(map[string]uint64{"c": 13})
	before := labels()
	if len(before) != 1 || before[0].Host != "c" {
		t.Fatalf("want a label for c, got %+v", before)
	}

	c.failOver()
	checkIn(map[string]uint64{"a": 11, "b": 2, "c": 13, "d": 4})
	fresh := slices.DeleteFunc(labels(), func(f api.Finding) bool { return f.ID == before[0].ID && f.Until == before[0].Until })
	if len(fresh) != 1 || fresh[0].Host != "a" {
		t.Errorf("want a new label for a alone, got %+v", fresh)
	}
}
