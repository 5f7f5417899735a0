package survey_test

import (
	"testing"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/locate/survey/surveytest"
)

func TestWhichCountsClearASite(t *testing.T) {
	const rival, floor = "agg-0-0-1>tor-0-0-1", 0.025
	for name, c := range map[string]struct {
		places              []string
		from, trains, short float64
		rate                float64
		clears              bool
	}{
		"clean controls":             {[]string{rival, "!" + uplink}, 1, 600, 0, floor, true},
		"too few":                    {[]string{rival, "!" + uplink}, 1, 200, 0, floor, false},
		"they lose too":              {[]string{rival, "!" + uplink}, 1, 600, 8, floor, false},
		"after the fault":            {[]string{rival, "!" + uplink}, 3, 600, 0, floor, false},
		"they cross the place":       {[]string{rival, uplink}, 1, 600, 0, floor, false},
		"a heavy fault may be picky": {[]string{rival, "!" + uplink}, 1, 600, 0, 0.5, false},
	} {
		f := surveytest.New(t, racks, 1)
		f.Book.Counted(survey.Count{Route: f.Path(f.Draw(c.places...), at(0)).Route, During: interval.Of(at(c.from), at(c.from+0.1)), Trains: c.trains, Short: c.short})
		if got := f.Book.Clears(route.LinkSite(f.Link(rival)), route.LinkSite(f.Link(uplink)), c.rate, 1, interval.Of(at(0), at(2))); got != c.clears {
			t.Errorf("%s: %t", name, got)
		}
	}
}
