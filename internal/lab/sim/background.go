package sim

import (
	"math"
	"slices"

	"dropsight/internal/topology"
)

// worstLink is the most that a healthy link loses, as a multiple of the mean. At a background of 1e-4 that is 0.01%.
const worstLink = 6

// background is the loss of the healthy fabric.
type background struct {
	loss  []float64 // by link
	mean  float64   // of a link
	worst float64   // no path loses more
}

func newBackground(cfg Config, random random) background {
	links := 0 // on the longest paths
	for _, d := range cfg.Topology.Devices {
		links = max(links, 2*d.Tier)
	}
	b := background{loss: make([]float64, len(cfg.Topology.Links))}
	for l := range b.loss {
		b.loss[l] = math.Exp(cfg.Uneven * random.NormFloat64())
	}
	for range 20 { // cutting off the worst lowers the mean
		sum := 0.0
		for _, part := range b.loss {
			sum += part
		}
		for l, part := range b.loss {
			b.loss[l] = min(part*float64(len(b.loss))/sum, worstLink)
		}
	}
	b.mean, b.worst = 1, float64(links)*slices.Max(b.loss)
	b.scale(cfg.Background / float64(links))
	return b
}

func (b *background) scale(factor float64) {
	b.mean, b.worst = factor*b.mean, factor*b.worst
	for l := range b.loss {
		b.loss[l] *= factor
	}
}

func (b *background) on(path []topology.LinkID) (loss float64) {
	for _, l := range path {
		loss += b.loss[l]
	}
	return loss
}

// ScaleBackground multiplies what every healthy link loses, from now on.
func (f *Fleet) ScaleBackground(factor float64) { f.background.scale(factor) }

// loseBackground draws, a tick at a time, the trains that the healthy fabric harms and no fault does.
func (s *shard) loseBackground() {
	if s.cfg.Background == 0 {
		return
	}
	s.after(tick, s.loseBackground)
	most := min(1, float64(s.traffic.longest)*s.background.worst)
	perSecond := most * s.traffic.all.total() * s.share()
	var buf [longestPath]topology.LinkID
	for at := s.random.wait(perSecond); at < tick; at += s.random.wait(perSecond) {
		flow := s.drawFlow(s.traffic.any(s.random))
		loss := s.background.on(flow.path(buf[:0]))
		luck := most * s.random.Float64()
		if luck >= float64(s.traffic.longest)*loss {
			continue
		}
		if t := s.newTrain(flow); luck < anyOf(t.count, loss) {
			s.after(at, func() {
				if t.send(s.now); t.src.running() && !s.lose(t, nil) {
					t.lost = s.random.someOf(t.count, loss)
					s.with(t.src, t.arrive)
				}
			})
		}
	}
}
