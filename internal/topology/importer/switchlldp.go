package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// switchOutput is what EOS, NX-OS or Junos prints as JSON for `show lldp neighbors`. Only one maker's part is set.
type switchOutput struct {
	EOS   *eosPorts `json:"lldpNeighbors"`
	Junos []struct {
		Neighbours []junosNeighbour `json:"lldp-neighbor-information"`
	} `json:"lldp-neighbors-information"`
	NXOSBrief *struct {
		Rows nxosRows `json:"ROW_nbor"`
	} `json:"TABLE_nbor"`
	NXOSDetail *struct {
		Rows nxosRows `json:"ROW_nbor_detail"`
	} `json:"TABLE_nbor_detail"`
}

// neighbours returns them as lldpd would. It is false if the output is from none of those systems.
func (o switchOutput) neighbours() (all []lldpNeighbour, fromSwitch bool) {
	var seen []advertised
	switch {
	case o.EOS != nil:
		seen = *o.EOS
	case o.Junos != nil:
		for _, n := range first(o.Junos).Neighbours {
			seen = append(seen, n.advertised())
		}
	case o.NXOSDetail != nil:
		seen = o.NXOSDetail.Rows
	case o.NXOSBrief != nil:
		seen = o.NXOSBrief.Rows
	default:
		return nil, false
	}
	for _, a := range seen {
		all = append(all, a.asLLDPD())
	}
	return all, true
}

// advertised is what a switch has heard on one port.
type advertised struct {
	localPort               string
	chassis, name, system   string
	portID, portDescription string
	stationOnly             bool
	management              []string
}

func (a advertised) asLLDPD() lldpNeighbour {
	chassis := lldpChassis{
		ID: []lldpValue{{Value: withColons(a.chassis)}}, Name: []lldpValue{{Value: a.name}}, Descr: []lldpValue{{Value: a.system}},
		Capability: []lldpValue{{Type: "Station", Enabled: a.stationOnly}},
	}
	for _, address := range a.management {
		if _, err := netip.ParseAddr(address); err == nil { // some are Ethernet addresses
			chassis.Management = append(chassis.Management, lldpValue{Value: address})
		}
	}
	id := lldpValue{Type: "local", Value: withColons(a.portID)}
	if _, err := net.ParseMAC(a.portID); err == nil {
		id.Type = "mac"
	}
	return lldpNeighbour{
		Name: a.localPort, Chassis: []lldpChassis{chassis},
		Port: []struct{ ID, Descr []lldpValue }{{[]lldpValue{id}, []lldpValue{{Value: a.portDescription}}}},
	}
}

// withColons writes an Ethernet address as lldpd does, and leaves any other id alone.
func withColons(id string) string {
	if mac, err := net.ParseMAC(id); err == nil {
		return mac.String()
	}
	return id
}

// eosPorts is a list in EOS's brief output, and an object by port in its detailed one.
type eosPorts []advertised

func (p *eosPorts) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) {
		var brief []struct{ Port, NeighborDevice, NeighborPort string }
		err := json.Unmarshal(data, &brief)
		for _, n := range brief {
			*p = append(*p, advertised{localPort: n.Port, name: n.NeighborDevice, portID: n.NeighborPort})
		}
		return err
	}
	var detailed map[string]struct{ LLDPNeighborInfo []eosNeighbour }
	err := json.Unmarshal(data, &detailed)
	for _, port := range slices.SortedFunc(maps.Keys(detailed), comparePorts) {
		for _, n := range detailed[port].LLDPNeighborInfo {
			*p = append(*p, n.advertisedOn(port))
		}
	}
	return err
}

type eosNeighbour struct {
	ChassisID, SystemName, SystemDescription string
	SystemCapabilities                       struct{ StationOnly bool }
	ManagementAddresses                      []struct{ Address string }
	NeighborInterfaceInfo                    struct{ InterfaceID, InterfaceDescription string }
}

func (n eosNeighbour) advertisedOn(port string) advertised {
	far := n.NeighborInterfaceInfo
	a := advertised{
		localPort: port, chassis: n.ChassisID, name: n.SystemName, system: n.SystemDescription,
		portID: strings.Trim(far.InterfaceID, `"`), portDescription: far.InterfaceDescription,
		stationOnly: n.SystemCapabilities.StationOnly,
	}
	for _, m := range n.ManagementAddresses {
		a.management = append(a.management, m.Address)
	}
	return a
}

// nxosRows is a list, or one object if there is one neighbour.
type nxosRows []advertised

// nxosText is printed as a number if it looks like one.
type nxosText string

func (t *nxosText) UnmarshalJSON(data []byte) error {
	text := string(data)
	if bytes.HasPrefix(data, []byte(`"`)) {
		if err := json.Unmarshal(data, &text); err != nil {
			return err
		}
	}
	if text != "null" && text != "not advertised" {
		*t = nxosText(text)
	}
	return nil
}

// nxosShortPort is how NX-OS lists its own ports. It advertises them in full.
var nxosShortPort = regexp.MustCompile(`^Eth(\d)`)

func (r *nxosRows) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("{")) {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	var rows []struct {
		Local       string   `json:"l_port_id"`
		Chassis     nxosText `json:"chassis_id"` // the name, in the brief output
		Name        nxosText `json:"sys_name"`
		System      nxosText `json:"sys_desc"`
		Port        nxosText `json:"port_id"`
		Description nxosText `json:"port_desc"`
		Enabled     nxosText `json:"enabled_capability"`
		Management  nxosText `json:"mgmt_addr"`
	}
	err := json.Unmarshal(data, &rows)
	for _, n := range rows {
		*r = append(*r, advertised{
			localPort: nxosShortPort.ReplaceAllString(n.Local, "Ethernet$1"),
			chassis:   string(n.Chassis), name: string(n.Name), system: string(n.System),
			portID: string(n.Port), portDescription: string(n.Description),
			stationOnly: n.Enabled == "S", management: []string{string(n.Management)},
		})
	}
	return err
}

// junosText is how Junos wraps every value.
type junosText []struct{ Data string }

func (t junosText) text() string { return strings.TrimSpace(first(t).Data) }

type junosNeighbour struct {
	Interface   junosText `json:"lldp-local-interface"`
	LocalPort   junosText `json:"lldp-local-port-id"` // a number, where Interface is given
	Chassis     junosText `json:"lldp-remote-chassis-id"`
	Name        junosText `json:"lldp-remote-system-name"`
	Port        junosText `json:"lldp-remote-port-id"`
	Description junosText `json:"lldp-remote-port-description"`
	Enabled     junosText `json:"lldp-remote-system-capabilities-enabled"`
	Management  junosText `json:"lldp-remote-management-address"`
	System      []struct {
		Description junosText `json:"lldp-remote-system-description"`
	} `json:"lldp-system-description"`
}

func (n junosNeighbour) advertised() advertised {
	return advertised{
		localPort: strings.TrimSuffix(cmp.Or(n.Interface.text(), n.LocalPort.text()), ".0"),
		chassis:   n.Chassis.text(), name: n.Name.text(), system: first(n.System).Description.text(),
		portID: cmp.Or(n.Port.text(), n.Description.text()), portDescription: n.Description.text(),
		stationOnly: n.Enabled.text() == "Station Only", management: []string{n.Management.text()},
	}
}
