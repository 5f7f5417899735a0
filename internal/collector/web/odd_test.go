package web

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func TestAnOddAddressGetsAnAnswer(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Open)
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/findings/%zz")
	b.sees(".notice", "no such finding")
	b.visit("#/between?a=+&b=web17")
	b.sees(".note", "Give two hosts")
}

func TestAFourthTabLoadsWhileTheCollectorsHang(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Open)
	url := f.serve(t, creds.Viewer).URL()
	newTab := func() *browser {
		ctx, closeTab := chromedp.NewContext(b.ctx)
		t.Cleanup(closeTab)
		tab := &browser{t, ctx}
		tab.open("about:blank")
		return tab
	}
	for _, tab := range []*browser{b, newTab(), newTab()} {
		tab.open(url)
		tab.sees(".verdict", "1 fault open")
	}
	fourth := newTab()
	f.change(func() { f.hung = true })
	time.Sleep(7 * time.Second) // by then each tab has asked for all that it shows
	// A tab gives up its first requests after 10 s, so the page must load without a connection of theirs.
	soon, cancel := context.WithTimeout(fourth.ctx, 10*time.Second)
	defer cancel()
	(&browser{t, soon}).open(url)
	fourth.sees("#outage", "cannot be reached")
}
