package web

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// troubled is a fabric of 322 switches with one of each sort of finding.
func troubled(t *testing.T) *fleet {
	f := newFleet(t, 1, 3, 70, 19, 16, 4)
	path := []string{"host-0-0-3-1", "tor-0-0-3", "agg-0-0-7", "spine-0-7-2", "agg-0-1-7", "tor-0-1-40", "host-0-1-40-5"}
	f.findings = append(f.findings, f.fault("loss-1", api.Loss, 4, path...))
	flips := f.fault("flips-2", api.Corruption, 2, path...)
	flips.Flips = []api.Flip{
		{Layer: "payload", Offset: 41, Bit: 3, Value: 1, Count: 12}, {Layer: "payload", Offset: 1203, Bit: 6, Count: 2},
		{Layer: "ip", Offset: 4, Bit: 0, Count: 1}, {Layer: "ip", Offset: 4, Bit: 0, Value: 1, Count: 3},
	}
	f.findings = append(f.findings, flips)
	shortlist := f.fault("short-3", api.Loss, 1, "host-0-2-60-1", "tor-0-2-60", "agg-0-2-3")
	shortlist.Link, shortlist.Suspects = nil, []api.Link{*shortlist.Link, f.link("tor-0-2-60", "agg-0-2-12")}
	f.findings = append(f.findings, shortlist)
	f.findings = append(f.findings, f.fault("edge-4", api.Delay, 1, "agg-0-0-1", "tor-0-0-50", "host-0-0-50-2"))
	ended := f.fault("old-5", api.Loss, 1, path...)
	ended.State, ended.LastSeen = api.Closed, time.Now().Add(-2*time.Hour)
	ended.Started = ended.LastSeen.Add(-2 * time.Second)
	f.findings = append(f.findings, ended,
		api.Finding{ID: "host-6", State: api.Open, Kind: api.Host, Host: "host-0-2-9-4", Cause: api.Paused, Started: time.Now(), LastSeen: time.Now()})
	queue := f.fault("queue-7", api.Congestion, 1, "host-0-2-20-1", "tor-0-2-20", "agg-0-2-8")
	cable := f.fault("cable-8", api.Loss, 1, "tor-0-1-9", "agg-0-1-14", "spine-0-14-1")
	cable.Severity, cable.Link, cable.Suspects = api.Warning, nil, []api.Link{*cable.Link, f.link("spine-0-14-1", "agg-0-1-14")}
	hole := api.Finding{
		ID: "hole-9", State: api.Open, Kind: api.Unknown, Cause: api.Unlocated, Severity: api.Critical, From: 9, Started: time.Now(), LastSeen: time.Now(),
		Unreachable: []api.Reach{{From: "tor-0-0-1", To: "tor-0-2-2"}},
	}
	f.findings = append(f.findings, queue, cable, hole)
	f.findings[0].BySize, f.findings[0].Sizes = true, []api.SizeLoss{{MinBytes: 64, MaxBytes: 1400}, {MinBytes: 1401, MaxBytes: 1500, Harmed: 36, LossRate: 0.02}}
	f.status.Agents[8].State, f.status.Pauses = "paused", []api.Pause{{Device: f.status.Agents[8].Name, By: "Kim", Note: "benchmark", Since: time.Now()}}
	f.latency = api.Latency{Racks: f.fabric.Racks[:12], ByRack: []api.RackLatency{{To: -1, P50MS: 0.11, P99MS: 0.42, Reached: 1, Samples: 90}}}
	for i := range 12 * 12 {
		f.latency.Pairs = append(f.latency.Pairs, api.RackLatency{From: i / 12, To: i % 12, P50MS: 0.1, P99MS: 0.2 + float64(i%12/11*5), Reached: 1, Samples: 9})
	}
	f.latency.Pairs[14] = api.RackLatency{From: 1, To: 2}
	f.status.Agents[7].State, f.status.Notices = "silent", []string{"agg-0-2-5 answers no traces, so faults next to it get a shortlist."}
	for i, port := range f.fabric.Ports {
		if port.FromDevice == "tor-0-2-69" && strings.HasPrefix(port.ToDevice, "agg") {
			f.fabric.Ports[i].Rate, f.fabric.Ports[i].Floor, f.fabric.Ports[i].Unwatched = 9000, 0.001, port.ToDevice == "agg-0-2-0"
		}
	}
	for from := range f.fabric.Racks {
		if from%3 > 0 {
			f.fabric.Loss = append(f.fabric.Loss, api.RackLoss{From: from, To: 110, Lost: 1 + from%4, Rate: 4e-5 * float64(1+from%4)})
		}
	}
	return f
}

// arrowPoints checks that an arrowhead touches the second device's cell, and its tail the first's.
const arrowPoints = `$$('.fault.certain').some((g) => {
	const near = (x, y, name) => {
		const r = $('[data-device="' + name + '"]').getBoundingClientRect();
		return x > r.left - 9 && x < r.right + 9 && y > r.top - 9 && y < r.bottom + 9;
	};
	const [frame, head, tail] = [$('.overlay').getBoundingClientRect(), g.querySelector('path').getScreenCTM(), g.querySelector('line')];
	return near(frame.x + tail.x1.baseVal.value, frame.y + tail.y1.baseVal.value, %q) && near(head.e, head.f, %q);
})`

func TestFromAlertToPort(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), troubled(t)
	g := f.serve(t, creds.Operator)
	link := strings.Split(g.URL(), "#")[0] + "#/findings/loss-1"
	b.open(link)
	b.sees("#outage", "not signed in")
	b.open("about:blank")
	b.open(g.URL())
	b.sees(".verdict h1", "4 faults open")
	b.sees(".verdict p", "3 warnings open")
	b.sees(`[data-key=Faults] tr`, "Somewhere from tor-0-0-1 to tor-0-2-2")
	b.until("$$('[data-key=Warnings] .harm.warn').length === 3 && !$('[data-key=Warnings] .loss')")
	b.sees(".notice", "by Kim: benchmark")
	b.until("!location.href.includes('token')")
	b.until("$$('.cell:not(.host)').length === 322 && $$('.cell.thin').length === 1 && $$('.blocks.several > .block').length === 3")
	b.until(arrowPoints, "agg-0-1-7", "tor-0-1-40")
	b.until(arrowPoints, "agg-0-0-7", "spine-0-7-2")
	b.until(arrowPoints, "tor-0-0-50", "host-0-0-50-2")
	b.until("$$('.fault.shortlist').length === 2 && $$('.callout').length === 6")
	b.until("$$('.card').filter((c) => c.textContent.includes('host-0-2-9-4')).map((c) => c.querySelector('h2').textContent).join() === 'Host trouble and unknowns'")
	b.sees(".notice", "answers no traces")
	b.sees(".card", "Others that closed in the last day")
	b.screenshot("now")

	b.open("about:blank")
	b.open(link) // no token in it
	b.sees(".port:first-child", "agg-0-1-7"+f.findings[0].Link.FromPort)
	b.sees(".port:last-child", "tor-0-1-40"+f.findings[0].Link.ToPort)
	b.sees(".harm", "0.031%")
	b.sees(".facts", "0.019% to 0.048%")
	b.sees("tr", "1,401 to 1,500 bytes362%")
	b.sees(".rivals", "7 of 19")
	b.sees(".timeline", "found after 3.2 s")
	b.until("$$('.path')[0].querySelectorAll('.blamed').values().map((e) => e.textContent).toArray().join('') === 'agg-0-1-7 → tor-0-1-40'")

	b.click("summary")
	f.change(func() { f.findings[0].Tuples = f.findings[0].Tuples[1:] })
	b.sees("details[open] summary", "1 more five-tuple")

	b.click(".hero .primary")
	b.typeIn("dialog [name=by]", "Ines")
	b.typeIn("dialog [name=note]", "draining")
	b.screenshot("dialog")
	b.click("dialog .primary")
	b.sees(".facts", "by Ines: draining")
	b.press("Silence")
	b.click("dialog .primary")
	b.sees(".status", "silenced")
	b.visit("#/silences")
	b.sees("td", "agg-0-1-7:"+f.findings[0].Link.FromPort)
	b.press("Lift")
	b.typeIn("dialog [name=note]", "optic changed")
	b.click("dialog .primary")
	b.sees(".note", "Nothing is silenced")
	b.sees("[data-key=Ended] td", "by Ines: optic changed")
}

func TestEveryView(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	b.open(troubled(t).serve(t, creds.Viewer).URL())
	for _, view := range []struct{ route, selector, text string }{
		{"findings/flips-2", `.flipped[title="Byte 41, bit 3: 0→1 12 times"]`, "12"},
		{"findings/flips-2", ".harm", "payload byte 41, bit 3: 0→1"},
		{"findings/cable-8", ".hero.warn .cable:has(.both)", "spine-0-14-1"},
		{"findings/queue-7", ".hero.warn .harm", "Congestion"},
		{"findings/hole-9", ".stack:has(.hero.loss) td", "tor-0-2-2"},
		{"findings/short-3", "h1", "One of these 2 links"},
		{"findings/host-6", ".caveat", "No link is blamed"},
		{"findings/none", ".notice", "no such finding"},
		{"history?kind=delay", "tbody", "host-0-0-50-2"},
		{"hosts", "td", "silent"},
		{"hosts", "[data-key=Pauses] td", "benchmark"},
		{"coverage", ".note", "16 of"},
		{"coverage", "tr", "9,00031,000unwatched"},
		{"latency", "tbody tr:first-child", "tor-0-0-1tor-0-0-2––0%"},
		{"silences", "button:disabled", "Silence"},
		{"loss", "td", "0.016%"},
	} {
		b.visit("#/" + view.route)
		b.sees(view.selector, view.text)
		b.screenshot(fileName(view.route))
	}
	// The sender is the row.
	b.until("((alpha) => alpha(110, 1) && !alpha(1, 110))((x, y) => $('canvas').getContext('2d').getImageData(x, y, 1, 1).data[3])")
}

func TestNothingIsOutOfViewOnAPhone(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), troubled(t)
	f.mutes = []api.Mute{{Device: "agg-0-1-7", Port: "swp41", Until: time.Now().Add(time.Hour), By: "Ines", Note: strings.Repeat("new optics, ", 9)}}
	b.do(chromedp.EmulateViewport(375, 740), chromedp.Func(darkMode))
	b.open(f.serve(t, creds.Operator).URL())
	for _, view := range [][2]string{
		{"", ".callout"}, {"findings/flips-2", ".tuple"}, {"silences", "td button"}, {"history", "td .tag"}, {"between", "form button"}, {"link?device=agg-0-1-7&port=swp41", "td button"},
	} {
		b.visit("#/" + view[0])
		b.until("$(%q) && $$('nav a, button, .tag, .tuple, .stop, .end').every((e) => e.getBoundingClientRect().right <= 375)", view[1])
		b.until("document.documentElement.scrollWidth <= 375")
		b.screenshot("phone-" + fileName(view[0]))
	}
}

func fileName(route string) string {
	return strings.NewReplacer("/", "-", "?", "-", "&", "-").Replace(route)
}

func darkMode(ctx context.Context, _ *chromedp.Target) error {
	_, err := chromedp.Call(ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}},
	})
	return err
}

func TestNoStaleAllClear(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), newFleet(t, 1, 2, 3, 2, 4, 2)
	b.open(f.serve(t, creds.Viewer).URL())
	for _, failure := range []*bool{&f.down, &f.hung} {
		b.sees(".verdict.good", "No faults open")
		f.change(func() { *failure = true })
		b.sees("#outage", "cannot be reached")
		b.until("!$('.verdict.good') && document.title.startsWith('State unknown')")
		b.screenshot("unreachable")
		f.change(func() { f.down = false })
	}
}

func TestNoAllClearWithoutAgents(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), newFleet(t, 1, 2, 3, 2, 4, 2)
	for i := range f.status.Agents {
		f.status.Agents[i].State = "silent"
	}
	b.open(f.serve(t, creds.Viewer).URL())
	b.sees(".verdict.warn", "not being watched")
}

func TestBriefFaultsStayInViewUntilAcknowledged(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 15, api.Closed)
	acknowledge := func(findings []api.Finding) {
		f.change(func() {
			for i := range findings {
				findings[i].Acknowledged = &api.Acknowledgement{By: "Ines"}
			}
		})
	}
	b.open(f.serve(t, creds.Viewer).URL())
	b.sees(".verdict.warn", "15 faults closed in the last hour")
	b.until(arrowPoints, "tor-0-1-1", "agg-0-1-3")
	acknowledge(f.findings[2:])
	b.sees(".verdict.warn", "2 faults closed")
	acknowledge(f.findings)
	b.sees(".verdict.good", "No faults open")
}

func TestNamesStayText(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror=alert(1)>"'&amp;`
	b, f := newBrowser(t), newFleet(t, 1, 1, 2, 2, 2, 0)
	f.fabric.Devices = append(f.fabric.Devices, api.FabricDevice{Name: markup, Tier: 2})
	f.fabric.Ports = append(f.fabric.Ports, api.FabricPort{Link: api.Link{FromDevice: "tor-0-0-0", FromPort: markup, ToDevice: markup, ToPort: "p"}})
	finding := f.fault("a/b?c#d", api.Loss, 1, "host-0-0-0-0", "tor-0-0-0", markup)
	finding.Why, finding.Acknowledged = markup, &api.Acknowledgement{By: markup, Note: markup}
	f.findings, f.status.Notices = []api.Finding{finding}, []string{markup}
	b.open(f.serve(t, creds.Viewer).URL())
	for _, selector := range []string{".row-link", ".cell", ".callout", ".notice", ".tag"} {
		b.sees(selector, markup)
	}
	b.click(".row-link")
	for _, selector := range []string{".port", ".facts", ".path", ".card > p"} {
		b.sees(selector, markup)
	}
	b.until("!$('main img')")
	b.click(".port-name")
	b.sees(".cable:has(.both)", markup)
	b.sees(".row-link", markup)
	b.until("!$('main img')")
}

func TestPictureAtEverySize(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	for _, f := range []*fleet{newFleet(t, 1, 3, 2, 2, 4, 2), newFleet(t, 3, 4, 17, 1, 4, 4), newFleet(t, 6, 5, 68, 1, 16, 4)} {
		f.findings = append(f.findings, f.fault("up", api.Loss, 1, "host-0-1-1-0", "tor-0-1-1", "agg-0-1-3"))
		f.findings = append(f.findings, f.fault("down", api.Loss, 1, "agg-0-0-0", "spine-0-0-1", "agg-0-2-0"))
		whole := f.fault("switch", api.Loss, 1, "agg-0-0-2", "spine-0-2-1", "agg-0-2-2")
		whole.Link, whole.Device, whole.Suspects = nil, "spine-0-2-1", []api.Link{*whole.Link}
		f.findings = append(f.findings, whole)
		switches := len(slices.DeleteFunc(slices.Clone(f.fabric.Devices), func(d api.FabricDevice) bool { return d.Tier == 0 }))
		b.open(f.serve(t, creds.Viewer).URL())
		b.until("$$('.cell').length === %d && $('.fabric').offsetHeight < 1000 && $$('.callout:not(.brief)').length === 3", switches)
		b.until(arrowPoints, "tor-0-1-1", "agg-0-1-3")
		b.typeIn(".card-head input", "HOST-0-2-0-0")
		b.until("$$('.sought').map((e) => e.dataset.device).join() === 'tor-0-2-0'")
		b.screenshot(fmt.Sprint("switches-", switches))
	}
}
