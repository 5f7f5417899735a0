package alert

import (
	"testing"

	"dropsight/internal/api"
)

func TestAShortlistThatGainsALinkIsAnotherPlace(t *testing.T) {
	r := newRig(t)
	for _, step := range []struct {
		ports []string
		want  string
	}{
		{[]string{"swp1", "swp2", "swp3"}, "a firing"},
		{[]string{"swp2", "swp1"}, ""},
		{[]string{"swp1", "swp2", "swp3"}, ""},
		{[]string{"swp4", "swp5"}, "a updated"},
		{[]string{"swp5", "swp6"}, "a updated"},
		{[]string{"swp1", "swp4"}, ""},
	} {
		r.put("a", func(f *api.Finding) {
			f.Link, f.Suspects = nil, nil
			for _, port := range step.ports {
				f.Suspects = append(f.Suspects, uplink(port))
			}
		})
		r.expect(step.want)
		r.failover()
		r.expect("")
	}
}
