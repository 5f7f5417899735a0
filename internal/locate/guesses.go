package locate

import (
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
)

// testGuesses has faults on parallel cables show whether their far switches answer from the ingress port.
// If one does, harm keeps to the cable that its answers show. If not, harm seems to be spread over the bundle.
func (l *Locator) testGuesses(w *weighing, verdicts []infer.Verdict) {
	f := l.fabric
	for i := range verdicts {
		v := &verdicts[i]
		link := v.Site.Link
		if !v.Stands || v.Hole() || v.Site.Kind != route.Link || !f.Guessed(link) {
			continue
		}
		cables := float32(len(f.Parallel(link)))
		switch odds := l.agreementOver(w, v, func(r route.Route) float32 { return f.BundleP(r.Way, link) / cables }); {
		case odds >= loop.FollowFrom:
			f.SettleGuess(f.Links[link].To, true)
		case odds <= -loop.ShownFrom:
			f.SettleGuess(f.Links[link].To, false)
			w.Touch(v.Hull())
		}
	}
}
