package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/urfave/cli/v3"
)

func classesFlag() cli.Flag {
	return &cli.StringSliceFlag{
		Name: "classes", DefaultText: "0", Sources: env("classes"),
		Usage: "the `DSCP` values to probe; :ect after one, as in 0,26:ect, makes its probes ECN-capable",
	}
}

// parseClasses returns the DSCP values as they are given, and in order those of them that are ECN-capable.
func parseClasses(words []string) (classes, ect []int, err error) {
	for _, word := range words {
		if word = strings.TrimSpace(word); word == "" {
			continue
		}
		digits, capable := strings.CutSuffix(strings.ToLower(word), ":ect")
		number, err := strconv.ParseInt(digits, 0, 0)
		if err != nil {
			return nil, nil, fmt.Errorf("--classes: %q is not a DSCP value such as 26 or 26:ect", word)
		}
		dscp := int(number)
		if slices.Contains(classes, dscp) && slices.Contains(ect, dscp) != capable {
			return nil, nil, fmt.Errorf("--classes has %d both with and without :ect", dscp)
		}
		if classes = append(classes, dscp); capable {
			ect = append(ect, dscp)
		}
	}
	return classes, slices.Compact(slices.Sorted(slices.Values(ect))), nil
}
