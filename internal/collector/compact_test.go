package collector

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term"
	"dropsight/internal/must"
)

func TestReportsAreSavedCompactlyAndListedAsTheyCame(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	_, l := c.leader()
	c.eventually("format 8 is in force", func() bool {
		return min(c.nodes[0].running.node.Format(), c.nodes[1].running.node.Format(), c.nodes[2].running.node.Format()) >= store.Format8
	})
	sent, wall := reportsOf(1, 20), time.Unix(1_800_000_000, 123_456_789).UTC()
	for i := range sent {
		tuple := api.Tuple{Src: netip.MustParseAddr("198.18.0.4"), Dst: netip.MustParseAddr("198.18.0.2"), Proto: "udp", SrcPort: uint16(i)}
		hit := api.Hit{Kind: api.Loss, Tuple: tuple, Size: 100, Trains: 1, Sent: 128, Harmed: 1, At: 1e12, Wall: wall}
		sent[i].At, sent[i].Wall, sent[i].Hits = 1e12, wall, []api.Hit{hit, hit, hit}
	}
	c.must(c.agent.Upload(t.Context(), sent))
	c.must(c.agent.Upload(t.Context(), sent))
	var listed []api.Report
	for _, saved := range c.reports() {
		listed = append(listed, saved.Report)
	}
	if !reflect.DeepEqual(listed, sent) {
		t.Errorf("listed %+v", listed)
	}
	totals, err := term.View(l.Term, store.ReadTotals)
	if asCBOR := int64(len(must.Get(api.Marshal(sent)))); err != nil || totals.ReportBytes > asCBOR/2 {
		t.Errorf("%d bytes of CBOR take %d: %v", asCBOR, totals.ReportBytes, err)
	}
}

func TestAReportStaysCBORForOlderMembersAndForNewerFields(t *testing.T) {
	known := map[string]any{"id": api.ReportID{Run: 1, N: 1}, "agent": "a", "at": 7}
	newer := map[string]any{"id": api.ReportID{Run: 1, N: 1}, "agent": "a", "from_a_later_version": 7}
	for format, report := range map[int]any{store.Format7: known, store.Format8: newer} {
		data := must.Get(api.Marshal(report))
		body := append([]byte("\xa1\x67reports\x81"), data...)
		u, err := parserFor(format, nil)(body, true, func(*api.Report) error { return nil })
		if err != nil || !bytes.HasSuffix(u.Records, data) {
			t.Errorf("in format %d, %x is saved as %x: %v", format, data, u.Records, err)
		}
	}
}
