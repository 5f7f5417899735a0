package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// parseSpan reads a positive duration. Besides Go's units it takes days and weeks, as in 7d or 2w.
func parseSpan(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	for suffix, hours := range map[string]float64{"d": 24, "w": 7 * 24} {
		if number, ok := strings.CutSuffix(text, suffix); ok {
			n, _ := strconv.ParseFloat(number, 64)
			d, err = time.ParseDuration(fmt.Sprintf("%fh", n*hours))
		}
	}
	if err != nil || d <= 0 {
		return 0, fmt.Errorf("%q is not a duration such as 90s, 2h or 7d", text)
	}
	return d, nil
}

// parseMoment reads a time, or a duration before now. Without a zone, a time is in now's. "" gives the zero time.
func parseMoment(text string, now time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if ago, err := parseSpan(text); err == nil {
		return now.Add(-ago), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime + " MST", time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly} {
		t, err := time.ParseInLocation(layout, text, now.Location())
		// Package time takes a zone's name that it does not know for UTC.
		if err == nil && (!strings.HasSuffix(layout, "MST") || t.Location() == now.Location() || t.Location() == time.UTC) {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is neither an age such as 1h or 7d, nor a time such as 2027-01-05 or 2027-01-05T09:30:00Z", text)
}
