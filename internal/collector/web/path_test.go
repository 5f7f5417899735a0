package web

import (
	"net/http"
	"net/netip"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
)

func TestThePathViewShowsAFlowsLinksWithTheirFindings(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Open)
	traces := 0
	f.routes = routes{api.PathFlow: func(query url.Values, _ []byte) (any, error) {
		if traces++; query.Get("to") != "web17:22" {
			return nil, &client.Refusal{Status: http.StatusNotFound, Message: "the topology has no host"}
		}
		own, address := f.link("host-0-1-1-0", "tor-0-1-1"), netip.MustParseAddr("192.0.2.1")
		return api.FlowPath{
			Tuple: api.Tuple{Proto: query.Get("proto"), Src: address, Dst: address.Next(), SrcPort: 40000, DstPort: 22},
			From:  "db4", To: "web17", Outcome: api.Harmed, Doubts: []string{"from web17, it was not traced"},
			Forward: []api.Link{own, *f.findings[0].Link}, Reverse: []api.Link{own.Reverse()},
			Findings: []api.Relevant{{Finding: f.findings[0], Bearing: api.OnPath}},
		}, nil
	}}
	b.do(chromedp.EmulateViewport(375, 740))
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/path?proto=udp&from=db4:40000&to=web17:22")
	b.sees(".verdict.loss", "Harmed: udp 192.0.2.1:40000 → 192.0.2.2:22")
	b.sees("[data-key='From db4 to web17'] tr:last-child", "0.031% loss")
	b.sees(".notice", "Not known: from web17")
	b.until("!$('[data-key=\"From web17 to db4\"] .tag') && document.documentElement.scrollWidth <= 375")
	b.screenshot("path")
	b.typeIn("[name=to]", "typo:22"+kb.Enter)
	b.sees(".notice", "No answer: the topology has no host")
	b.until("!$('.verdict') && location.hash.includes('typo')")
	f.change(func() {
		if traces != 2 {
			t.Errorf("two questions cost %d traces", traces)
		}
	})
}
