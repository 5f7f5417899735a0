// Package systemd talks to the service manager, if one started this process.
package systemd

import (
	"log/slog"
	"strings"

	"github.com/coreos/go-systemd/v22/daemon"
)

// Ready is the state of a service that has started. It clears the status.
const Ready = "STATUS=\n" + daemon.SdNotifyReady

// Waiting is the state of one that has not, for the given reason.
func Waiting(reason error) string { return "STATUS=" + strings.ReplaceAll(reason.Error(), "\n", " ") }

// Notify sends a state.
func Notify(state string) {
	if _, err := daemon.SdNotify(false, state); err != nil {
		slog.Warn("cannot notify systemd", "error", err)
	}
}
