package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// Params reads a query string. It remembers the first fault, and counts a parameter that nobody asked for as one.
type Params struct {
	values url.Values
	known  []string
	fault  error
}

// NewParams parses the query of a request.
func NewParams(r *http.Request) *Params {
	values, err := url.ParseQuery(r.URL.RawQuery)
	p := &Params{values: values}
	if err != nil {
		p.fail("malformed query: %v", err)
	}
	return p
}

func (p *Params) fail(format string, args ...any) {
	if p.fault == nil {
		p.fault = BadRequest(format, args...)
	}
}

// Err returns the first fault. Call it once all parameters have been read.
func (p *Params) Err() error {
	for name, values := range p.values {
		switch {
		case len(p.known) == 0:
			p.fail("unknown parameter %q; this route takes none", name)
		case !slices.Contains(p.known, name):
			p.fail("unknown parameter %q; known are %v", name, p.known)
		case len(values) > 1:
			p.fail("%s is given more than once", name)
		}
	}
	return p.fault
}

// Text returns a parameter, or "" if it is missing. The other readers likewise give zero for that.
func (p *Params) Text(name string) string {
	p.known = append(p.known, name)
	return p.values.Get(name)
}

// Parsed returns a parameter as parse reads it. want describes a good one.
func Parsed[T any](p *Params, name, want string, parse func(string) (T, error)) (value T) {
	if text := p.Text(name); text != "" {
		var err error
		if value, err = parse(text); err != nil {
			p.fail("%s: %q is not %s", name, text, want)
		}
	}
	return value
}

// Number returns a whole number.
func (p *Params) Number(name string) uint64 {
	return Parsed(p, name, "a whole number", func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 64) })
}

// Time returns a time in RFC 3339.
func (p *Params) Time(name string) time.Time {
	return Parsed(p, name, "an RFC 3339 time (write + as %2B)", func(s string) (time.Time, error) { return time.Parse(time.RFC3339, s) })
}

// Duration returns a duration from zero to most.
func (p *Params) Duration(name string, most time.Duration) time.Duration {
	d := Parsed(p, name, "a duration such as 30s", time.ParseDuration)
	if d < 0 || d > most {
		p.fail("%s must be from 0s to %v", name, most)
	}
	return d
}

// Limit returns the parameter "limit": the size of a page.
func (p *Params) Limit(usual, most int) int {
	switch n := p.Number("limit"); {
	case n > uint64(most):
		p.fail("limit must be at most %d; the Link header leads to the next page", most)
	case n > 0:
		return int(n)
	}
	return usual
}

// Choice returns one of the options.
func Choice[T ~string](p *Params, name string, options ...T) T {
	value := T(p.Text(name))
	if value != "" && !slices.Contains(options, value) {
		p.fail("%s: %q is not one of %v", name, value, options)
	}
	return value
}
