package peer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAPortsSilenceNeverReadsAsItsSwitchs(t *testing.T) {
	for body, want := range map[string]string{
		`{"device": "tor3", "port": "swp9", "by": "kim"}`: "tor3:swp9",
		`{"device": "tor3", "by": "kim"}`:                 "tor3",
	} {
		r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
		if err := foldPort(httptest.NewRecorder(), r); err != nil {
			t.Fatal(err)
		}
		var old struct{ Device, By string } // a leader that knows no ports
		if err := json.NewDecoder(r.Body).Decode(&old); err != nil || old.Device != want || old.By != "kim" {
			t.Errorf("%s is passed on as %+v, %v", body, old, err)
		}
	}
}
