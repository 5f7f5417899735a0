package locate_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"dropsight/internal/api"
)

// released is an open finding as version 0.1 saved it: with no severity, and no range for its rate.
const released = `{"id":"8923cc5498b2","state":"open","kind":"loss",
"link":{"from_device":"tor-0-2-1","from_port":"swp4","to_device":"agg-0-2-1","to_port":"swp4"},
"why":"Only this port explains them.","loss_rate":0.0003,"hits":29,"harmed":31,
"tuples":[{"src":"198.18.0.2","dst":"198.18.0.4","proto":"udp","src_port":29929,"dst_port":28678}],
"witnesses":[{"receiver":"host-0-0-0-1","first_loss":"1970-01-01T00:00:16Z","onset":"1970-01-01T00:00:15.9Z","onset_earliest":"1970-01-01T00:00:15.6Z"}],
"started":"1970-01-01T00:00:16Z","last_seen":"1970-01-01T00:00:18Z","opened":"1970-01-01T00:00:18.3Z",
"from":1016000000,"until":1018000000,"reports":[3,4],"through":9,"revision":5}`

func TestAReleasedVersionsFindingClosesWhole(t *testing.T) {
	d := newDesk(t, build(t, narrow))
	var was api.Finding
	if err := json.Unmarshal([]byte(released), &was); err != nil {
		t.Fatal(err)
	}
	d.findings = []api.Finding{was}
	d.failover()
	d.wait(30 * sec)
	d.expect("closed loss tor-0-2-1>agg-0-2-1 ")
	kept := func(f api.Finding) []any {
		return []any{f.ID, f.Graded(), f.Link, f.LossRate, f.Hits, f.Harmed, f.Tuples, f.Witnesses, f.From, f.Until, f.Started.UnixMilli(), f.Opened.UnixMilli(), f.Reports}
	}
	if got := kept(d.findings[0]); !reflect.DeepEqual(got, kept(was)) {
		t.Errorf("got  %v\nwant %v", got, kept(was))
	}
}
