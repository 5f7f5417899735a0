// Package flags has the command-line flags that dropsight and dropsight-agent share.
package flags

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/urfave/cli/v3"

	"dropsight/internal/client"
	"dropsight/internal/creds"
)

// Connection returns the flags that Connect reads, followed by more.
func Connection(more ...cli.Flag) []cli.Flag {
	return append([]cli.Flag{
		&cli.StringSliceFlag{Name: "collectors", Usage: "the collectors, as `HOST:PORT,...`", Sources: Env("collectors")},
		CredentialsFile(),
	}, more...)
}

// CredentialsFile returns the flag that Credentials reads.
func CredentialsFile() cli.Flag {
	return &cli.StringFlag{Name: "credentials", Usage: "a `FILE` from dropsight init", TakesFile: true, Sources: Env("credentials")}
}

// Credentials loads the file that CredentialsFile names, which must be able to act as need.
func Credentials(cmd *cli.Command, need creds.Role) (*creds.Credentials, error) {
	path := cmd.String("credentials")
	if path == "" {
		return nil, fmt.Errorf("give --credentials or set DROPSIGHT_CREDENTIALS: this needs the %s that `dropsight init` wrote", need.File())
	}
	return creds.LoadAs(path, need)
}

// Connect returns a client for the collectors that Connection names.
func Connect(cmd *cli.Command, need creds.Role) (*client.Client, error) {
	collectors, err := Collectors(cmd)
	if err != nil {
		return nil, err
	}
	c, err := Credentials(cmd, need)
	if err != nil {
		return nil, err
	}
	return client.New(collectors, c), nil
}

// Collectors returns the addresses that Connection names.
func Collectors(cmd *cli.Command) ([]string, error) {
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

// Env lets the flag "trace-rate" come from DROPSIGHT_TRACE_RATE.
func Env(flag string) cli.ValueSourceChain {
	return cli.EnvVars("DROPSIGHT_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_")))
}
