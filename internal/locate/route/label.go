package route

import (
	"fmt"
	"log/slog"
	"strings"
)

// Label returns sites as a debug log shows them. It costs nothing unless the line is written.
func (f *Fabric) Label(sites ...Site) slog.LogValuer { return label{f, sites} }

type label struct {
	*Fabric
	sites []Site
}

func (l label) LogValue() slog.Value {
	const shown = 10
	var names []string
	for _, s := range l.sites[:min(len(l.sites), shown)] {
		names = append(names, l.name(s))
	}
	if len(l.sites) > shown {
		names = append(names, fmt.Sprintf("+%d", len(l.sites)-shown))
	}
	return slog.StringValue(strings.Join(names, ","))
}

func (l label) name(s Site) string {
	switch link := &l.Links[s.Link]; s.Kind {
	case Link:
		return l.Devices[link.From].Name + ">" + l.Devices[link.To].Name
	case Cable:
		return l.Devices[link.From].Name + "<>" + l.Devices[link.To].Name
	case Everywhere:
		return "everywhere"
	}
	name := l.Devices[s.Device].Name + [...]string{FromBelow: "/from-below", FromAbove: "/from-above", Upwards: "/up", Downwards: "/down"}[s.Kind]
	if s.Scope.By != All {
		name += fmt.Sprintf("/%s-%d", [...]string{ToRack: "to-rack", ToEnd: "to-end", FromRack: "from-rack", FromEnd: "from-end"}[s.Scope.By], s.Scope.ID)
	}
	return name
}
