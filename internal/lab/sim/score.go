package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// critical is the loss from which a port's finding should page.
	critical = 1e-4
	// Evidence may be timed this much after its fault. A reopened finding's may run on for overrun.
	slack, overrun = time.Second, 5 * time.Second
	maxNotes       = 20
)

// scorer compares a fleet's findings with what really happened in it.
type scorer struct {
	*Fleet
	Result
	byLink   map[topology.LinkID][]*Fault
	reopened map[string]bool
	ended    map[string]bool // at some time, closed or withdrawn
	opened   map[string]time.Duration

	named, listed map[*Fault][]*Version
	slowest       time.Duration
}

func score(f *Fleet, trials []trial) Result {
	s := scorer{
		Fleet: f, byLink: map[topology.LinkID][]*Fault{}, reopened: map[string]bool{}, ended: map[string]bool{},
		opened: map[string]time.Duration{}, named: map[*Fault][]*Version{}, listed: map[*Fault][]*Version{},
	}
	s.Add(&Result{Cost: f.cost})
	for _, fault := range f.injected {
		s.byLink[fault.Link] = append(s.byLink[fault.Link], fault)
	}
	wrong := s.judgeFindings()
	for _, count := range wrongs[:len(wrongs)-1] {
		for _, v := range wrong[count] {
			s.note("%s: %s", count, s.describe(v))
		}
		if count == FalseBlames {
			for _, t := range trials {
				s.judgeTrial(t)
			}
		}
	}
	for _, fault := range f.standing {
		s.judgeStanding(fault)
	}
	for count, versions := range wrong {
		s.Counts[count] = len(versions)
	}
	return s.Result
}

func (s *scorer) note(format string, args ...any) {
	if len(s.Notes) < maxNotes {
		s.Notes = append(s.Notes, Note{Text: fmt.Sprintf(format, args...)})
	}
}

// judgeFindings returns the worst version of each finding that no fault explains.
func (s *scorer) judgeFindings() map[Count][]*Version {
	type verdict struct {
		*Version
		rank int // in wrongs
	}
	var ids []string
	closed, worst := map[string]bool{}, map[string]verdict{}
	for i := range s.Saved {
		v := &s.Saved[i]
		s.opened[v.ID] = cmp.Or(s.opened[v.ID], v.At)
		closed[v.ID] = closed[v.ID] || v.State == api.Closed
		s.reopened[v.ID] = s.reopened[v.ID] || closed[v.ID] && v.State == api.Open
		s.ended[v.ID] = s.ended[v.ID] || v.State != api.Open
		if v.State == api.Withdrawn {
			continue
		}
		rank := slices.Index(wrongs, s.judge(v))
		if before, known := worst[v.ID]; rank >= 0 && (!known || rank < before.rank) {
			if worst[v.ID] = (verdict{v, rank}); !known {
				ids = append(ids, v.ID)
			}
		}
	}
	wrong := map[Count][]*Version{}
	for _, id := range ids {
		wrong[wrongs[worst[id].rank]] = append(wrong[wrongs[worst[id].rank]], worst[id].Version)
	}
	return wrong
}

func (v *Version) span() span { return span{v.From.Sub(origin), min(v.Until.Sub(origin), v.At)} }

// explains reports whether a fault's time accounts for v. A reopened finding needs one behind its latest evidence.
func (s *scorer) explains(fault *Fault, v *Version) bool {
	end := fault.At + fault.For
	return v.span().overlaps(span{fault.At - maxOffset, end + slack}) && (!s.reopened[v.ID] || v.span().until <= end+overrun)
}

// behind returns the faults on a link that explain v, and whether a burst of congestion does.
func (s *scorer) behind(v *Version, link api.Link) (faults []*Fault, congested bool) {
	l, ok := s.network.Find(link)
	for _, fault := range s.byLink[l] {
		switch {
		case !ok || !s.explains(fault, v):
		case fault.Queue > 0:
			congested = true
		default:
			faults = append(faults, fault)
		}
	}
	return faults, congested
}

// judge notes the faults that v names or lists. If there are none, it returns what v is instead.
func (s *scorer) judge(v *Version) Count {
	links := v.Links()
	if len(links) == 0 {
		return s.judgePlaceless(v)
	}
	founded, congested, loss := false, false, 0.0
	for _, link := range links {
		faults, burst := s.behind(v, link)
		for _, fault := range faults {
			if s.listed[fault] = append(s.listed[fault], v); s.names(v, fault) {
				s.named[fault] = append(s.named[fault], v)
			}
		}
		l, _ := s.network.Find(link)
		founded, congested, loss = founded || len(faults) > 0, congested || burst, max(loss, s.background.loss[l])
	}
	paged, blames := v.Graded() == api.Critical, v.Link != nil || v.Device != ""
	switch {
	case v.Device != "" && !s.failed(v):
		return FalseBlames
	case founded:
		return ""
	case congested && paged:
		return BurstsPaged
	case congested:
		return Warnings
	case loss == 0 || (paged || v.Kind == api.Harm) && loss < critical/2:
		if blames {
			return FalseBlames
		}
		return FalseFindings
	case paged && loss < critical:
		return Overgraded
	case loss < 2*s.background.mean:
		return NeedlessWarnings
	}
	return Warnings
}

// failed reports whether the switch that v names had faults on more than one of its cables.
func (s *scorer) failed(v *Version) bool {
	id, _ := s.network.Named(v.Device)
	cables := 0
	for _, l := range s.network.Devices[id].Out {
		out, _ := s.behind(v, s.network.API(l))
		if in, _ := s.behind(v, s.network.API(s.network.Links[l].Reverse)); len(in)+len(out) > 0 {
			cables++
		}
	}
	return cables > 1
}

func (fault *Fault) pages() bool { return fault.drops() && fault.Rate > critical }

func (s *scorer) names(v *Version, fault *Fault) bool {
	if s.opened[v.ID] < fault.At && fault.pages() && v.Graded() != api.Critical {
		return false // a warning that was there before says nothing of this fault
	}
	return v.Link != nil || v.Device != "" || len(v.Suspects) > 1 && len(v.Suspects) == len(s.network.Twins(fault.Link))
}

func (s *scorer) judgePlaceless(v *Version) Count {
	if id, ok := s.network.Named(v.Host); ok && s.agents[id] != nil {
		during := v.span()
		during.from, during.until = during.from-slack, max(during.until, v.At)
		if slices.ContainsFunc(s.agents[id].troubles, during.overlaps) {
			return ""
		}
		return FalseFindings
	}
	if slices.ContainsFunc(s.injected, func(fault *Fault) bool { return s.explains(fault, v) }) {
		return Unlocated
	}
	return FalseFindings
}

// excused reports whether a link may have had too few probes, or no witness, for the fault to show in time.
func (s *scorer) excused(fault *Fault) bool {
	link, during := &s.network.Links[fault.Link], span{fault.At, fault.At + fault.For + 3*time.Second}
	for _, a := range []*agent{s.agents[link.From], s.agents[link.To]} {
		if a != nil && slices.ContainsFunc(a.troubles, during.overlaps) {
			return true
		}
	}
	return slices.ContainsFunc(s.outages[fault.Link], fault.span().overlaps)
}

func (s *scorer) judgeTrial(t trial) {
	fault, place := t.faults[0], t.device
	if t.device == "" {
		place = s.network.API(fault.Link).String()
		if s.excused(fault) {
			s.Counts[Excused]++
			return
		}
	}
	s.Counts[Due]++
	var named, listed []*Version
	ids := map[string]bool{}
	for _, fault := range t.faults {
		listed = append(listed, s.listed[fault]...)
		for _, v := range s.named[fault] {
			if ids[v.ID] = true; v.Device == t.device {
				named = append(named, v)
			}
		}
	}
	slices.SortStableFunc(named, func(a, b *Version) int { return int(a.At - b.At) })
	if len(named) == 0 || named[0].At-fault.At > Deadline+max(fault.For-2*time.Second, 0) {
		text := "no finding"
		if len(listed) > 0 {
			s.Counts[Shortlisted]++
			if text = s.describe(listed[len(listed)-1]); s.inseparable(fault, listed[len(listed)-1]) {
				s.Counts[Inseparable]++
			}
		}
		s.note("missed: %s at %.2f s, which harmed %d trains and otherwise loses %.2g: %s",
			place, fault.At.Seconds(), fault.Trains, s.background.loss[fault.Link], text)
		return
	}
	s.Counts[Named]++
	s.Counts[Findings] += len(ids)
	wait := named[0].At - fault.At
	s.Wait.add(wait)
	s.SinceLoss.add(named[0].At - t.firstLoss())
	if wait > s.slowest {
		s.slowest = wait
		s.Slowest = []Note{{Text: fmt.Sprintf("slowest: %s at %.2f s took %.2f s, %.2f s of it until its first loss", place, fault.At.Seconds(), wait.Seconds(), (t.firstLoss() - fault.At).Seconds())}}
	}
	last := named[len(named)-1]
	if i := slices.IndexFunc(named, func(v *Version) bool { return v.Graded() == api.Critical }); i >= 0 {
		s.Page.add(named[i].At - fault.At)
	} else if fault.pages() {
		s.Counts[Undergraded]++
		s.note("undergraded: the fault at %.2f s: %s", fault.At.Seconds(), s.describe(last))
	}
	s.judgeDetails(t, last)
}

// inseparable reports whether all but one of the trains that a fault harmed crossed each suspect. One trace can be wrong.
func (s *scorer) inseparable(fault *Fault, v *Version) bool {
	return len(v.Suspects) > 1 && !slices.ContainsFunc(v.Suspects, func(link api.Link) bool {
		l, _ := s.network.Find(link)
		return fault.crossed[l] < min(fault.Trains, notedTrains)-1
	})
}

func (s *scorer) judgeDetails(t trial, v *Version) {
	fault := t.faults[0]
	if v.LossRateLow <= fault.Rate+s.background.loss[fault.Link] && fault.Rate <= v.LossRateHigh {
		s.Counts[InRange]++
	}
	if len(v.Witnesses) == 0 {
		return
	}
	w := v.Witnesses[0]
	s.FirstLossError.add((s.TrueTime(w.Receiver, w.FirstLoss) - t.firstLoss()).Abs())
	s.OnsetError.add((s.TrueTime(w.Receiver, w.Onset) - fault.At).Abs())
	if s.TrueTime(w.Receiver, w.OnsetEarliest) <= fault.At {
		s.Counts[Bounded]++
	}
}

func (s *scorer) describe(v *Version) string {
	place := v.Device + v.Host
	if v.Link != nil {
		l, _ := s.network.Find(*v.Link)
		place = fmt.Sprintf("%s (healthy loss %.2g)", v.Link, s.background.loss[l])
	} else if len(v.Suspects) > 0 && place == "" {
		place = fmt.Sprintf("%d suspects such as %s", len(v.Suspects), v.Suspects[0])
	}
	return fmt.Sprintf("%s %s %s on %s, saved at %.2f s, for %d hits from %.2f to %.2f s, loss %.2g. %s",
		v.Graded(), v.Kind, v.Cause, place, v.At.Seconds(), v.Hits, v.span().from.Seconds(), v.span().until.Seconds(), v.LossRate, v.Why)
}
