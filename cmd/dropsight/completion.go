package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/urfave/cli/v3"
)

// The bash and zsh scripts offer files when the program suggests nothing. This makes fish do the same.
const fishFiles = "complete -c dropsight -F -n 'not __dropsight_perform_completion | string length -q'\n"

// configureCompletion lists the completion command in the help, and extends its fish script.
func configureCompletion(completion *cli.Command) {
	completion.Hidden, completion.Usage = false, "print the completion script for a shell"
	fish := completion.Command("fish")
	script := fish.Action
	fish.Action = func(ctx context.Context, cmd *cli.Command) error {
		if err := script(ctx, cmd); err != nil {
			return err
		}
		_, err := fmt.Fprint(cmd.Root().Writer, "\n"+fishFiles)
		return err
	}
}

// withoutHelpWord takes the help subcommand from commands that have no others.
// There it would shadow an argument called help or h, and keep shells from offering files.
func withoutHelpWord(commands []*cli.Command) []*cli.Command {
	for _, cmd := range commands {
		cmd.HideHelpCommand = len(withoutHelpWord(cmd.Commands)) == 0
	}
	return commands
}

// completeChoices suggests the values of the flags in choices, and otherwise what any command would.
func completeChoices(choices map[string][]string) cli.ShellCompleteFunc {
	return func(ctx context.Context, cmd *cli.Command) {
		if values := choices[strings.TrimLeft(cmd.Args().Get(max(cmd.NArg()-1, 0)), "-")]; values != nil {
			fmt.Fprintln(cmd.Root().Writer, strings.Join(values, "\n"))
			return
		}
		cli.DefaultCompleteWithFlags(ctx, cmd)
	}
}
