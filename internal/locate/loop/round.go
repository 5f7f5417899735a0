package loop

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// A round is one burst on each of some rows. Senders and receivers get their tasks at once, and nothing needs stopping.
type round struct {
	rows    []*row
	tasks   []uint64
	awaited int
	began   api.Instant
	timed   bool // receivers report when they lost its probes
}

func (r *round) over(now api.Instant) bool {
	return r.awaited == 0 || now.Sub(r.began) >= roundLength+linger+patience
}

// A posting is a task whose result is awaited.
type posting struct {
	round *round
	host  topology.DeviceID
	task  api.Task
	rows  []*row
}

// begin orders a test's next round. It reports false if there are too few five-tuples for one.
func (l *Loop) begin(t *test, silence time.Duration) bool {
	r := &round{rows: l.choose(t, silence), began: l.now, timed: true}
	if len(r.rows) == 0 || len(r.rows) < leastHarmed && t.causes == nil {
		l.release(r)
		return false
	}
	l.post(r, api.Task{For: roundLength, TraceWait: traceWait}, api.Task{For: roundLength + linger, Back: patience}, uint16(l.random.Uint32()))
	for _, row := range r.rows {
		t.sent += row.probes
	}
	t.round, t.rounds = r, t.rounds+1
	return true
}

// post orders a round: one task like send for each sender, and one like count for each receiver. A row without probes is only counted.
func (l *Loop) post(r *round, send, count api.Task, number uint16) {
	type part struct {
		host  topology.DeviceID
		sends bool
	}
	var postings []*posting
	parts := map[part]*posting{}
	taskOf := func(of part, template api.Task, row *row) *api.Task {
		p := parts[of]
		if p == nil {
			template.ID, template.Test = l.random.Uint64()>>11, number // exact in any JSON
			p = &posting{round: r, host: of.host, task: template}
			parts[of], postings = p, append(postings, p)
		}
		p.rows = append(p.rows, row)
		return &p.task
	}
	for _, row := range r.rows {
		sender, receiver := l.endsOf(row)
		if row.probes > 0 {
			task := taskOf(part{sender, true}, send, row)
			task.Send = append(task.Send, l.burst(row))
			task.Traces = append(task.Traces, api.TraceTask{Tuple: row.Tuple, Ask: row.ask})
		}
		task := taskOf(part{receiver, false}, count, row)
		if task.Count = append(task.Count, row.Tuple); r.timed {
			task.Paths = append(task.Paths, row.Trace)
		}
	}
	for _, p := range postings {
		l.posted[p.task.ID], r.tasks = p, append(r.tasks, p.task.ID)
		l.orders = append(l.orders, seam.Order{Host: l.Fabric.Devices[p.host].Name, Task: p.task})
	}
	r.awaited = len(postings)
}

// take files a host's result with its rows.
func (l *Loop) take(host topology.DeviceID, result *api.TaskResult) {
	p := l.posted[result.ID]
	if p == nil || p.host != host || !result.Fits(&p.task) {
		return
	}
	delete(l.posted, result.ID)
	p.round.awaited--
	for i, r := range p.rows {
		if len(p.task.Send) > 0 {
			r.sent, r.sentAt = result, i
		} else {
			r.counted, r.countedAt = result, i
		}
	}
}
