package render

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
)

func TestUsersTextStaysTextInCSV(t *testing.T) {
	for text, want := range map[string]string{
		"draining, \"slowly\"": "draining, \"slowly\"", "Zoë": "Zoë", "swp1": "swp1", "": "", "two\nlines": `two\nlines`,
		"=1+1": "'=1+1", "+1": "'+1", "-x": "'-x", "@kim": "'@kim", "  =A1": "'  =A1", "\t=A1": `\t=A1`, "＝A1": "'＝A1", "a;=A1": "a;'=A1",
		"1/1": "'1/1", "007": "'007", "12e345678901": "'12e345678901", "TRUE": "'TRUE", "mar1": "'mar1", "10:30": "'10:30",
	} {
		var out strings.Builder
		f := api.Finding{ID: text, LossRate: 3e-7, Link: &api.Link{FromDevice: "tor", FromPort: text}, Acknowledged: &api.Acknowledgement{By: text, Note: text}}
		if err := FindingsCSV(&out, []api.Finding{f}); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil || len(rows) != 2 || strings.Count(out.String(), "\n") != 2 {
			t.Fatalf("%q gives %q: %v", text, out.String(), err)
		}
		for column, want := range map[string]string{"id": want, "from_port": want, "acknowledged_by": want, "note": want, "loss_rate": "0.0000003"} {
			if got := rows[1][slices.Index(rows[0], column)]; got != want {
				t.Errorf("%q: %s is %q, want %q", text, column, got, want)
			}
		}
	}
}
