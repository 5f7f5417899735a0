package main

import (
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestARenamingStopsHostsWhoseOwnCredentialsNoLongerFit(t *testing.T) {
	agents := []api.AgentStatus{{Name: "a", OwnCredentials: true}, {Name: "b", OwnCredentials: true}, {Name: "c"}, {Name: "d", OwnCredentials: true}}
	if got := lockedOut(agents, map[string]string{"a": "x", "b": "B.example.net", "c": "z"}); !slices.Equal(got, []string{"a"}) {
		t.Error(got)
	}
}
