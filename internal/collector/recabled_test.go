package collector

import (
	"net/http"
	"testing"

	"dropsight/internal/api"
)

func TestASilencedPortThatIsCabledAnewCoversBothCables(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: "tor:swp3", Seconds: 600}, nil))
	_, l := c.leader()
	before, err := l.manager.Topology(t.Context())
	c.must(err)
	host, _ := before.Named("c")
	pulled := api.Finding{Link: new(before.API(before.Devices[host].In[0]))}
	before.Identify(&pulled)

	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(twoHosts), nil))
	c.load("c,host", "d,host", addrC.String(), "198.18.9.2")
	mutes, err := alertStore{l}.Mutes(t.Context())
	c.must(err)
	if !pulled.SilencedBy(mutes) {
		t.Error("the finding of the cable that was pulled pages")
	}
	if hosts := c.silencedHosts(); hosts != "d" {
		t.Errorf("the cables of %q are silenced", hosts)
	}
}
