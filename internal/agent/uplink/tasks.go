package uplink

import (
	"slices"

	"dropsight/internal/api"
)

// maxTasks is more than the collectors give an agent at once.
const maxTasks = 64

// tasks are the agent's parts in link tests, on their way to the probe loop and back. Uplink.mu guards them.
type tasks struct {
	fresh   []api.Task
	known   []uint64 // the latest ids, since a task is repeated until its result is in
	results []api.TaskResult
}

func (t *tasks) add(offered []api.Task) {
	for _, task := range offered {
		if !slices.Contains(t.known, task.ID) && len(t.fresh) < maxTasks {
			t.fresh, t.known = append(t.fresh, task), append(t.known, task.ID)
		}
	}
	t.known = slices.Delete(t.known, 0, max(0, len(t.known)-maxTasks))
}

// ExchangeTasks sends the results at once, and returns the tasks that have come since the last call.
func (u *Uplink) ExchangeTasks(results []api.TaskResult) (fresh []api.Task) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(results) > 0 {
		u.tasks.results = append(u.tasks.results, results...)
		u.beatNow.raise()
	}
	fresh, u.tasks.fresh = u.tasks.fresh, nil
	return fresh
}
