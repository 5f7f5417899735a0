package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestQueryCommands(t *testing.T) {
	fleet := clienttest.NewFleet(t)
	requests := make(chan string, 10)
	t.Setenv("DROPSIGHT_COLLECTORS", " "+fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests <- fmt.Sprintf("%s %s %s\n", r.Method, r.URL, body)
		fmt.Fprint(w, "null")
	})+" ,")
	t.Setenv("DROPSIGHT_CREDENTIALS", fleet.Path(creds.Operator))
	for args, want := range map[string]string{
		"findings --json": "[]\n",
		"reports --json":  "[]\n",
		"silence --json":  "[]\n",
		"findings --kind Loss --device tor3 --since 2027-01-05T09:30:00Z": "device=tor3&kind=loss&limit=1000&since=2027-01-05T09%3A30%3A00Z",
		"findings --limit 5 --state open":                                 "GET /v1/findings?limit=5&state=open",
		"findings --limit 5 --json":                                       "[]\n",
		"findings --kind congestion --search tor3:swp1":                   "kind=congestion&limit=1000&q=tor3%3Aswp1",
		"findings --limit 0":                                              "from 1 to 10000",
		"findings --limit 5 -f":                                           "does not go with --follow",
		"findings --csv":                                                  "id,state,",
		"findings --csv --json":                                           "neither --json",
		"findings a/b":                                                    "GET /v1/findings/a%2Fb",
		"reports --agent typo":                                            "findings?device=typo",
		"reports F1 --after 7":                                            "after=7&finding=F1",
		"ack F1 --by kim --note hi":                                       `POST /v1/findings/F1/ack {"by":"kim","note":"hi"`,
		"silence h --lift":                                                `{"device":"h","until":"19`,
		"silence --lift":                                                  "name the switch or host",
		"silence tor3 --for -1h":                                          "not a duration",
		"findings --kind lost":                                            "not one of loss,",
		"findings --since soon":                                           "--since:",
		"findings --since 1h --until 2h":                                  "--until is before --since",
		"status --collectors fd00::1:700":                                 "goes in brackets",
		"ack F1 --credentials " + fleet.Path(creds.Viewer):                "use operator.pem",
		"init " + fleet.Dir:                                               "never overwritten",
		"findings --state --generate-shell-completion":                    "open\nclosed\n",
		"findings --fol --generate-shell-completion":                      "--follow",
		"completion fish":                                                 fishFiles,
	} {
		var out strings.Builder
		root := rootCommand()
		root.Writer = &out
		if err := root.Run(t.Context(), strings.Fields("dropsight "+args)); err != nil {
			out.WriteString(err.Error())
		}
		for len(requests) > 0 {
			out.WriteString(<-requests)
		}
		if !strings.Contains(out.String(), want) {
			t.Errorf("%s: %q lacks %q", args, out.String(), want)
		}
	}
}

func TestParseMoment(t *testing.T) {
	now := time.Date(2027, 1, 15, 12, 0, 0, 0, time.FixedZone("CET", 3600))
	for text, want := range map[string]string{
		"90m": "01-15 09:30", "1.5d": "01-13 23:00", "2w": "01-01 11:00",
		"2027-01-05": "01-04 23:00", "2027-01-05 09:30": "01-05 08:30", "2027-01-05T09:30:00-05:00": "01-05 14:30",
		"2027-01-05 09:30:00.123 CET": "01-05 08:30", "2027-01-05 09:30:00 UTC": "01-05 09:30",
		"2027-01-05 09:30:00 PST": "", "-1h": "", "d": "", "1e30d": "", "NaNd": "", "5": "",
	} {
		got, err := parseMoment(text, now)
		if (err != nil) != (want == "") || err == nil && got.UTC().Format("01-02 15:04") != want {
			t.Errorf("%q: %v, error %v", text, got, err)
		}
	}
}

func TestParseRange(t *testing.T) {
	now := time.Date(2027, 1, 15, 14, 4, 0, 0, time.UTC)
	for text, want := range map[string]string{
		"14:02,14:03": "15 14:02:00,15 14:03:00", "14:02,14:05": "15 14:02:00,15 14:05:00", "23:58,00:03": "14 23:58:00,15 00:03:00",
		"22:00,23:00": "14 22:00:00,14 23:00:00", "14:02,14:02": "15 14:02:00,15 14:03:00", "9:02:10,9:02:10": "15 09:02:10,15 09:02:10",
		"2027-01-05 09:30,2027-01-05 09:30": "05 09:30:00,05 09:31:00", "2027-01-05,2027-01-05": "05 00:00:00,06 00:00:00",
		"14:03,14:02": "", "25:00,": "",
	} {
		from, to, _ := strings.Cut(text, ",")
		since, until, err := parseRange(from, to, now)
		if got := since.Format("02 15:04:05,") + until.Format("02 15:04:05"); (err != nil) != (want == "") || err == nil && got != want {
			t.Errorf("%s: %s, error %v", text, got, err)
		}
	}
}
