package fleet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/peer"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/known"
)

func TestASilenceFollowsARenamingThatAnOlderLeaderTook(t *testing.T) {
	t.Parallel()
	node, now := termtest.StartIn(t, 5)
	// Version 0.4.0 overwrites the topology, and keeps no record of a renamed switch.
	must(t, now.SetNote(topologyNote, []byte(twoHosts)))
	silence := api.Mute{Device: "tor", Since: now.Wall(), Until: now.Wall().Add(time.Hour)}
	must(t, now.Change(store.Change{Silence: &silence}))
	must(t, now.SetNote(topologyNote, []byte(strings.ReplaceAll(twoHosts, "tor", "leaf"))))

	m := manage(t, &Node{Peers: peer.Client{Node: node, Address: termtest.Address, Log: now.Log}}, now)
	mutes, err := (&records.Service{Term: now, Topology: m.Topology}).MutesByPresentName(t.Context())
	if must(t, err); len(mutes) != 1 {
		t.Fatalf("the silences are %+v", mutes)
	}
	if mutes[0].Device != "leaf" {
		err = fmt.Errorf("the silence is on %s", mutes[0].Device)
	}
	known.Expect(t, "old-leader-renames", "^the silence is on tor$", err)
}
