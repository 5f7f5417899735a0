package topology

import (
	"strings"
	"testing"
)

const problemsHeader = "device,role,port,address,peer_device,peer_port\n"

func TestEveryErrorOfAFileIsListedOnce(t *testing.T) {
	_, err := Parse([]byte(problemsHeader + `a,host,eth0,10.0.0.1,tor,swp1
b,server,eth0,10.0.0.2,tor,swp2
c,host,eth0,10.0.0.1,tor,swp3
d,host,eth0,10.0.0.4,tor,swp1
tor,switch,swp2,,b,eth0
tor,switch,swp8,,agg,swp1
tor,switch,swp9,,agg,swp2
`))
	if err == nil {
		t.Fatal("the file was taken")
	}
	want := []string{"line 3: the role", "line 4: duplicate address", "line 5: d:eth0 is cabled", "line 7: peer device agg"}
	lines := strings.Split(err.Error(), "\n")
	for i, start := range want {
		if len(lines) != len(want) || !strings.HasPrefix(lines[i], start) {
			t.Fatalf("the errors are:\n%v", err)
		}
	}
}

func TestAFileOfErrorsIsNotListedWhole(t *testing.T) {
	_, err := Parse([]byte(problemsHeader + strings.Repeat("a,server,eth0,,,\n", 1000)))
	if err == nil || strings.Count(err.Error(), "\n") != mostProblems || !strings.Contains(err.Error(), "there may be more") {
		t.Errorf("the errors are:\n%v", err)
	}
}
