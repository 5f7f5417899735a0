package importer

import (
	"strings"
	"testing"
)

const cableHeader = "Device A,Termination A,Device B,Termination B\n"

func TestPanelPortsAreJoinedByNumber(t *testing.T) {
	for _, sides := range []*strings.Replacer{
		strings.NewReplacer("<", "Front 0", ">", "Rear "), strings.NewReplacer("<", "F", ">", "R"), strings.NewReplacer("<", "Port ", ">", "Port "),
	} {
		files{"a.csv": cableHeader + sides.Replace(`web1,eth0,pp1,<1
pp1,>1,pp2,>1
leaf1,swp1,pp2,<1
web2,eth0,pp1,<2
pp1,>2,leaf1,swp2
web3,eth0,pp1,<3
pp1,>3,pp2,>3
pp1,>4,pp2,>4
`)}.want(t, Options{}, twoCables, "joined the front and rear ports of pp1, pp2", "end at a patch panel, from web3:eth0")
	}
}

// Two cassettes share one trunk, and the second numbers its front ports the other way round.
func TestTrunksFollowTheListOfFrontPorts(t *testing.T) {
	for _, rear := range []string{"MPO", "1"} {
		named := strings.NewReplacer("REAR", rear).Replace
		cables := named(cableHeader + "web1,eth0,odf-a,1\nweb2,eth0,odf-a,2\nodf-a,REAR,odf-b,REAR\nodf-b,2,leaf1,swp1\nodf-b,1,leaf1,swp2\n")
		fronts := named("Name,Device,Type,Rear Port,Position\n1,odf-a,LC,REAR,1\n2,odf-a,LC,REAR,2\n1,odf-b,LC,REAR,2\n2,odf-b,LC,REAR,1\n")
		files{"cables.csv": cables, "fronts.csv": fronts}.want(t, Options{}, twoCables, "took leaf1")
		if _, _, err := (files{"cables.csv": cables}).run(Options{}); err == nil || !strings.Contains(err.Error(), "list of front ports") {
			t.Errorf("without the list: %v", err)
		}
	}
}
