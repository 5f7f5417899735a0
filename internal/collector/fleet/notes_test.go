package fleet

import (
	"errors"
	"net/http"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/store/kv"
)

func TestANodeThatCannotReadAClaimTakesNoReport(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	must(t, m.awaitOrders())
	notes := m.newNoteReader()
	check, err := m.reportCheck(identity.Caller{}, notes, new(uint64))
	must(t, err)
	notes.view = func(func(*kv.Tx) error) error { return errors.New("reopening") }
	err = check(&api.Report{ID: api.ReportID{Run: 1, N: 1}, Agent: "a"})
	if httpapi.StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("it gives %v", err)
	}
}
