package main

import "testing"

func TestPlanTakesECNCapableClasses(t *testing.T) {
	o := operator{t}
	t.Chdir(t.TempDir())
	o.writeTopology("small.csv", "4")
	for classes, want := range map[string]string{
		"0,26:ect": "DSCP 0, 26 (ECN-capable);", "0x1a:ECT": "DSCP 26 (ECN-capable);", "0,26": "DSCP 0, 26;",
		"26:ecn": "such as 26 or 26:ect", "26,26:ect": "both with and without", "64:ect": "0 to 63",
	} {
		o.run("plan small.csv --classes "+classes, want)
	}
}
