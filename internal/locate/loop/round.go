package loop

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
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
		l.close(r)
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
		count.Count = append(count.Count, row.Tuple)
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

// close frees a round's hosts, and returns the rows that both vouch for, and that have kept the paths of their surveys.
// Switches may leave a trace unanswered. Such a row is taken to have kept its path if no other has moved.
func (l *Loop) close(r *round) (measured []*row) {
	for _, id := range r.tasks {
		delete(l.posted, id)
	}
	moved := false
	for _, row := range r.rows {
		sender, receiver := l.endsOf(row)
		l.hosts[sender].sends -= row.probes
		l.hosts[receiver].receives -= row.probes
		if row.sent == nil {
			continue
		}
		trace := row.sent.Paths[row.sentAt]
		after, _ := l.Fabric.Trace(row.Tuple, &trace)
		_, forks := l.Fabric.Fork(row.Route, after.Route)
		kept := after.Conflict == nil && !forks && !slices.ContainsFunc(row.Route.Way.Links, func(c route.Crossing) bool { return after.Way.P(c.Link) == 0 })
		row.confirmed, moved = kept && len(after.Way.Links) <= len(row.Route.Way.Links), moved || !kept
		if trace.At = l.now.Add(-linger); after.Conflict == nil && (row.confirmed || !kept) {
			l.Surveys.Add(&survey.Path{Tuple: row.Tuple, Trace: trace, Route: after.Route, Chosen: true})
		}
		if !kept || row.counted == nil || !row.sent.Vouched || !row.counted.Vouched || row.count().Due == 0 || row.count().Detoured {
			continue
		}
		if measured = append(measured, row); row.count().Short > 0 {
			row.firstLoss = r.began.Add(roundLength * time.Duration(row.count().FirstShort) / time.Duration(row.count().Due))
			l.losses = append(l.losses, Loss{Route: row.Route, At: row.firstLoss, Baseline: l.Baseline(row.Route)})
		}
	}
	return slices.DeleteFunc(measured, func(r *row) bool { return moved && !r.confirmed })
}

func (r *row) count() *api.BurstCount { return &r.counted.Counted[r.countedAt] }

// covered reports whether both hosts' drop counters were fresh enough to speak for the round.
func (r *row) covered() bool { return r.sent.Covered && r.counted.Covered }
