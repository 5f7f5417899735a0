package collector

import (
	"net/http"
	"testing"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/store"
)

func TestMergedReportsWaitUntilEveryMemberReadsThem(t *testing.T) {
	merged := ingest.Upload{Retired: make(store.Records, 1)}
	if err := checkFormat(merged, leastFormat-1); httpapi.StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("beside an old member, a merged report gets %v", err)
	}
	if checkFormat(merged, leastFormat) != nil || checkFormat(ingest.Upload{}, leastFormat-1) != nil {
		t.Error("a report that all members can apply is refused")
	}
}
