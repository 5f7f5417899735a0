package records

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"dropsight/internal/api"
)

func TestALeaderThatKnowsNoPortsIsNotAskedToSilenceTheSwitch(t *testing.T) {
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.PathMutes, strings.NewReader(`{"device":"tor","port":"swp1","by":"kim"}`))
	var old struct{ Device, By string }
	if err := JoinTarget(httptest.NewRecorder(), r); err != nil || json.NewDecoder(r.Body).Decode(&old) != nil || old.Device != "tor:swp1" || old.By != "kim" {
		t.Errorf("it reads %+v: %v", old, err)
	}
}
