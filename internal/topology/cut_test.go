package topology

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"dropsight/internal/known"
	"dropsight/internal/must"
)

// passedCuts returns the ends of a file at which it can be cut and still be taken, with hosts missing.
func passedCuts() (file string, ends []int) {
	file = "device,role,port,address,peer_device,peer_port\ntor,switch,lo,198.19.0.1,,\n"
	for n := 11; n < 20; n++ {
		file += fmt.Sprintf("web%d,host,eth0,198.18.0.%d,tor,swp%d\n", n, n, n)
	}
	inUse := must.Get(Parse([]byte(file)))
	for end := range strings.Index(file, "web19") {
		if next, err := Parse([]byte(file[:end])); err == nil && CheckWhole(inUse, next, []byte(file[:end])) == nil {
			ends = append(ends, end)
		}
	}
	return file, ends
}

func TestAFileThatIsCutInAHostsRowIsRefusedAndOneWithoutALastLineBreakIsNot(t *testing.T) {
	file, ends := passedCuts()
	atRowEnds := 0
	for _, end := range ends {
		if file[end] == '\n' {
			atRowEnds++
		} else if file[end-1] != '\n' && end > strings.Index(file, "web11") {
			t.Errorf("taken:\n%s", file[:end])
		}
	}
	if atRowEnds < 8 {
		t.Errorf("only %d files that drop whole rows are taken", atRowEnds)
	}
}

func TestAFileThatIsCutBetweenRowsIsRefused(t *testing.T) {
	var failure error
	if _, ends := passedCuts(); len(ends) > 0 {
		failure = fmt.Errorf("%d cuts pass", len(ends))
	}
	known.Expect(t, "cut-topology", `\d+ cuts pass`, failure)
}

func TestNoCutLosesADeviceOfAFileThatStatesCablesFromBothEnds(t *testing.T) {
	file, _ := passedCuts()
	whole := must.Get(Parse([]byte(file)))
	text := whole.CSV()
	for end := bytes.Index(text, []byte("web11")) + 1; end < len(text); end++ {
		if next, err := Parse(text[:end]); err == nil && len(next.Devices) < len(whole.Devices) {
			t.Errorf("taken:\n%s", text[:end])
		}
	}
}

func TestEveryCutOfAMarkedFileOrOfTheOneInUseIsRefused(t *testing.T) {
	file, _ := passedCuts()
	file += "web19,host,bond0,198.18.1.19,,\n"
	whole := must.Get(Parse([]byte(file)))
	for _, text := range [][]byte{[]byte(beginMark + "\n" + file + endMark + "\n"), whole.CSV()} {
		must.Do(CheckWhole(whole, must.Get(Parse(text)), text))
		for end := bytes.Index(text, []byte("web11")) + 1; end < len(text); end++ {
			next, err := Parse(text[:end])
			if err == nil && CheckWhole(whole, next, text[:end]) == nil && !bytes.Equal(next.CSV(), whole.CSV()) {
				t.Errorf("taken:\n%s", text[:end])
			}
		}
	}
}
