package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/urfave/cli/v3"

	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

// connectFlags returns the flags that connect reads, followed by more.
func connectFlags(more ...cli.Flag) []cli.Flag {
	return append([]cli.Flag{
		&cli.StringSliceFlag{Name: "collectors", Usage: "the collectors, as `HOST:PORT,...`", Sources: env("collectors")},
		credentialsFlag(),
	}, more...)
}

func credentialsFlag() cli.Flag {
	return &cli.StringFlag{Name: "credentials", Usage: "a `FILE` from dropsight init", TakesFile: true, Sources: env("credentials")}
}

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

// credentials loads the file that credentialsFlag names, which must be able to act as need.
func credentials(cmd *cli.Command, need creds.Role) (*creds.Credentials, error) {
	path := cmd.String("credentials")
	if path == "" {
		return nil, fmt.Errorf("give --credentials or set DROPSIGHT_CREDENTIALS: this needs the %s that `dropsight init` wrote", need.File())
	}
	return creds.LoadAs(path, need)
}

// connect returns a client for the collectors that connectFlags name.
func connect(cmd *cli.Command, need creds.Role) (*client.Client, error) {
	collectors, err := collectorAddresses(cmd)
	if err != nil {
		return nil, err
	}
	c, err := credentials(cmd, need)
	if err != nil {
		return nil, err
	}
	return client.New(collectors, c), nil
}

func collectorAddresses(cmd *cli.Command) ([]string, error) {
	collectors := strings.Fields(strings.Join(cmd.StringSlice("collectors"), " "))
	if len(collectors) == 0 {
		return nil, errors.New("give --collectors HOST:PORT,... or set DROPSIGHT_COLLECTORS")
	}
	for _, address := range collectors {
		_, port, _ := net.SplitHostPort(address)
		if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || strings.Contains(address, "/") {
			return nil, fmt.Errorf("--collectors: %q is not HOST:PORT (an IPv6 address goes in brackets)", address)
		}
	}
	return collectors, nil
}
