package fleet

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestARestartDoesNotUndoALaterLoad(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	version := func(host string) string { return strings.ReplaceAll(twoHosts, "b,host", host+",host") }
	restart := func(node, host string, age time.Duration, want string) {
		t.Helper()
		must(t, m.Consider(Offer{Node: node, Age: age, parsed: parse(t, version(host))}))
		if got := m.orders.Load().nameOf(m.Scope().Hosts[1]); got != want {
			t.Fatalf("%s restarted with the file of %s, and the topology is that of %s, want %s", node, host, got, want)
		}
	}
	for _, node := range []string{"n1", "n2", "n3"} {
		restart(node, "b", 0, "b")
	}
	restart("n1", "second", 0, "second")
	must(t, m.ServeLoadTopology(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, api.PathTopology, strings.NewReader(version("loaded")))))
	restart("n2", "second", 0, "loaded")         // written again since, but it is what the load replaced
	restart("n3", "unseen", time.Hour, "loaded") // written before the load
	restart("n2", "b", 0, "b")                   // an edit after the load, back to the first file
}
