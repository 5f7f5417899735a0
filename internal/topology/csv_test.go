package topology

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const heading = "device,role,port,address,peer_device,peer_port\n"

const sample = heading + `web17,host,eth0,198.18.0.2,tor3,swp1
web17,host,eth0,fd00::2,tor3,swp1
web18,host,eth0,198.18.0.4,tor3,swp2
tor3,switch,swp1,198.18.0.3,web17,eth0
tor3,switch,swp2,,web18,eth0
tor3,switch,lo,198.19.200.3,,
`

func parse(t testing.TB, text string) *Topology {
	t.Helper()
	topo, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return topo
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sample) }
	byLine := func(pattern, with string) string {
		return regexp.MustCompile("(?m)"+pattern).ReplaceAllString(sample, with)
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replace(",", "\t", "\n", "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean":               sample,
		"BOM":                 "\ufeff" + sample,
		"UTF-16 with tabs":    utf16,
		"CR":                  replace("\n", "\r"),
		"semicolons":          "sep=;\n" + replace(",", ";"),
		"spaces":              replace(",", " ,\u00a0 "),
		"quotes":              byLine(`[^,\n]+`, `"$0"`),
		"letter case":         replace("device,role", "Device,ROLE", "peer_port", "Peer Port", "switch", "Switch", ",tor3,swp1", ",TOR3,SWP1", "fd00", "FD00"),
		"blank rows":          replace("\n", "\n\n,,,,,\n"),
		"title":               "Fabric \"west\", 2026\n\n" + sample,
		"other order":         byLine(`^([^,]*),(.*)$`, "$2,$1"),
		"extra columns":       byLine(`^.+$`, "#7,$0,note"),
		"comments and repeat": sample + "#web19,host,eth0,198.18.0.2,tor3,swp1\n# the end\n" + heading,
		"short rows":          replace(",,\n", "\n"),
		"prefix lengths":      replace("0.2,", "0.2/31,", "::2", "::2/64"),
		"stated from one end": replace("tor3,switch,swp2,,web18,eth0\n", "", "0.3,web17,eth0", "0.3,,"),
		"addresses all share": sample + "web17,host,lo,127.0.0.1/8,,\ntor3,switch,lo,127.0.0.1,,\ntor3,switch,swp1,fe80::1/64,,\nweb17,host,eth0,fe80::1,,\n",
	} {
		if topo, err := Parse([]byte(text)); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := string(topo.CSV()); got != sample {
			t.Errorf("%s: read as\n%s", name, got)
		}
	}
}

func TestErrorsNameTheirLine(t *testing.T) {
	for row, want := range map[string]string{
		"web19,host,eth0,198.18.0.2/24,tor3,swp3": "duplicate address 198.18.0.2: line 3 gives it to web17:eth0",
		"web19,host,eth0,198.18.0.3,tor3,swp3":    "duplicate address 198.18.0.3: line 6 gives it to tor3:swp1",
		"tor4,switch,lo,198.18.0.2,,":             "duplicate address 198.18.0.2: line 3 gives it to web17:eth0",
		"web19,host,eth0,,tor3,swp1":              "web19:eth0 is cabled to tor3:swp1 here, but line 3 cables tor3:swp1 to web17:eth0",
		"web17,host,eth0,,tor3,swp9":              "but line 3 cables web17:eth0 to tor3:swp1",
		"web19,host,eth0,,tor33,swp3":             "tor33 has no row of its own",
		"web17,switch,eth1,,,":                    "web17 is a switch here, but not in line 3",
		"web19,server,eth0,,,":                    "host or switch",
		"web19,host,eth0,198.18.0.256,,":          "not an IP address",
		"web19,host,eth0,224.0.0.1,,":             "not a unicast address",
		"web19,host,eth0,,tor3,":                  "or neither",
		"tor3,switch,swp8,,tor3,swp9":             "cabled to itself",
		",host,eth0,,,":                           "device is empty",
		"web19,host,,,,":                          "port is empty",
		"web19,host,eth0,10.0.0.1,10.0.0.2,a,b":   "7 fields",
		"web\x1b[2J,host,eth0,,,":                 `"web\x1b[2J" has a control character`,
		"caf\xe9,host,eth0,,,":                    "UTF-8",
		"=SUM(A1),host,eth0,,,":                   "cannot start with =",
		`"web19,host,eth0,,,`:                     "quote",
	} {
		_, err := Parse([]byte("A title\n" + sample + "\n" + row + "\n"))
		if err == nil || !strings.HasPrefix(err.Error(), "line 10: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want line 10 and %q", row, err, want)
		}
	}
	for text, want := range map[string]string{
		"": "no header line", heading: "no interfaces", "device,role,port,address\n": "line 1: the header lacks peer_device, peer_port",
		"port," + heading: "two port columns",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestSizeLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "huge.csv")
	if err := errors.Join(os.WriteFile(path, []byte(sample), 0o600), os.Truncate(path, 1<<34)); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

func TestLookups(t *testing.T) {
	topo := parse(t, sample)
	tor, named := topo.Named("Tor3")
	owner, owned := topo.Owner(netip.MustParseAddr("::ffff:198.19.200.3"))
	if !named || !owned || owner != tor || topo.Devices[tor].Tier != 1 {
		t.Errorf("tor3 is %d, %v by name and %d, %v by address: %+v", tor, named, owner, owned, topo.Devices[tor])
	}
	for l := range LinkID(len(topo.Links)) {
		link := topo.API(l)
		if found, ok := topo.Find(link); !ok || found != l {
			t.Errorf("Find(%v) = %d, %v", link, found, ok)
		}
		link.ToPort = "swp9"
		if _, ok := topo.Find(link); ok {
			t.Errorf("found %v", link)
		}
	}
}

const anycast = sample + `tor3,switch,vlan10,198.18.9.1/24,,
tor4,switch,vlan10,198.18.9.1/24,,
tor4,switch,swp1,198.18.9.1/24,web18,eth1
tor4,switch,lo,198.19.200.4,,
tor4,switch,swp49,198.19.200.4,tor3,swp49
`

func TestSwitchesShareAnAnycastAddress(t *testing.T) {
	for _, topo := range []*Topology{parse(t, anycast), parse(t, string(parse(t, anycast).CSV()))} {
		gateway := netip.MustParseAddr("198.18.9.1")
		if d, ok := topo.Owner(gateway); ok {
			t.Errorf("the gateway belongs to %s", topo.Devices[d].Name)
		}
		if owners := topo.Owners(gateway); len(owners) != 2 || topo.Uplinks(gateway) != nil {
			t.Errorf("the gateway has owners %v and uplinks %v", owners, topo.Uplinks(gateway))
		}
	}
}

func TestPortLink(t *testing.T) {
	topo := parse(t, anycast)
	for addr, want := range map[string]string{
		"198.18.0.3": "tor3:swp1 -> web17:eth0", "fd00::2": "web17:eth0 -> tor3:swp1",
		"198.19.200.3": "", "198.19.200.4": "", "198.18.9.1": "", "192.0.2.1": "",
	} {
		got := ""
		if l, ok := topo.PortLink(netip.MustParseAddr(addr)); ok {
			got = topo.API(l).String()
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", addr, got, want)
		}
	}
}

// Whatever parses must survive being written and read again, with the same ids.
func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Add([]byte(cabling))
	f.Add([]byte(anycast))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Parse(data)
		if err != nil {
			return
		}
		second := parse(t, string(first.CSV()))
		if !reflect.DeepEqual(first.Devices, second.Devices) || !reflect.DeepEqual(first.Links, second.Links) || !bytes.Equal(first.CSV(), second.CSV()) {
			t.Errorf("changed from\n%s\nto\n%s", first.CSV(), second.CSV())
		}
	})
}
