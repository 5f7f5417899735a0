package topology

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func TestMalformedFilesWithinTheSizeLimitCostLittleMemory(t *testing.T) {
	const size = 60 << 20
	fill := func(text string) string { return strings.Repeat(text, size/len(text)) }
	for name, c := range map[string]struct {
		text func() string
		want string
	}{
		"a wide row":           {func() string { return sample + fill(",") }, "line 8: a row is longer"},
		"a wide header":        {func() string { return fill(",;\t|") }, "no header line"},
		"a row of short lines": {func() string { return sample + fill(",,,,,,,,\"\n\"") }, "line 8: a row is longer"},
		"an open quote":        {func() string { return sample + `"` + fill("a,host,b\n") }, "missing quote"},
		"tiny rows":            {func() string { return heading + fill("a,host,b\n") }, "more rows than the limit"},
	} {
		data := []byte(c.text())
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse(data)
		runtime.ReadMemStats(&after)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v", name, err)
		}
		if used := after.TotalAlloc - before.TotalAlloc; used > 1<<30 {
			t.Errorf("%s: %d MiB were allocated", name, used>>20)
		}
	}
	parse(t, sample+strings.Repeat("\r\n", 1<<20)+"tor4,switch,lo\n") // blank lines are no row
}

func numbered(n int, format string) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

func TestLimitsOnDevices(t *testing.T) {
	for rows, want := range map[string]string{
		numbered(maxSwitches, "s%d,switch,lo\n"):                    "more switches than the limit",
		numbered(maxHostCables, "web17,host,p%[1]d,,tor3,p%[1]d\n"): "web17 has more cables than the limit",
		"db,host,a,10.0.0.1,,,red\ndb,host,b,10.0.0.1,,,blue\n":     "10.0.0.1 is in the VRF blue here, and in red",
	} {
		if _, err := Parse([]byte(strings.Replace(sample, "peer_port", "peer_port,vrf", 1) + rows)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// The collectors store a topology as its CSV, and every later leader must be able to read that.
func TestAFileThatDoublesWhenWrittenIsCaught(t *testing.T) {
	long := strings.Repeat("p", 240)
	topo := parse(t, heading+"b,switch,lo\n"+numbered(70_000, "a,switch,"+long+"%[1]d,,b,"+long+"%[1]d\n"))
	if err := topo.CheckSize(); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
	if err := parse(t, sample).CheckSize(); err != nil {
		t.Error(err)
	}
}

func TestCompare(t *testing.T) {
	next := strings.NewReplacer("web18", "web19", "198.19.200.3", "198.19.200.9", "web17", "WEB17").Replace(sample)
	const want = "{{[web19] [web18]} {[] []} {[tor3:swp2 to web19:eth0] [tor3:swp2 to web18:eth0]} {[tor3:lo 198.19.200.9] [tor3:lo 198.19.200.3]}}"
	if got := fmt.Sprint(Compare(parse(t, sample), parse(t, next))); got != want {
		t.Errorf("got %s", got)
	}
}
