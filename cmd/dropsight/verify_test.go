package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestVerifyExitsWithZeroOnlyIfEveryCableIsClean(t *testing.T) {
	fleet := clienttest.NewFleet(t)
	t.Setenv("DROPSIGHT_CREDENTIALS", fleet.Path(creds.Operator))
	// The port's name lists the outcomes to give.
	t.Setenv("DROPSIGHT_COLLECTORS", fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		var request api.VerifyRequest
		if json.NewDecoder(r.Body).Decode(&request) != nil || request.Device != "tor3" {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		var results []api.Verification
		for outcome := range strings.FieldsFuncSeq(request.Port, func(r rune) bool { return r == ':' }) {
			results = append(results, api.Verification{Outcome: api.Outcome(outcome)})
		}
		_ = json.NewEncoder(w).Encode(results)
	}))
	for args, want := range map[string]int{
		"tor3:clean:clean": 0, "tor3:clean:harmed:untested": 1, "tor3:untested:harmed": 1, "tor3:untested:clean": 2,
		"tor3:": 2, "tor4:clean": 2, "": 2, "tor3:clean --soon": 2,
	} {
		if got, _ := exitOf(t, "verify "+args); got != want {
			t.Errorf("verify %s: exit %d, want %d", args, got, want)
		}
	}
}

// exitOf runs a command, whose every failure must have an exit status of its own. It also returns the output.
func exitOf(t *testing.T, args string) (int, string) {
	var out strings.Builder
	root := rootCommand()
	root.Writer, root.ErrWriter, root.ExitErrHandler = &out, io.Discard, func(context.Context, *cli.Command, error) {}
	err := runCommand(t.Context(), root, strings.Fields("dropsight "+args))
	if exit, ok := errors.AsType[cli.ExitCoder](err); ok && exit.ExitCode() != 0 {
		return exit.ExitCode(), out.String()
	} else if err != nil {
		t.Errorf("%s: %v", args, err)
	}
	return 0, out.String()
}
