package finding

import (
	"slices"
	"time"

	"dropsight/internal/locate/pool"
)

// afterTested returns a verdict's hits without a first spell that is a tested link's, if a long lull parts that from far more harm.
// A test cleared the link's switch then, so a later fault there does not explain it. f is the finding that lists the verdict's site, if any.
func (t *Tracker) afterTested(f *finding, hits []*pool.Hit) []*pool.Hit {
	const lull, more = 2 * time.Second, 2
	for i := 1; i < len(hits) && more*i <= len(hits)-i; i++ {
		if hits[i].At.Sub(hits[i-1].At) < lull {
			continue
		}
		if g, shared := t.formerOwner(hits[:i]); g != nil && g != f && g.vetting.tested != "" && t.stands(g) && 2*shared > i && !slices.ContainsFunc(hits[:i], (*pool.Hit).Whole) {
			return hits[i:]
		}
	}
	return hits
}
