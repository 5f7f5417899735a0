package topology

import (
	"bytes"
	"strings"
	"testing"

	"dropsight/internal/must"
)

const commented = `device,role,port,address,peer_device,peer_port<head>
<line>web1,host,eth0,198.18.0.2,leaf1,swp1<end>
web2,host,eth0,198.18.0.4,leaf1,Slot #2
<line>leaf1,switch,lo,198.19.0.1<end>
`

func TestCommentsChangeNothing(t *testing.T) {
	with := func(head, line, end string) string {
		return strings.NewReplacer("<head>", head, "<line>", line, "<end>", end).Replace(commented)
	}
	want := must.Get(Parse([]byte(with("", "", "")))).CSV()
	if !bytes.Contains(want, []byte("Slot #2")) {
		t.Fatalf("%s", want)
	}
	for _, text := range []string{
		with("", "# the \"new\" rack\n", ""), with("", "  # ticket 81, \"moved\n", ""), with("", "#19\" rack\r\n", ""), with(" # the cables", "", ""),
		with("", "", " # spare cable"), with("", "", "\t#spare"), with("", "", "# 3\" long, red"), with("", "", ", # spare"), with("", "", " #81 is the ticket\r"),
		with("", "", "\u00a0#\u00a0spare"), with(",", "", " # spare,"), strings.Replace(with("", "", ""), "swp1", `"swp1 # spare, red"`, 1),
		with(",vrf", "", " # moved, ask Bob"), with(",notes", "", " #spare, ask Bob, or Kim"),
		"note," + strings.ReplaceAll(strings.TrimSpace(with("", "", " # spare")), "\n", "\n# a, \"b\n#7,"),
		"note," + strings.ReplaceAll(strings.TrimSpace(with("", "", "")), "\n", "\n\"see\n# \"\"7\"\"\","),
		"note," + strings.ReplaceAll(strings.TrimSpace(with("", "", ",,")), "\n", "\nrack # 7,"),
		"rack," + strings.ReplaceAll(strings.TrimSpace(with("", "", "")), "\n", "\nr1,") + "\n# r1,web3,host,eth0,198.18.0.6,leaf1,swp3\n",
		strings.Replace(with(",notes", "", ""), "swp1", "swp1,\"vlans:\n10,20,30,40,50,60,70\"", 1),
		"# device,role,port,address,peer_port,peer_device\n\n" + with("", "", ""), "# " + with("", "", ""),
	} {
		if got, err := Parse([]byte(text)); err != nil || !bytes.Equal(got.CSV(), want) {
			t.Errorf("%v:\n%s", err, text)
		}
	}
}

func TestASavedNameThatLooksLikeACommentIsKept(t *testing.T) {
	saved := must.Get(parseVerbatim([]byte("device,role,port,address,peer_device,peer_port\nweb1,host,eth0,198.18.0.2,leaf1,\"swp1 # spare\"\nleaf1,switch,lo,,,\n"))).CSV()
	if got, err := Parse(saved); err != nil || !bytes.Equal(got.CSV(), saved) || !bytes.Contains(saved, []byte("# spare")) {
		t.Errorf("%v:\n%s", err, saved)
	}
}

func TestACommentOnASavedRowJoinsNoVRF(t *testing.T) {
	saved := must.Get(Parse([]byte("device,role,port,address,peer_device,peer_port,vrf\nweb1,host,eth0,198.18.0.2,leaf1,swp1,prod\nleaf1,switch,lo,,,\n"))).CSV()
	if got, err := Parse(bytes.Replace(saved, []byte("prod"), []byte("prod # moved"), 1)); err != nil || !bytes.Equal(got.CSV(), saved) {
		t.Errorf("%v:\n%s", err, got.CSV())
	}
}

func TestDittoMarksDropNoRow(t *testing.T) {
	_, err := Parse([]byte("device,role,port,address,peer_device,peer_port,notes\nweb1,host,eth0,198.18.0.2,leaf1,swp1,\"\nweb2,host,eth0,198.18.0.4,leaf1,swp2,\"\nleaf1,switch,lo,,,,\n"))
	if err == nil || !strings.Contains(err.Error(), "line 2: a quote") {
		t.Error(err)
	}
}
