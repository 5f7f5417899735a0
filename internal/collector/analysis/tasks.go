package analysis

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/locate/seam"
)

// taskKeeps is how long a task waits for its agent. The other hosts of its round have finished by then.
const taskKeeps = 200 * time.Millisecond

type task struct {
	api.Task
	posted time.Duration
}

// post leaves tasks for their agents' next heartbeats, and asks for those.
func (a *Analysis) post(orders []seam.Order) {
	if len(orders) == 0 {
		return
	}
	now := clock.Mono()
	var hosts []string
	a.mu.Lock()
	if a.tasks == nil {
		a.tasks = map[string][]task{}
	}
	maps.DeleteFunc(a.tasks, func(_ string, tasks []task) bool { return now-tasks[len(tasks)-1].posted > taskKeeps })
	for _, o := range orders {
		a.tasks[o.Host], hosts = append(a.tasks[o.Host], task{o.Task, now}), append(hosts, o.Host)
	}
	a.mu.Unlock()
	slices.Sort(hosts)
	a.Wake(slices.Compact(hosts)...)
}

// Tasks returns, once, those that the locator has for a host.
func (a *Analysis) Tasks(host string) (fresh []api.Task) {
	now := clock.Mono()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.tasks[host] {
		if now-t.posted <= taskKeeps {
			fresh = append(fresh, t.Task)
		}
	}
	delete(a.tasks, host)
	return fresh
}
