package main

import (
	"errors"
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

// parseRange reads --since and --until. The same minute or day for both stands for all of it.
func parseRange(sinceText, untilText string, now time.Time) (since, until time.Time, err error) {
	if since, err = parseMoment(sinceText, now); err != nil {
		return since, until, fmt.Errorf("--since: %w", err)
	}
	if until, err = parseMoment(untilText, now); err != nil {
		return since, until, fmt.Errorf("--until: %w", err)
	}
	if today, ok := onDayOf(untilText, now); ok && until.Before(since) && today.After(now) {
		until = today // it is still to come
	}
	if !until.IsZero() && until.Before(since) {
		return since, until, errors.New("--until is before --since")
	}
	if _, notADate := time.Parse(time.DateOnly, untilText); until.Equal(since) && notADate == nil {
		until = until.AddDate(0, 0, 1)
	} else if until.Equal(since) && strings.Count(untilText, ":") == 1 {
		until = until.Add(time.Minute)
	}
	return since, until, nil
}

// onDayOf reads a time of day.
func onDayOf(text string, day time.Time) (time.Time, bool) {
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			return time.Date(day.Year(), day.Month(), day.Day(), t.Hour(), t.Minute(), t.Second(), t.Nanosecond(), day.Location()), true
		}
	}
	return time.Time{}, false
}

// parseMoment reads a time, the latest such time of day, or a duration before now. Without a zone, a time is in now's. "" gives the zero time.
func parseMoment(text string, now time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if ago, err := parseSpan(text); err == nil {
		return now.Add(-ago), nil
	}
	if t, ok := onDayOf(text, now); ok {
		if t.After(now) {
			t = t.AddDate(0, 0, -1)
		}
		return t, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime + " MST", time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly} {
		t, err := time.ParseInLocation(layout, text, now.Location())
		// Package time takes a zone's name that it does not know for UTC.
		if err == nil && (!strings.HasSuffix(layout, "MST") || t.Location() == now.Location() || t.Location() == time.UTC) {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is neither an age such as 1h or 7d, nor a time such as 14:02, 2027-01-05 or 2027-01-05T09:30:00Z", text)
}
