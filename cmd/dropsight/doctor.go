package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"

	"github.com/urfave/cli/v3"

	"dropsight/internal/agent/doctor"
	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

func doctorCommand() *cli.Command {
	return &cli.Command{
		Name:        "doctor",
		Usage:       "check that this host is fit to run an agent",
		Description: "With a PEER, which is another server's address or name, it also checks that the switches on the way answer traces.",
		ArgsUsage:   "[PEER]",
		Flags: connectFlags(
			&cli.StringFlag{Name: "topology", Usage: "check this host and the traced switches against `FILE`", TakesFile: true, Sources: env("topology")},
			&cli.Uint16Flag{Name: "probe-port", Value: api.DefaultPort, Usage: "the first UDP `PORT` that probes use", Sources: env("probe-port")},
			jsonFlag(),
		),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			options, err := doctorOptions(ctx, cmd)
			if err != nil {
				return err
			}
			results := doctor.Run(ctx, options)
			if err := show(cmd, results, nil, doctor.Print); err != nil {
				return err
			}
			if slices.ContainsFunc(results, func(r doctor.Result) bool { return r.Verdict == doctor.Fail }) {
				return errors.New("some checks failed")
			}
			return nil
		},
	}
}

func doctorOptions(ctx context.Context, cmd *cli.Command) (o doctor.Options, err error) {
	const lastPort = math.MaxUint16 + 1 - api.PortSpan
	if o.Port = cmd.Uint16("probe-port"); o.Port < 1024 || o.Port > lastPort {
		return o, fmt.Errorf("--probe-port must be from 1024 to %d", lastPort)
	}
	if cmd.NArg() > 1 {
		return o, errors.New("doctor takes one peer at most")
	}
	if path := cmd.String("topology"); path != "" {
		if o.Topology, err = topology.Load(path); err != nil {
			return o, err
		}
	}
	if cmd.IsSet("collectors") && cmd.IsSet("credentials") {
		if o.Collectors, err = collectorAddresses(cmd); err != nil {
			return o, err
		}
		if o.Credentials, err = creds.Load(cmd.String("credentials")); err != nil {
			return o, err
		}
	}
	if cmd.NArg() == 1 {
		o.Peer, err = findPeer(ctx, cmd.Args().First(), o.Topology)
	}
	return o, err
}

// findPeer takes an address, a host of the topology, or a name in DNS.
func findPeer(ctx context.Context, name string, t *topology.Topology) (netip.Addr, error) {
	if t != nil {
		if id, ok := t.Named(name); ok && t.Devices[id].Host && len(t.Probed(id)) > 0 {
			return t.Probed(id)[0], nil
		}
	}
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("peer: %w", err)
	}
	return addrs[0].Unmap(), nil
}
