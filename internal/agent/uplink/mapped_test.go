package uplink

import (
	"reflect"
	"testing"

	"dropsight/internal/api"
)

func TestNewsThatWaitsForASlowHeartbeatIsNotLost(t *testing.T) {
	news := func(whole bool, ids ...api.MapID) *api.MapNews {
		n := &api.MapNews{Whole: whole, Through: api.Instant(ids[len(ids)-1])}
		for _, id := range ids {
			n.Tuples = append(n.Tuples, api.TupleNews{ID: id})
		}
		return n
	}
	for _, c := range []struct{ first, second, want *api.MapNews }{
		{news(false, 1), news(false, 2), news(false, 1, 2)},
		{news(true, 1), news(false, 2), news(true, 1, 2)},
		{news(false, 1), news(true, 2), news(true, 2)},
	} {
		u := &Uplink{beatNow: newSignal()}
		u.Beat(api.Heartbeat{Mapped: c.first}, 0)
		u.Beat(api.Heartbeat{Mapped: c.second}, 0)
		if got, again := u.takeStatus("").Mapped, u.takeStatus("").Mapped; !reflect.DeepEqual(got, c.want) || again != nil {
			t.Errorf("sent %+v and then %+v, not %+v", got, again, c.want)
		}
	}
}
