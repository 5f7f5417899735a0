package main

import (
	"os"
	"strings"
	"testing"
)

func TestPlanFailsIfItLeavesAHostOut(t *testing.T) {
	t.Chdir(t.TempDir())
	o := operator{t}
	const fabric = "device,role,port,address,peer_device,peer_port\n" +
		"a,host,eth0,10.0.0.1,tor,p1\nb,host,eth0,10.0.0.2,tor,p2\ntor,switch,lo,10.1.0.1,,\nborder,switch,p1,,tor,p4\n"
	for name, text := range map[string]string{"whole.csv": fabric, "part.csv": fabric + "c,host,eth0,,tor,p3\n"} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	o.run("plan --max-mbit 10 whole.csv", "no host ever sends over 10 Mbit/s")
	o.run("plan --trace-rate 50 whole.csv", "for switches that give 50 replies/s")
	for _, rate := range []string{"0", "-1", "NaN"} {
		if _, err := o.try(t.Context(), "plan --trace-rate "+rate+" whole.csv"); err == nil {
			t.Errorf("a trace rate of %s was taken", rate)
		}
	}
	o.run("plan --json whole.csv", "\"uncrossed_switches\": [\n    \"border\"")
	for _, args := range []string{"plan part.csv", "plan --json part.csv"} {
		if out, err := o.try(t.Context(), args); err == nil || !strings.Contains(err.Error(), "leaves out 1 of 3 hosts, such as c: it has no address") || out == "" {
			t.Errorf("%s: got %v, after %q", args, err, out)
		}
	}
}
