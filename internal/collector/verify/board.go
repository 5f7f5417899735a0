package verify

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
)

// Board holds tasks until agents' heartbeats fetch them, and gathers the results. It is safe for concurrent use.
type Board struct {
	// Wake is called with the hosts that have new tasks. It must be set before Run.
	Wake func(hosts ...string)

	mu     sync.Mutex
	posted map[string][]posting
}

type posting struct {
	task    api.Task
	results chan<- answer
}

type answer struct {
	host   string
	result api.TaskResult
}

// Exchange takes the results in a host's heartbeat, and returns the tasks that it has yet to finish.
func (b *Board) Exchange(host string, results []api.TaskResult) (tasks []api.Task) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range results {
		if p, ok := b.remove(host, r.ID); ok && r.Fits(&p.task) {
			p.results <- answer{host, r}
		}
	}
	for _, p := range b.posted[host] {
		tasks = append(tasks, p.task)
	}
	return tasks
}

func (b *Board) remove(host string, id uint64) (p posting, ok bool) {
	i := slices.IndexFunc(b.posted[host], func(p posting) bool { return p.task.ID == id })
	if i < 0 {
		return p, false
	}
	p = b.posted[host][i]
	if b.posted[host] = slices.Delete(b.posted[host], i, i+1); len(b.posted[host]) == 0 {
		delete(b.posted, host)
	}
	return p, true
}

// Run implements Agents.
func (b *Board) Run(ctx context.Context, tasks map[string]*api.Task, due time.Duration) map[string]api.TaskResult {
	results := map[string]api.TaskResult{}
	if len(tasks) == 0 {
		return results
	}
	answers := make(chan answer, len(tasks))
	b.mu.Lock()
	if b.posted == nil {
		b.posted = map[string][]posting{}
	}
	for host, task := range tasks {
		task.ID = rand.Uint64() >> 11 // exact in any JSON
		b.posted[host] = append(b.posted[host], posting{*task, answers})
	}
	b.mu.Unlock()
	defer b.withdraw(tasks)
	b.Wake(slices.Collect(maps.Keys(tasks))...)

	// A few slow agents are left out. If most are slow, they are waited for.
	overdue, soon, late := false, time.After(due+graceForFew), time.After(due+graceForMost)
	for len(results) < len(tasks) && (!overdue || 4*len(results) < 3*len(tasks)) {
		select {
		case a := <-answers:
			results[a.host] = a.result
		case <-soon:
			overdue = true
		case <-late:
			return results
		case <-ctx.Done():
			return results
		}
	}
	return results
}

func (b *Board) withdraw(tasks map[string]*api.Task) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for host, task := range tasks {
		b.remove(host, task.ID)
	}
}
