package finding

import (
	"fmt"
	"net/netip"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/locate/place"
)

// why tells people what a finding rests on, in words that need no glossary.
func (b *Book) why(out *api.Finding, f *finding) string {
	senders, receivers := map[netip.Addr]bool{}, map[netip.Addr]bool{}
	for _, e := range f.hits {
		senders[e.Tuple.Src], receivers[e.Tuple.Dst] = true, true
	}
	harm := map[api.Kind]string{api.Loss: "went missing", api.Corruption: "had bits flipped", api.Delay: "came late"}
	sentences := []string{
		fmt.Sprintf("%s from %s to %s %s.", plural(out.Harmed, "probe"), plural(len(senders), "sender"),
			plural(len(receivers), "receiver"), harm[f.kind]),
		whyThere(out, f),
	}
	add := func(when bool, format string, args ...any) {
		if when {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	add(f.where.Confirmed, "Probes that were sent and traced after the place was found were harmed as it predicts.")
	add(f.where.Picks == place.Pairs, "It harms some pairs of hosts, and spares the rest.")
	add(f.where.Picks == place.Tuples, "It harms some five-tuples, and spares the rest.")
	if f.brief.mostlyWhole() && out.Kind == api.Loss && !f.critical {
		add(out.Device == "", "It looks like a cable that went down, and that routing has moved off.")
		add(out.Device != "", "It looks like a switch that went down, and that routing has moved off.")
	}
	add(out.Kind == api.Congestion, "The probes that survived beside them were held up, so a full queue dropped them.")
	if out.BySize {
		add(true, "Packet size decides which are harmed: %s.", sizesHarmed(f.hits))
	}
	add(f.rise != 0, "The port had a trickle of loss or congestion before; the onset is that of the rise.")
	if out.Host != "" {
		add(f.kind == api.Corruption,
			"It may as well be the memory or the NIC of %s, which nothing tells from its cable.", out.Host)
		add(f.kind != api.Corruption, "The host itself may have dropped them: it has %s, whose drops no counter shows.",
			b.fleet.Hosts.Unseen(out.Host))
	}
	if out.Link != nil {
		sentences = append(sentences, b.fleet.Assumption(f.where.Links[0]))
	}
	return strings.Join(without(sentences, ""), " ")
}

func whyThere(out *api.Finding, f *finding) string {
	switch {
	case out.Cause == api.Unlocated && 2*count(f.hits, (*entry).hasPath) > len(f.hits):
		return "They keep being lost between the same hosts, and no link or switch accounts for that."
	case out.Cause == api.Unlocated:
		return "No topology accounts for them, so only their five-tuples and hops are known."
	case f.listsPath():
		return "That shows their path, but is too little to name a port on it."
	case out.Device != "" && f.where.Picks == place.Destinations:
		return out.Device + " discards the traffic for these destinations, and forwards the rest."
	case out.Device != "":
		return "They crossed " + out.Device + " by many different ports, so no one link explains them."
	case f.where.Cable:
		return "The cable lost everything in both directions."
	case out.Link == nil:
		return "Each of the suspects would explain them about as well."
	case len(out.Rivals) == 0:
		return ""
	}
	next := out.Rivals[0]
	if next.Explains >= out.Hits {
		return fmt.Sprintf("They also crossed %s, but its other traffic came to no harm.", next.Link)
	}
	return fmt.Sprintf("This link explains them all; the next best, %s, explains %d%% of the harm.",
		next.Link, 100*next.Explains/out.Hits)
}

func whyWithdrawn(f *finding) string {
	switch {
	case f.kind == api.Corruption:
		return "Its flips are now counted in another finding."
	case f.isHarm():
		return "No loss was confirmed here: " +
			"the probes came late, a host dropped them, or another finding explains them."
	case f.takenBack > 0:
		return "The probes were late, not lost: they have arrived since."
	}
	return "Another finding explains the harm better."
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
