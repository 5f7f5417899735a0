// Command dropsight-agent is `dropsight agent` alone, for servers.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"dropsight/internal/agent"
	"dropsight/internal/version"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	cmd := agent.Command()
	cmd.Name, cmd.Version, cmd.HideHelpCommand = "dropsight-agent", version.String(), true
	err := cmd.Run(ctx, os.Args)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "dropsight-agent:", err)
		os.Exit(1)
	}
}
