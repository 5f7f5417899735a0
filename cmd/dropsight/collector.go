package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/collector"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/store"
	"dropsight/internal/creds"
	"dropsight/internal/plan"
	"dropsight/internal/systemd"
)

func collectorCommand() *cli.Command {
	return &cli.Command{
		Name:   "collector",
		Usage:  "run one collector node",
		Flags:  slices.Concat(nodeFlags(), fleetFlags(), retentionFlags(), alertFlags()),
		Action: runCollector,
	}
}

func nodeFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{Name: "listen", Usage: "serve agents, queries and replication at `HOST:PORT`", Required: true, Sources: env("listen")},
		&cli.StringFlag{Name: "advertise", Usage: "the `HOST:PORT` at which others reach this node", DefaultText: "--listen", Sources: env("advertise")},
		&cli.StringSliceFlag{Name: "peers", Usage: "every node, this one included, as `HOST:PORT,...`", DefaultText: "stand alone", Sources: env("peers")},
		&cli.StringFlag{Name: "data", Usage: "keep the data in `DIR`", Required: true, TakesFile: true, Sources: env("data")},
		credentialsFlag(),
		&cli.StringFlag{Name: "agent-ca", Usage: "also admit agents with hosts' certificates from the authorities in `FILE`", TakesFile: true, Sources: env("agent-ca")},
		&cli.BoolFlag{Name: "trust-disk", Usage: "go on although too few other nodes answer; saved reports are lost if this disk is out of date", Sources: env("trust-disk")},
		&cli.StringFlag{Name: "tapes", Hidden: true, Sources: env("tapes")},
		&cli.BoolFlag{Name: "debug", Usage: "log elections and refused connections in detail", Sources: env("debug")},
	}
}

func fleetFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{Name: "topology", Usage: "the topology `FILE` of a group that has none yet; without one, traces find the cabling", TakesFile: true, Sources: env("topology")},
		&cli.StringFlag{Name: "probe-net", Usage: "without a topology, probe each agent's address in this `PREFIX`", DefaultText: "the address it connects from", Sources: env("probe-net")},
		&cli.StringFlag{Name: "profile", Usage: "standard or precise", Value: plan.Standard, Sources: env("profile")},
		&cli.FloatFlag{Name: "max-mbit", Usage: "the most `MBIT`/s that any host sends, tests included", DefaultText: "as the profile needs", Sources: env("max-mbit")},
		traceRateFlag(),
		&cli.FloatFlag{Name: "critical-loss", Usage: "loss from this `FRACTION` of packets is critical, and less is a warning", Value: 0.0001, Sources: env("critical-loss")},
		&cli.IntFlag{Name: "mtu", Usage: "the IP length of full-size probes, in `BYTES`", DefaultText: "1500", Sources: env("mtu")},
		classesFlag(),
		&cli.Uint16Flag{Name: "probe-port", Usage: fmt.Sprintf("the first of the %d UDP ports that probes use", api.PortSpan), Value: api.DefaultPort, Sources: env("probe-port")},
		&cli.StringFlag{Name: "locator", Value: "search", Hidden: true, Sources: env("locator")},
		&cli.DurationFlag{Name: "tick", Hidden: true, Sources: env("tick")},
		&cli.IntFlag{Name: "train", Hidden: true, Sources: env("train")},
	}
}

func retentionFlags() []cli.Flag {
	usual := collector.DefaultRetention()
	return []cli.Flag{
		&cli.DurationFlag{Name: "report-age", Usage: "keep raw reports this long", Value: usual.ReportAge, Sources: env("report-age")},
		&cli.Uint32Flag{Name: "report-mib", Usage: "keep at most this many MiB of raw reports", Value: uint32(usual.ReportBytes >> 20), Sources: env("report-mib")},
		&cli.DurationFlag{Name: "finding-age", Usage: "keep a finding this long after its last change, unless it is open", Value: usual.FindingAge, Sources: env("finding-age")},
		&cli.Uint32Flag{Name: "finding-mib", Usage: "keep at most this many MiB of findings and their reports", Value: uint32(usual.FindingBytes >> 20), Sources: env("finding-mib")},
	}
}

func runCollector(ctx context.Context, cmd *cli.Command) error {
	cfg, err := collectorConfig(cmd)
	if err != nil {
		return err
	}
	go paceGarbage(ctx)
	listener, err := collector.Listen(ctx, cmd.String("listen"))
	if err != nil {
		return err
	}
	return collector.Run(ctx, cfg, listener)
}

func collectorConfig(cmd *cli.Command) (cfg collector.Config, err error) {
	cfg = collector.Config{
		Address:   cmp.Or(cmd.String("advertise"), cmd.String("listen")),
		Peers:     strings.Fields(strings.Join(cmd.StringSlice("peers"), " ")),
		Dir:       cmd.String("data"),
		Tapes:     cmd.String("tapes"),
		TrustDisk: cmd.Bool("trust-disk"),
		Log:       slog.Default(),
		Options: fleet.Options{
			Profile: cmd.String("profile"), MTU: cmd.Int("mtu"),
			Port: cmd.Uint16("probe-port"), Tick: cmd.Duration("tick"), Train: cmd.Int("train"), MaxMbit: cmd.Float("max-mbit"),
			TraceRate: cmd.Float("trace-rate"),
		},
		Retention: store.Retention{
			ReportAge: cmd.Duration("report-age"), ReportBytes: int64(cmd.Uint32("report-mib")) << 20,
			FindingAge: cmd.Duration("finding-age"), FindingBytes: int64(cmd.Uint32("finding-mib")) << 20,
		},
	}
	if cmd.Args().Present() {
		return cfg, fmt.Errorf("collector takes only flags, not %q", cmd.Args().First())
	}
	if cfg.Options.Classes, cfg.Options.ECT, err = parseClasses(cmd.StringSlice("classes")); err != nil {
		return cfg, err
	}
	if name := cmd.String("locator"); name != "search" {
		return cfg, fmt.Errorf("there is no locator %q, only the default one: remove --locator or DROPSIGHT_LOCATOR", name)
	}
	if r := cfg.Retention; r.ReportAge <= 0 || r.ReportBytes == 0 || r.FindingAge <= 0 || r.FindingBytes == 0 {
		return cfg, errors.New("--report-age, --report-mib, --finding-age and --finding-mib must be above zero")
	}
	if cfg.CriticalLoss = cmd.Float("critical-loss"); !(cfg.CriticalLoss > 0 && cfg.CriticalLoss <= 1) {
		return cfg, errors.New("--critical-loss must be a fraction above 0 and up to 1, such as 0.0001 for 0.01%")
	}
	if cmd.IsSet("max-mbit") && cfg.Options.MaxMbit == 0 {
		return cfg, errors.New("--max-mbit must be above zero; to stop all probes, use `dropsight pause`")
	}
	for _, peer := range cfg.Peers {
		if err := collector.CheckAddress(peer); err != nil {
			return cfg, fmt.Errorf("--peers: %w", err)
		}
	}
	if len(cfg.Peers) > 0 && !slices.Contains(cfg.Peers, cfg.Address) {
		return cfg, fmt.Errorf("--peers must list this node, %s. If others know it by another address, give that as --advertise", cfg.Address)
	}
	if cmd.Bool("debug") {
		slog.SetLogLoggerLevel(slog.LevelDebug)
	}
	if prefix := cmd.String("probe-net"); prefix != "" {
		if cfg.ProbeNet, err = netip.ParsePrefix(prefix); err != nil {
			return cfg, fmt.Errorf("--probe-net: %w", err)
		}
	}
	cfg.LookUp = net.DefaultResolver.LookupAddr
	if path := cmd.String("topology"); path != "" {
		if err := cfg.ReadTopology(path); err != nil {
			return cfg, err
		}
	}
	alerts, err := alerter(cmd)
	if err != nil {
		return cfg, err
	}
	cfg.Extend = func(c *collector.Collector) {
		collector.OnCall(alerts)(c)
		c.Announce(systemd.Notify)
	}
	cfg.Credentials, err = credentials(cmd, creds.Collector)
	if path := cmd.String("agent-ca"); path != "" && err == nil {
		if err := cfg.Credentials.TrustHosts(path); err != nil {
			return cfg, fmt.Errorf("--agent-ca: %w", err)
		}
	}
	return cfg, err
}
