package agent

import (
	"errors"

	"dropsight/internal/agent/flowtrace"
	"dropsight/internal/agent/prober"
	"dropsight/internal/api"
)

// mostFlows is how many flows are traced at once.
const mostFlows = 16

// flowHost is a prober.Host that can trace the flows of other programs.
type flowHost interface {
	OpenFlow(api.Tuple) (flowtrace.Sockets, error)
}

// traceYielder is a Source whose own traces compete with those of flows.
type traceYielder interface{ YieldTraces() }

var _ traceYielder = (*prober.Prober)(nil)

// flows traces other programs' five-tuples beside the probe loop, which must never wait for them.
type flows struct {
	host    flowHost // nil if it cannot
	running int
	ended   chan api.TaskResult
	refused []api.TaskResult
}

func newFlows() *flows { return &flows{ended: make(chan api.TaskResult, mostFlows)} }

// start begins the tasks that are about flows.
func (f *flows) start(tasks []api.Task, paused bool) {
	for _, task := range tasks {
		if task.Flow == nil {
			continue
		}
		if err := f.check(task.Flow.Tuple, paused); err != nil {
			f.refused = append(f.refused, api.TaskResult{ID: task.ID, Flow: &api.FlowTrace{Error: err.Error()}})
		} else {
			f.running++
			go f.trace(task)
		}
	}
}

func (f *flows) check(t api.Tuple, paused bool) error {
	switch {
	case f.host == nil:
		return errors.New("its agent cannot trace flows")
	case paused:
		return errors.New("its agent is paused")
	case f.running == mostFlows:
		return errors.New("its agent is tracing too many flows; try again")
	case !t.Src.IsValid() || t.Src.BitLen() != t.Dst.BitLen():
		return errors.New("the addresses are not of one family")
	}
	return nil
}

func (f *flows) trace(task api.Task) {
	var result api.FlowTrace
	sockets, err := f.host.OpenFlow(task.Flow.Tuple)
	if err == nil {
		defer sockets.Close()
		result, err = flowtrace.Trace(sockets, *task.Flow)
	}
	if err != nil {
		result.Error = err.Error()
	}
	f.ended <- api.TaskResult{ID: task.ID, Flow: &result}
}

// results returns those of the tasks that have ended since the last call.
func (f *flows) results() (results []api.TaskResult) {
	for results, f.refused = f.refused, nil; len(f.ended) > 0; f.running-- {
		results = append(results, <-f.ended)
	}
	return results
}
