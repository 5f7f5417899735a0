package alert

import (
	"maps"
	"testing"
	"time"

	"dropsight/internal/api"
)

// backUp returns a function that takes the store back to how it is now.
func (m *memory) backUp() (restore func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	findings, notes, from := maps.Clone(m.findings), maps.Clone(m.notes), m.now()
	return func() {
		m.findings, m.notes, m.gaps = findings, notes, append(m.gaps, api.Gap{From: from, To: m.now()})
	}
}

func TestWebhookHearsOfARestoreOnce(t *testing.T) {
	r := newRig(t)
	events := r.deduplicating(func() bool { return false })
	r.put("a", shortlist)
	r.expect("a firing")
	restore := r.backUp()
	r.put("a", warning)
	r.expect("a updated")
	restore()
	r.failover()
	r.expect("restore restored")
	r.put("a", isolated)
	r.failover()
	if r.expect("a updated"); len(*events) != 4 {
		t.Errorf("the receiver took %d of 4 events for new", len(*events))
	}
	r.receiver.key = "a new receiver"
	r.failover()
	r.expect("a firing")
}

func TestAlertmanagerResolvesWhatARestoreForgot(t *testing.T) {
	t.Parallel()
	am, store, other := startAlertmanager(t), newMemory(), newMemory()
	ours := Config{Alertmanagers: []string{am.url}}
	stop, stopOther := lead(t, ours, store), lead(t, Config{Alertmanagers: []string{am.url}, Labels: []string{"site=fra"}}, other)
	store.put("kept")
	am.notified("kept", "firing")
	restore := store.backUp()
	store.put("forgotten")
	other.put("elsewhere")
	am.notified("forgotten", "firing")
	am.notified("elsewhere", "firing")
	stop()
	stopOther()
	restore()
	lead(t, ours, store)
	am.notified("forgotten", "resolved")
	am.waitFor("kept", "active", state("active"))
	am.waitFor("elsewhere", "active", state("active"))
}

func TestAWebhookThatIsNewerThanTheBackupHearsOfTheRestore(t *testing.T) {
	for _, atBackup := range [][]string{{}, {"am"}, {"old"}} {
		atSite(t, func(s *site) {
			s.flags(atBackup...)
			restore := s.backUp()
			s.flags("am", "hook1", "hook2")
			s.stop()
			restore()
			s.flags("am", "hook1", "hook2")
			s.expect(time.Second, "hook1", "restore restored")
			s.expect(0, "hook2", "restore restored")
			s.flags("am", "hook1", "later")
			s.expect(time.Second, "later", "")
		})
	}
}
