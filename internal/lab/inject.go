package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
)

// DefaultName is the name of a lab that was given none.
const DefaultName = "lab"

// Injection asks a running lab to play an event, or to end one.
type Injection struct {
	Event string `json:"event,omitempty"` // in YAML
	End   string `json:"end,omitempty"`   // an id
}

type injectionReply struct {
	Text  string `json:"text,omitempty"`
	Error string `json:"error,omitempty"`
}

// An abstract socket leaves no file behind.
func socketName(name string) string { return "@dropsight-lab/" + name }

// EventText joins a command line into an event: either YAML, or a do followed by field=value words.
func EventText(words []string) (string, error) {
	if text := strings.TrimSpace(strings.Join(words, " ")); strings.HasPrefix(text, "{") {
		return text, nil
	}
	if len(words) == 0 {
		return "", errors.New("give an event, as in: agent_pause for=5 'agent={pod: 0, rack: 0, host: 1}'")
	}
	lines := []string{"do: " + words[0]}
	for _, word := range words[1:] {
		field, value, ok := strings.Cut(word, "=")
		if !ok {
			return "", fmt.Errorf("%q is not of the form field=value", word)
		}
		lines = append(lines, field+": "+value)
	}
	return strings.Join(lines, "\n"), nil
}

// Inject sends a request to the lab of that name, and returns what it says.
func Inject(ctx context.Context, name string, request Injection) (string, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", socketName(name))
	if err != nil {
		return "", fmt.Errorf("no lab named %q is up; start one with dropsight lab up", name)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return "", err
	}
	var reply injectionReply
	if err := json.NewDecoder(conn).Decode(&reply); err != nil {
		return "", fmt.Errorf("the lab did not answer: %w", err)
	}
	if reply.Error != "" {
		return "", errors.New(reply.Error)
	}
	return reply.Text, nil
}
