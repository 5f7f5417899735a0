package analysis

import (
	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/locate/seam"
)

// runNote starts the name of the note that holds a host's latest run.
const runNote = "collector/run/"

// runs is the latest run of each host's agent. A new one is saved with the findings that it led to,
// so a leader that finds another run on record knows that the restart has yet to be labelled.
type runs struct {
	latest  map[string]run
	unsaved []string
}

type run struct {
	id  uint64 // 0 if only the plan knows that the host has run
	met bool   // this locator has heard the host
}

func readRuns(tx *kv.Tx, s *Scope) *runs {
	r := &runs{latest: make(map[string]run, len(s.Hosts))}
	for _, host := range s.Hosts {
		name := s.Topology.Devices[host].Name
		if note := store.Note(tx, runNote+name); note != nil {
			r.latest[name] = run{id: kv.Number(note[:8])}
		} else if s.Running(name) {
			r.latest[name] = run{}
		}
	}
	return r
}

// notes returns what to save along with findings.
func (r *runs) notes(findings []api.Finding) map[string][]byte {
	for i := range findings {
		if f := &findings[i]; f.Cause == api.Restarted {
			r.unsaved = append(r.unsaved, f.Host)
		}
	}
	notes := map[string][]byte{}
	for _, name := range r.unsaved {
		if id := r.latest[name].id; id != 0 {
			notes[runNote+name] = kv.Key("", id)
		}
	}
	r.unsaved = nil
	return notes
}

// meet records a heartbeat's run. On a host's first, it tells the locator what former leaders knew.
func (q *session) meet(h Heard) {
	before, id := q.runs.latest[h.Agent], h.Heartbeat.Run
	q.runs.latest[h.Agent] = run{id: id, met: true}
	restarted := before.id != id
	if restarted {
		q.runs.unsaved = append(q.runs.unsaved, h.Agent)
	}
	if !before.met && before.id != 0 {
		q.apply(seam.Input{Meet: &seam.Meeting{Agent: h.Agent, Run: id, Restarted: restarted, At: h.At}})
	}
}

// FollowRuns returns the notes that give hosts' latest runs to their new names. moved has "" for a host that leaves as another takes its name.
func FollowRuns(moved map[string]string, saved func(note string) []byte) map[string][]byte {
	notes := map[string][]byte{}
	for from := range moved {
		notes[runNote+from] = nil
	}
	for from, to := range moved {
		if to != "" {
			notes[runNote+to] = saved(runNote + from)
		}
	}
	return notes
}
