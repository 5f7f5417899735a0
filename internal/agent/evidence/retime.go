package evidence

import (
	"dropsight/internal/api"
)

// Retime moves all of a report's evidence to another timeline. Times that are not set stay so.
// The report's slices are changed in place, but no path that it points to.
func Retime(r *api.Report, to func(api.Instant) api.Instant) {
	move := func(times ...*api.Instant) {
		for _, t := range times {
			if *t != 0 {
				*t = to(*t)
			}
		}
	}
	moved := func(p *api.Path) *api.Path {
		if p != nil {
			p = new(*p)
			move(&p.At)
		}
		return p
	}
	for i := range r.Hits {
		h := &r.Hits[i]
		move(&h.At, &h.Until)
		h.Path, h.Before = moved(h.Path), moved(h.Before)
	}
	for i := range r.Recalls {
		move(&r.Recalls[i].At)
	}
	for i := range r.TestLosses {
		l := &r.TestLosses[i]
		move(&l.At)
		l.Path = moved(l.Path)
	}
	for i := range r.Surveys {
		s := &r.Surveys[i]
		move(&s.Path.At)
		s.Before = moved(s.Before)
	}
	for i := range r.Host {
		move(&r.Host[i].At, &r.Host[i].Until)
	}
	for i := range r.Unanswered {
		u := &r.Unanswered[i]
		move(&u.At, &u.Until)
		u.Path, u.Before = moved(u.Path), moved(u.Before)
	}
	for i := range r.Unheard {
		move(&r.Unheard[i].At, &r.Unheard[i].Until)
	}
	for _, t := range r.Tallies {
		for i := range t.Channels {
			move(&t.Channels[i].From, &t.Channels[i].Until)
		}
		for _, spans := range [...][]api.Span{t.Sent, t.Heard} {
			for i := range spans {
				move(&spans[i].From, &spans[i].Until)
			}
		}
	}
}
