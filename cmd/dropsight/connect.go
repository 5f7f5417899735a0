package main

import (
	"io"

	"github.com/urfave/cli/v3"

	"dropsight/internal/flags"
	"dropsight/internal/render"
)

// Short names for what nearly every command uses.
var (
	env                = flags.Env
	connectFlags       = flags.Connection
	credentialsFlag    = flags.CredentialsFile
	credentials        = flags.Credentials
	collectorAddresses = flags.Collectors
	connect            = flags.Connect
)

func jsonFlag() cli.Flag {
	return &cli.BoolFlag{Name: "json", Usage: "print JSON", Sources: env("json")}
}

// show prints what a query returned: as JSON if jsonFlag is set, and otherwise with text.
func show[T any](cmd *cli.Command, v T, err error, text func(io.Writer, T) error) error {
	switch {
	case err != nil:
		return err
	case cmd.Bool("json"):
		return render.JSON(cmd.Writer, v)
	}
	return text(cmd.Writer, v)
}
