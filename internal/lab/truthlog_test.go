package lab

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"dropsight/internal/lab/fabric"
)

func TestTheTruthLogIsBoundedAndCountsEveryPacket(t *testing.T) {
	const trains = 100000 // over a day
	var file bytes.Buffer
	log := newTruthLog(&file, truthLimits{packets: 100, trains: 50, sums: 10})
	began := time.Now()
	for i := range trains {
		log.add(fabric.Harm{Event: "slow", Change: "delay", Time: began.Add(time.Duration(i) * time.Second), Packets: 10})
	}
	for range 3 {
		log.add(fabric.Harm{Event: "floor", Change: "drop", Time: began.Add(trains * time.Second), Packets: 1})
	}
	if err := log.flush(true); err != nil {
		t.Fatal(err)
	}
	lines, packets := map[string]int{}, map[string]int{}
	for d := json.NewDecoder(&file); d.More(); {
		var h fabric.Harm
		if err := d.Decode(&h); err != nil {
			t.Fatal(err)
		}
		lines[h.Event]++
		packets[h.Event] += h.Packets
	}
	if lines["slow"] > 300 || packets["slow"] != 10*trains || lines["floor"] != 3 {
		t.Errorf("lines: %v, packets: %v", lines, packets)
	}
}
