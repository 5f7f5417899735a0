package collector

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestARestartDoesNotUndoALaterLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	_, l := c.leader()
	version := func(host string) string { return strings.ReplaceAll(twoHosts, "b,host", host+",host") }
	restart := func(node, host string, age time.Duration, want string) {
		t.Helper()
		c.must(l.consider(offer{Node: node, Age: age, parsed: c.parse(version(host))}))
		if got := c.status().Agents[1].Name; got != want {
			t.Fatalf("%s restarted with the file of %s, and the topology is that of %s, want %s", node, host, got, want)
		}
	}
	for _, node := range []string{"n1", "n2", "n3"} {
		restart(node, "b", 0, "b")
	}
	restart("n1", "second", 0, "second")
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(version("loaded")), nil))
	restart("n2", "second", 0, "loaded")         // written again since, but it is what the load replaced
	restart("n3", "unseen", time.Hour, "loaded") // written before the load
	restart("n2", "b", 0, "b")                   // an edit after the load, back to the first file
}
