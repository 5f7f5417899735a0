package importer

import (
	"strings"
	"testing"
)

const eosLeaf = `{"lldpNeighbors": {
	"Management1": {"lldpNeighborInfo": []},
	"Ethernet1": {"lldpNeighborInfo": [{"chassisId": "0200.0000.0001", "systemName": "db1",
		"systemCapabilities": {"stationOnly": true},
		"managementAddresses": [{"address": "10.0.0.1"}, {"address": "0200.0000.0001"}],
		"neighborInterfaceInfo": {"interfaceId": "0200.0000.0001", "interfaceDescription": "eno1"}}]},
	"Ethernet49/1": {"lldpNeighborInfo": [{"systemName": "spine",
		"neighborInterfaceInfo": {"interfaceId": "\"Ethernet1/1\"", "interfaceDescription": "to the leaf"}}]}}}`

// Each has the same two cables. NX-OS shortens its own ports, and Junos advertises a number.
var spines = map[string]string{
	"in detail": `{"TABLE_nbor_detail": {"ROW_nbor_detail": [
		{"l_port_id": "Eth1/1", "chassis_id": "0200.0000.0a00", "sys_name": "eos", "port_id": "Ethernet49/1", "port_desc": "null"},
		{"l_port_id": "Eth1/2", "sys_name": "junos", "port_id": 517, "port_desc": "null", "mgmt_addr": "not advertised"}]}}`,
	"in brief": `{"TABLE_nbor": {"ROW_nbor": [{"l_port_id": "Eth1/1", "chassis_id": "eos", "port_id": "Ethernet49/1"},
		{"l_port_id": "Eth1/2", "chassis_id": "junos", "port_id": "517"}]}, "neigh_count": 2}`,
	"as one object": `{"TABLE_nbor": {"ROW_nbor": {"l_port_id": "Eth1/2", "chassis_id": "junos", "port_id": "517"}}}`,
}

const junosLeaf = `{"lldp-neighbors-information": [{"lldp-neighbor-information": [
	{"lldp-local-interface": [{"data": "et-0/0/48.0"}], "lldp-local-port-id": [{"data": "517"}],
	 "lldp-remote-system-name": [{"data": "spine"}], "lldp-remote-port-id": [{"data": "Ethernet1/2"}]},
	{"lldp-local-port-id": [{"data": "xe-0/0/0"}], "lldp-remote-system-name": [{"data": "db2"}],
	 "lldp-remote-port-description": [{"data": "eth0"}],
	 "lldp-remote-system-capabilities-enabled": [{"data": "Station Only "}]}]}]}`

func TestLLDPOfThreeMakesOfSwitch(t *testing.T) {
	for form, spine := range spines {
		t.Run(form, func(t *testing.T) {
			files{"eos.json": eosLeaf, "spine.json": spine, "junos.json": junosLeaf}.want(t, Options{}, `
				db1,host,eno1,,eos,Ethernet1  db1,host,lo,10.0.0.1,,  db2,host,eth0,,junos,xe-0/0/0
				eos,switch,Ethernet1,,db1,eno1  eos,switch,Ethernet49/1,,spine,Ethernet1/1
				junos,switch,et-0/0/48,,spine,Ethernet1/2  junos,switch,xe-0/0/0,,db2,eth0
				spine,switch,Ethernet1/1,,eos,Ethernet49/1  spine,switch,Ethernet1/2,,junos,et-0/0/48`,
				"no address for db2")
		})
	}
}

func TestTheBriefLLDPOfEOS(t *testing.T) {
	files{"a.json": `{"lldpNeighbors": [{"port": "Ethernet1", "neighborDevice": "b", "neighborPort": "Ethernet2", "ttl": 120}]}`,
		"b.json": `{"lldpNeighbors": []}`,
	}.want(t, Options{}, "a,switch,Ethernet1,,b,Ethernet2  b,switch,Ethernet2,,a,Ethernet1", "no device is a host")
}

func TestEveryFileThatCannotBeReadIsNamed(t *testing.T) {
	_, _, err := files{"a.json": `{"lldpNeighbors": 7}`, "b.json": eosLeaf, "c.json": `{"TABLE_cdp": {}}`}.run(Options{})
	if err == nil || !strings.HasPrefix(err.Error(), "a.json: ") || !strings.Contains(err.Error(), "\nc.json: ") {
		t.Errorf("the error is %v", err)
	}
}
