package collector

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// params reads a query string. It remembers the first fault, and counts a parameter that nobody asked for as one.
type params struct {
	values url.Values
	known  []string
	fault  error
}

func newParams(r *http.Request) *params {
	values, err := url.ParseQuery(r.URL.RawQuery)
	p := &params{values: values}
	if err != nil {
		p.fail("malformed query: %v", err)
	}
	return p
}

func (p *params) fail(format string, args ...any) {
	if p.fault == nil {
		p.fault = badRequest(format, args...)
	}
}

func (p *params) err() error {
	for name, values := range p.values {
		if !slices.Contains(p.known, name) {
			p.fail("unknown parameter %q; known are %v", name, p.known)
		} else if len(values) > 1 {
			p.fail("%s is given more than once", name)
		}
	}
	return p.fault
}

func (p *params) text(name string) string {
	p.known = append(p.known, name)
	return p.values.Get(name)
}

func parsed[T any](p *params, name, want string, parse func(string) (T, error)) (value T) {
	if text := p.text(name); text != "" {
		var err error
		if value, err = parse(text); err != nil {
			p.fail("%s: %q is not %s", name, text, want)
		}
	}
	return value
}

func (p *params) number(name string) uint64 {
	return parsed(p, name, "a whole number", func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 64) })
}

func (p *params) time(name string) time.Time {
	return parsed(p, name, "an RFC 3339 time (write + as %2B)", func(s string) (time.Time, error) { return time.Parse(time.RFC3339, s) })
}

func (p *params) duration(name string, most time.Duration) time.Duration {
	d := parsed(p, name, "a duration such as 30s", time.ParseDuration)
	if d < 0 || d > most {
		p.fail("%s must be from 0s to %v", name, most)
	}
	return d
}

func (p *params) limit() int {
	switch n := p.number("limit"); {
	case n > maxPage:
		p.fail("limit must be at most %d; the Link header leads to the next page", maxPage)
	case n > 0:
		return int(n)
	}
	return defaultPage
}

func choice[T ~string](p *params, name string, options ...T) T {
	value := T(p.text(name))
	if value != "" && !slices.Contains(options, value) {
		p.fail("%s: %q is not one of %v", name, value, options)
	}
	return value
}
