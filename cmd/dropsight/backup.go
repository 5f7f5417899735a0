package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/collector"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/creds"
	"dropsight/internal/durable"
)

func backupCommand() *cli.Command {
	return &cli.Command{
		Name:      "backup",
		Usage:     "save all that running collectors hold to a file",
		ArgsUsage: "FILE",
		Flags:     connectFlags(),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.NArg() != 1 {
				return errors.New("backup takes the FILE to write")
			}
			c, err := connect(cmd, creds.Operator)
			if err != nil {
				return err
			}
			err = durable.Replace(cmd.Args().First(), func(file *os.File) error {
				if err := c.Do(ctx, http.MethodGet, api.PathBackup, nil, file); err != nil {
					return err
				}
				if err := kv.Check(file.Name()); err != nil {
					return fmt.Errorf("the copy is not sound, and was not kept: %w", err)
				}
				return nil
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.Writer, "Saved and checked %s. It holds the probe key: keep it private.\n", cmd.Args().First())
			return nil
		},
	}
}

func restoreCommand() *cli.Command {
	return &cli.Command{
		Name:      "restore",
		Usage:     "fill an empty data directory from a backup, for a new group of collectors",
		ArgsUsage: "FILE",
		Flags:     []cli.Flag{&cli.StringFlag{Name: "data", Usage: "the collector's `DIR`", Required: true, TakesFile: true, Sources: env("data")}},
		Action: func(_ context.Context, cmd *cli.Command) error {
			if cmd.NArg() != 1 {
				return errors.New("restore takes the FILE that backup wrote")
			}
			file, err := os.Open(cmd.Args().First())
			if err != nil {
				return err
			}
			defer file.Close()
			reach, err := collector.Restore(cmd.String("data"), file)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.Writer, "Restored into %s. Start this node with that as its --data, and its peers on empty directories.\n%s.\n",
				cmd.String("data"), api.RestoreAdvice(reach))
			return nil
		},
	}
}
