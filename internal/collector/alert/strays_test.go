package alert

import (
	"net/http"
	"testing"
)

func TestAnAlertResolvesThoughAlertmanagerHasAnotherURL(t *testing.T) {
	t.Parallel()
	am, store, other := startAlertmanager(t), newMemory(), newMemory()
	before := Config{Alertmanagers: []string{am.url}}
	stop, stopOther := lead(t, before, store), lead(t, before, other)
	other.put("elsewhere")
	am.notified("elsewhere", "firing")
	stopOther()
	store.put("open")
	store.put("over")
	am.notified("open", "firing")
	am.notified("over", "firing")
	stop()
	store.put("over", closed)
	clear(store.notes) // the new URL reads none of them, and lead counts them
	lead(t, Config{Alertmanagers: []string{behind(t, am, func(*http.Response) error { return nil })}}, store)
	am.notified("over", "resolved")
	am.waitFor("open", "active", state("active"))
	am.waitFor("elsewhere", "active", state("active"))
}
