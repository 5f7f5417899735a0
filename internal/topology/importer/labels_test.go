package importer

import (
	"strings"
	"testing"
)

func TestAssetTagsAndLabelsAreNoPartOfAName(t *testing.T) {
	files{
		"addresses.csv": "device,port,address\nweb1,eth0,10.0.0.1\nweb2,eth0,10.0.0.2\nleaf1,lo,10.9.0.1\n",
		"cables.csv": cableHeader + `web1 (PP-17),"eth0 (front, by the power (left))",leaf1 (A-9),swp1 (1)
leaf1 (A-9),swp2,web2,eth0
web1 (PP-17),PSU1 (left),pdu1,7
`}.want(t, Options{}, `
		leaf1,switch,lo,10.9.0.1,,  leaf1,switch,swp1,,web1,eth0  leaf1,switch,swp2,,web2,eth0
		web1,host,eth0,10.0.0.1,leaf1,swp1  web2,host,eth0,10.0.0.2,leaf1,swp2`, "took leaf1")
}

func TestBracketsStayWhereTheyTellDevicesApart(t *testing.T) {
	twins := files{"cables.csv": cableHeader + "web (1),eth0,leaf1,swp1\nweb (2),eth0,leaf1,swp2\n"}
	if csv, _, err := twins.run(Options{}); err != nil || strings.Count(csv, ",host,") != 2 {
		t.Errorf("got %v and %s", err, csv)
	}
	twins["addresses.csv"] = "device,port,address\nweb,eth0,10.0.0.1\n"
	if _, _, err := twins.run(Options{}); err == nil || !strings.Contains(err.Error(), "2 devices named web") {
		t.Errorf("got %v", err)
	}
	named := files{"cables.csv": cableHeader + "web (old),eth0,leaf1,swp1\n", "addresses.csv": "device,port,address\nweb (old),eth0,10.0.0.1\n"}
	if csv, _, err := named.run(Options{}); err != nil || !strings.Contains(csv, "(old),host,eth0,10.0.0.1,leaf1,swp1") {
		t.Errorf("got %v and %s", err, csv)
	}
}

// The cassettes have no names, and the second one's front ports are crossed.
func TestFrontPortsInEachOfNetBoxsForms(t *testing.T) {
	const cables = cableHeader + `web1,eth0,Cassette (1),LC (a) (R7)
web2,eth0,Cassette (1),LC (b)
Cassette (1),MPO (T:1),Cassette (2),MPO
Cassette (2),2 (R9),leaf1,swp1
Cassette (2),1,leaf1,swp2
`
	for name, fronts := range map[string]string{
		"before 4.5": "Name,Device,Rear port,Position\nLC (a),Cassette (1),MPO (T:1),1\nLC (b),Cassette (1),MPO (T:1),2\n1,Cassette (2),MPO,2\n2,Cassette (2),MPO,1\n",
		"mappings":   "Name,Device,Mappings\nLC (a),Cassette (1),MPO (T:1):1\nLC (b),Cassette (1),MPO (T:1):2\n1,Cassette (2),MPO:2\n2,Cassette (2),MPO:1\n3,Cassette (2),\n",
		"duplex": `Name,Device,Mappings
LC (a),Cassette (1),"MPO (T:1):1, MPO (T:1):2"
LC (b),Cassette (1),"MPO (T:1):3, MPO (T:1):4"
1,Cassette (2),"MPO:4,MPO:3"
2,Cassette (2),"MPO:2,MPO:1"
`,
	} {
		t.Run(name, func(t *testing.T) {
			files{"cables.csv": cables, "fronts.csv": fronts}.want(t, Options{}, twoCables, "took leaf1")
		})
	}
	if _, _, err := (files{"fronts.csv": "Name,Device,Mappings\n1,pp1,MPO\n"}).run(Options{}); err == nil || !strings.Contains(err.Error(), `line 2: the mapping "MPO"`) {
		t.Errorf("got %v", err)
	}
}
