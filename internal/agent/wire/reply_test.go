package wire_test

import (
	"slices"
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/agent/wire/wiretest"
	"dropsight/internal/api"
)

func TestAReplyMayNameItsLAGMember(t *testing.T) {
	addrs := families[0]
	reply := wiretest.TimeExceeded(addrs[1].Next(), wire.TraceProbe(ports.Slot(addrs[0], addrs[1], 1).Tuple, 0, 3))
	reply = append(append(reply, make([]byte, 20+8+128-len(reply))...), 0x20, 0, 0, 0)
	object := func(role byte, name string) []byte { // with an index, a name and an MTU
		return slices.Concat([]byte{0, 20, 2, role<<6 | 0x0b, 0, 0, 0, 7, 8}, []byte(name + "\x00\x00\x00\x00")[:7], []byte{0, 0, 5, 220})
	}
	lag, member, outgoing := object(0, "bond0"), object(1, "Swp12"), object(2, "swp1")
	for _, c := range []struct {
		objects []byte
		want    api.PortTag
	}{
		{slices.Concat(outgoing, lag), api.TagOf("bond0")}, {slices.Concat(lag, member), api.TagOf("swp12")},
		{slices.Concat(member, lag), api.TagOf("swp12")}, {outgoing, 0}, {member[:12], 0},
	} {
		if got, ok := wire.ParseReply(slices.Concat(reply, c.objects)); !ok || got.Port != c.want {
			t.Errorf("%x gives %+v", c.objects, got)
		}
	}
}
