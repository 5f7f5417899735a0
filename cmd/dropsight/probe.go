package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/agent/twohost"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

func probeCommand() *cli.Command {
	return &cli.Command{
		Name:      "probe",
		Usage:     "measure loss and flips between two hosts, with no collector",
		ArgsUsage: "[PEER]",
		Description: "Run `dropsight probe --listen` on one host and `dropsight probe PEER` on the other.\n" +
			"A listener that is given a PEER address serves only that one. The exit status is 1 unless both directions were clean.",
		Flags: []cli.Flag{
			&cli.BoolFlag{Name: "listen", Usage: "wait for the other host", Sources: env("probe-listen")},
			&cli.Uint16Flag{Name: "port", Value: twohost.DefaultPort, Usage: "the listener's TCP `PORT`, and the first UDP port", Sources: env("port")},
			&cli.FloatFlag{Name: "rate", Value: 50000, Usage: "probes a second, each way", Sources: env("rate")},
			&cli.IntFlag{Name: "size", Usage: "`BYTES` of UDP payload", DefaultText: "a mix, up to the MTU", Sources: env("size")},
			&cli.IntFlag{Name: "mtu", Value: twohost.DefaultMTU, Usage: "the longest IP packet, in `BYTES`", Sources: env("mtu")},
			&cli.StringFlag{Name: "src-ports", Usage: "a source port, or `FIRST-LAST`", DefaultText: "256 ports", Sources: env("src-ports")},
			&cli.StringFlag{Name: "dst-ports", Usage: "a destination port, or `FIRST-LAST`", DefaultText: "16 ports", Sources: env("dst-ports")},
			&cli.Uint8Flag{Name: "tos", Usage: "the TOS or traffic class `BYTE`: four times the DSCP", Sources: env("tos")},
			&cli.Uint64Flag{Name: "count", Usage: "stop after `N` probes each way", HideDefault: true, Sources: env("count")},
			&cli.DurationFlag{Name: "duration", Value: 10 * time.Second, Usage: "stop after this long; 0 runs until interrupted", Sources: env("duration")},
			jsonFlag(),
		},
		Action: runProbe,
	}
}

func runProbe(ctx context.Context, cmd *cli.Command) (err error) {
	port := cmd.Uint16("port")
	if port == 0 || int(port)+api.PortSpan > 1<<16 {
		return fmt.Errorf("--port must be from 1 to %d", 1<<16-api.PortSpan)
	}
	if cmd.Bool("listen") {
		var only netip.Addr
		if cmd.NArg() > 0 {
			if only, err = netip.ParseAddr(cmd.Args().First()); err != nil {
				return fmt.Errorf("a listener's PEER must be an address: %w", err)
			}
		}
		return twohost.Listen(ctx, port, only)
	}
	if cmd.NArg() != 1 {
		return errors.New("name the other host, which runs `dropsight probe --listen`")
	}
	settings, err := probeSettings(cmd)
	if err != nil {
		return err
	}
	result, err := twohost.Call(ctx, cmd.Args().First(), port, settings, func(r *twohost.Result) { fmt.Fprintln(os.Stderr, r.Line()) })
	switch {
	case result == nil:
	case cmd.Bool("json"):
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
	default:
		err = errors.Join(err, result.Print(os.Stdout))
	}
	if err == nil && !result.Clean() {
		return errors.New("not every probe arrived intact")
	}
	return err
}

func probeSettings(cmd *cli.Command) (s twohost.Settings, err error) {
	s = twohost.Settings{
		Rate: cmd.Float("rate"), Size: cmd.Int("size"), MTU: cmd.Int("mtu"), DSCP: int(cmd.Uint8("tos") >> 2),
		Count: cmd.Uint64("count"), Duration: cmd.Duration("duration"),
	}
	if cmd.Uint8("tos")%4 != 0 {
		return s, errors.New("--tos must be a multiple of 4: its two low bits are ECN, which switches rewrite")
	}
	if s.Count > 0 && !cmd.IsSet("duration") {
		s.Duration = 0
	}
	if s.Src, err = rotation.ParseRange(cmd.String("src-ports"), twohost.MaxSourcePorts); err != nil {
		return s, fmt.Errorf("--src-ports: %w", err)
	}
	if s.Dst, err = rotation.ParseRange(cmd.String("dst-ports"), twohost.MaxSinkPorts); err != nil {
		return s, fmt.Errorf("--dst-ports: %w", err)
	}
	return s, nil
}
