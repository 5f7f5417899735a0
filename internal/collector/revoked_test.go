package collector

import (
	"net/http"
	"strings"
	"testing"

	"dropsight/internal/api"
)

func TestALoadSaysWhichNewHostItRevokes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.revokeOrLift("c", false)
	c.revokeOrLift("a", false)
	c.load("c,host,eth0,"+addrC.String()+",tor,swp3\n", "")
	var loaded api.TopologyLoaded
	file := strings.NewReplacer("c,host", "web9,host", "a,host", "z,host").Replace(threeHosts)
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(file), &loaded))
	if len(loaded.Revoked) != 1 || loaded.Revoked[0] != "web9" {
		t.Errorf("it names %q", loaded.Revoked)
	}
}
