package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func membersCommand() *cli.Command {
	return &cli.Command{
		Name:  "members",
		Usage: "add or remove a collector node; status lists them",
		Commands: []*cli.Command{
			memberCommand("add", "add a node that is running; it votes once it has caught up", http.MethodPut,
				"Added %s. It holds a copy of the data once status shows it as a follower."),
			memberCommand("remove", "remove a node, running or not", http.MethodDelete, "Removed %s. Stop it for good."),
		},
	}
}

func memberCommand(name, usage, method, outcome string) *cli.Command {
	return &cli.Command{
		Name: name, Usage: usage, ArgsUsage: "HOST:PORT", Flags: connectFlags(),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.NArg() != 1 {
				return fmt.Errorf("members %s takes the HOST:PORT of one node", name)
			}
			c, err := connect(cmd, creds.Operator)
			if err != nil {
				return err
			}
			if err := c.Do(ctx, method, api.PathMembers+"/"+url.PathEscape(cmd.Args().First()), nil, nil); err != nil {
				return err
			}
			fmt.Fprintf(cmd.Writer, outcome+" Update --peers on every node before its next start.\n", cmd.Args().First())
			return nil
		},
	}
}
