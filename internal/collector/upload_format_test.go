package collector

import (
	"net/http"
	"testing"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
)

func TestReportsWaitUntilEveryMemberReadsThem(t *testing.T) {
	if err := checkFormat(store.Format6); httpapi.StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("beside an old member, a report gets %v", err)
	}
	if checkFormat(store.Format7) != nil {
		t.Error("a report that all members can apply is refused")
	}
}
