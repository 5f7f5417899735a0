package main

import (
	"github.com/urfave/cli/v3"

	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/web"
)

func alertFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringSliceFlag{Name: "alertmanager", Usage: "send alerts to the Alertmanagers at `URL,...`", Sources: env("alertmanager")},
		&cli.StringSliceFlag{Name: "webhook", Usage: "post each change of an alert as JSON to `URL,...`", Sources: env("webhook")},
		&cli.StringSliceFlag{Name: "alert-label", Usage: "add `NAME=VALUE,...` to the labels of every alert", Sources: env("alert-label")},
		&cli.BoolFlag{Name: "no-alerts", Usage: "send no alerts, though other collectors do or did", Sources: env("no-alerts")},
		&cli.StringFlag{Name: "page-url", Usage: "the `URL` of the page, for links in alerts", Value: "http://" + web.DefaultAddress, Sources: env("page-url")},
	}
}

func alerter(cmd *cli.Command) (*alert.Alerter, error) {
	return alert.New(alert.Config{
		Alertmanagers: cmd.StringSlice("alertmanager"), Webhooks: cmd.StringSlice("webhook"),
		Labels: cmd.StringSlice("alert-label"), PageURL: cmd.String("page-url"), Off: cmd.Bool("no-alerts"),
	})
}
