package recorder

import (
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestCollectorsInUseAreSentNothing(t *testing.T) {
	for name, answers := range map[string]map[string]any{
		"a saved report": {api.PathReports: []api.SavedReport{{Seq: 1}}},
		"a live agent":   {api.PathStatus: api.Status{Agents: []api.AgentStatus{{State: "never-seen"}, {State: "probing"}}}},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := clienttest.NewFleet(t)
			address := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet {
					t.Errorf("got %s %s", r.Method, r.URL)
				}
				_ = json.NewEncoder(w).Encode(answers[r.URL.Path])
			})
			_, err := Start(t.Context(), Config{Nodes: []string{address}, Credentials: filepath.Dir(fleet.Path(creds.Agent)), Rate: 10})
			if !errors.Is(err, errInUse) {
				t.Errorf("got %v", err)
			}
		})
	}
}
