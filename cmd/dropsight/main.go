// Command dropsight finds the switch port that silently drops or corrupts packets.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/urfave/cli/v3"

	"dropsight/internal/agent"
	"dropsight/internal/lab/testclock"
	"dropsight/internal/version"
)

func main() {
	if err := run(); err != nil {
		cli.HandleExitCoder(err)
		fmt.Fprintln(os.Stderr, "dropsight:", err)
		os.Exit(1)
	}
}

func run() error {
	if err := testclock.FollowEnv(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return runCommand(ctx, rootCommand(), os.Args)
}

// runCommand treats a bad setting in the environment as the command treats a bad flag, so that it is not taken for a verdict.
func runCommand(ctx context.Context, root *cli.Command, args []string) error {
	err := root.Run(ctx, args)
	if _, hasStatus := errors.AsType[cli.ExitCoder](err); err == nil || hasStatus || root.Args() == nil {
		return err
	}
	if cmd := root.Command(root.Args().First()); cmd != nil && cmd.OnUsageError != nil {
		return cmd.OnUsageError(ctx, cmd, err, true)
	}
	return err
}

func rootCommand() *cli.Command {
	return &cli.Command{
		Name:                            "dropsight",
		Usage:                           "find the switch port that silently drops or corrupts packets",
		Version:                         version.String(),
		EnableShellCompletion:           true,
		ConfigureShellCompletionCommand: configureCompletion,
		Commands:                        withoutHelpWord(commands()),
	}
}

func commands() []*cli.Command {
	return []*cli.Command{
		// Try it.
		demoCommand(),
		labCommand(),

		// Deploy.
		initCommand(),
		issueCommand(),
		collectorCommand(),
		agent.Command(),
		doctorCommand(),
		topologyCommand(),
		planCommand(),

		// Look.
		findingsCommand(),
		betweenCommand(),
		pathCommand(),
		impactCommand(),
		reviewCommand(),
		reportsCommand(),
		statusCommand(),
		uiCommand(),
		probeCommand(),

		// Operate.
		ackCommand(),
		verifyCommand(),
		silenceCommand(),
		pauseCommand(),
		resumeCommand(),
		membersCommand(),
		backupCommand(),
		restoreCommand(),
		rotateKeyCommand(),
		revokeCommand(),
	}
}
