package loop

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A round is one burst on each of some rows. Senders and receivers get their tasks at once, and nothing needs stopping.
type round struct {
	rows    []*row
	tasks   []uint64
	awaited int
	began   api.Instant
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
	r := &round{rows: l.choose(t, silence), began: l.now}
	if len(r.rows) < leastHarmed {
		l.release(r)
		return false
	}
	number := uint16(l.random.Uint32())
	var postings []*posting
	taskOf := func(host topology.DeviceID, template api.Task, row *row) *api.Task {
		i := slices.IndexFunc(postings, func(p *posting) bool { return p.host == host && p.task.For == template.For })
		if i < 0 {
			template.ID, template.Test = l.random.Uint64()>>11, number // exact in any JSON
			i, postings = len(postings), append(postings, &posting{round: r, host: host, task: template})
		}
		postings[i].rows = append(postings[i].rows, row)
		return &postings[i].task
	}
	for _, row := range r.rows {
		sender, receiver := l.endsOf(row)
		send := taskOf(sender, api.Task{For: roundLength, TraceWait: traceWait}, row)
		send.Send = append(send.Send, api.Burst{Tuple: row.Tuple, Probes: int(row.probes)})
		send.Traces = append(send.Traces, api.TraceTask{Tuple: row.Tuple, Ask: row.ask})
		count := taskOf(receiver, api.Task{For: roundLength + linger, Back: patience}, row)
		count.Count, count.Paths = append(count.Count, row.Tuple), append(count.Paths, row.Trace)
		t.sent += row.probes
	}
	for _, p := range postings {
		l.posted[p.task.ID], r.tasks = p, append(r.tasks, p.task.ID)
		l.orders = append(l.orders, Order{l.Fabric.Devices[p.host].Name, p.task})
	}
	t.round, t.rounds, r.awaited = r, t.rounds+1, len(postings)
	return true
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
