package web

import (
	"bytes"
	"cmp"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/must"
	"dropsight/internal/render"
)

func reviewOf(f *fleet, by string) *api.Review {
	place := api.PlaceReview{
		Link: f.findings[0].Link, Findings: []string{"f0"}, Episodes: 3, HarmedSeconds: 600,
		LossRate: 0.002, Rates: []float64{0, 0.0005, 0, 0.004}, Growth: 8,
	}
	group := api.GroupReview{
		Name: "<east>", Hosts: 1330, BadMinutes: 10, GoodMinutes: 5000, UnwatchedMinutes: 750, RoundTrips: 9, P50MS: 0.12, P99MS: 0.9,
		Bad: []int{0, 1, 0, 9}, Unwatched: []int{750, 0, 0, 0},
	}
	return &api.Review{
		Since: time.Now().AddDate(0, 0, -4), Until: time.Now(), By: by, Columns: []string{"cluster", "room"}, Step: 86400, Places: 1,
		Groups: []api.GroupReview{group}, Worst: []api.PlaceReview{place}, Repeats: []api.PlaceReview{}, Worsening: []api.PlaceReview{place},
	}
}

const reviewPlots = "$$('rect.bad').filter((r) => r.getBoundingClientRect().height > 1).length === 6"

func TestTheReviewViewPlotsGroupsAndPlaces(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Closed)
	f.routes = routes{api.PathReview: func(query url.Values, _ []byte) (any, error) {
		return reviewOf(f, cmp.Or(query.Get("by"), "cluster")), nil
	}}
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/review")
	b.sees("[data-key=Minutes] tr", "<east>1,330105,0007500.12 ms0.9 ms")
	b.sees("[data-key='Getting worse'] tr", "0.2%10 min38.0×")
	b.until(reviewPlots)
	b.screenshot("review")
	b.click("a[href$=room]")
	b.sees("th", "room")
	b.click("[data-key=Worst] .row-link")
	b.sees(".facts", "f0")
}

func TestAReviewsFileNeedsNothingElse(t *testing.T) {
	t.Parallel()
	b, path := newBrowser(t), filepath.Join(t.TempDir(), "review.html")
	var page bytes.Buffer
	must.Get(0, render.ReviewHTML(&page, reviewOf(small(t, 1, api.Closed), "cluster")))
	must.Get(0, os.WriteFile(path, page.Bytes(), 0o600))
	b.open("file://" + path)
	b.sees("td", "<east>")
	b.sees("td", "8x")
	b.until(reviewPlots + " && !$('script, link, img')")
	b.screenshot("review-file")
}

func TestTheReviewViewListsFaintLossThatHasNoFinding(t *testing.T) {
	t.Parallel()
	b, f := newBrowser(t), small(t, 1, api.Closed)
	f.routes = routes{api.PathReview: func(url.Values, []byte) (any, error) {
		r := reviewOf(f, "cluster")
		r.Faint = []api.PlaceReview{{
			Link: f.findings[0].Link, Findings: []string{}, HarmedSeconds: 7200, LossRate: 2e-6, Rates: []float64{0, 1e-6, 3e-6, 0},
		}}
		return r, nil
	}}
	b.open(f.serve(t, creds.Viewer).URL())
	b.visit("#/review")
	b.sees("[data-key='Faint loss'] tr", "0.0002%2 h")
	b.until("!$(\"[data-key='Faint loss'] .row-link\")")
}
