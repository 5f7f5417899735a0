package collector

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/openapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/web"
	"dropsight/internal/creds"
)

type description struct {
	Paths      map[string]map[string]operation
	Components struct{ Schemas map[string]*schema }
}

type operation struct {
	Role       creds.Role `json:"x-role"`
	Parameters []struct{ Name, In string }
	Responses  map[string]struct {
		Content map[string]struct{ Schema *schema }
	}
}

type schema struct {
	Ref                         string `json:"$ref"`
	Type                        any
	AnyOf                       []*schema
	Properties                  map[string]*schema
	Items, AdditionalProperties *schema
}

// check returns the first thing in a JSON value that the schema does not describe.
func (d *description) check(s *schema, value any, at string) error {
	switch {
	case s == nil:
		return fmt.Errorf("%s is not described", at)
	case s.Ref != "":
		return d.check(d.Components.Schemas[strings.TrimPrefix(s.Ref, "#/components/schemas/")], value, at)
	case len(s.AnyOf) > 0 && value == nil:
		return d.check(s.AnyOf[1], value, at)
	case len(s.AnyOf) > 0:
		return d.check(s.AnyOf[0], value, at)
	}
	var kind string
	var err error
	switch value := value.(type) {
	case nil:
		kind = "null"
	case bool:
		kind = "boolean"
	case string:
		kind = "string"
	case float64:
		if kind = "number"; s.Type == "integer" && value == float64(int64(value)) {
			kind = "integer"
		}
	case []any:
		kind = "array"
		for i := 0; i < len(value) && err == nil; i++ {
			err = d.check(s.Items, value[i], at+"[]")
		}
	case map[string]any:
		kind = "object"
		for name, field := range value {
			described := s.AdditionalProperties
			if described == nil {
				described = s.Properties[name]
			}
			if err == nil {
				err = d.check(described, field, at+"."+name)
			}
		}
	}
	if !strings.Contains(fmt.Sprint(s.Type), kind) {
		return fmt.Errorf("%s is %s, and not %v", at, kind, s.Type)
	}
	return err
}

func TestTheOpenAPIDescriptionFitsTheRealRoutes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, threeHosts)
	n := c.nodes[0]
	alerts, err := alert.New(alert.Config{PageURL: "https://dropsight"})
	c.must(err)
	n.extend = OnCall(alerts)
	c.start(n)
	_, l := c.leader()
	var d description
	c.must(c.viewer.Do(t.Context(), http.MethodGet, openapi.Path, nil, &d))

	unlisted := func(pattern string) bool {
		return slices.Contains(web.PagePatterns(), pattern) || strings.Contains(pattern, "/debug/pprof/")
	}
	for pattern, role := range n.running.roles {
		method, path, _ := strings.Cut(pattern, " ")
		if role != creds.Collector && !unlisted(pattern) && d.Paths[path][strings.ToLower(method)].Role != role {
			t.Errorf("package openapi does not describe %s for the role %s", pattern, role)
		}
	}

	link := c.probedPorts(l)[0].Link
	f := api.Finding{ID: "f", Kind: api.Loss, State: api.Closed, Link: &link, LastSeen: time.Now()}
	c.must(l.Change(store.Change{Findings: []api.Finding{f}}))
	c.must(c.agent.Do(t.Context(), http.MethodPost, api.PathReports, api.Upload{Reports: reportsOf(1, 1)}, nil))
	c.pause(api.PauseRequest{}) // so that nothing waits for agents
	// Any route without an example is asked as it is, if it is a GET that does not wait.
	examples := map[string][2]string{
		"GET " + api.PathBetween: {"?a=a&b=b"}, "GET " + api.PathFlow: {"?proto=tcp&from=a:1&to=b:1"},
		"GET " + api.PathImpact:                  {"?finding=f"},
		"POST " + api.PathFindings + "/{id}/ack": {"", `{"by":"kim"}`},
		"POST " + api.PathAcks:                   {"", `{"findings":["f"],"by":"kim"}`},
		"POST " + api.PathMutes:                  {"", `{"device":"a","seconds":60}`},
		"POST " + api.PathVerify:                 {"", `{"finding":"f"}`},
		"POST " + api.PathPause:                  {"", `{}`},
		"POST " + api.PathKey:                    {"", "\n"},
		"POST " + api.PathHeartbeat:              {"", `{"name":"c","run":1}`},
		"POST " + api.PathReports:                {"", `{"reports":[]}`},
		"PUT " + api.PathTopologyDryRun:          {"", threeHosts},
		"PUT " + api.PathTopology:                {"", threeHosts},
	}
	for path, methods := range d.Paths {
		for method, op := range methods {
			method = strings.ToUpper(method)
			pattern, address := method+" "+path, strings.Replace(path, "{id}", "f", 1)
			if n.running.roles[pattern] == "" {
				t.Errorf("there is no route %s", pattern)
				continue
			}
			if err := c.checkParameters(op, method, address); err != nil {
				t.Errorf("%s: %v", pattern, err)
			}
			if example, ok := examples[pattern]; ok || method == http.MethodGet && path != api.PathWake {
				if err := c.checkReply(&d, op, method, address+example[0], example[1]); err != nil {
					t.Errorf("%s: %v", pattern, err)
				}
			}
		}
	}
}

// checkParameters compares the described query parameters with those that a route lists when it refuses another.
func (c *cluster) checkParameters(op operation, method, address string) error {
	var described []string
	for _, p := range op.Parameters {
		if p.In == "query" {
			described = append(described, p.Name)
		}
	}
	if len(described) == 0 && op.Role == creds.Agent { // these ignore the query
		return nil
	}
	_, _, body := c.request(op.Role, c.nodes[0], method, address+"?stranger=1", []byte("\n"))
	var known []string
	if m := regexp.MustCompile(`known are \[(.*?)\]`).FindStringSubmatch(body); m != nil {
		known = strings.Fields(m[1])
	}
	if slices.Sort(known); !slices.Equal(known, slices.Sorted(slices.Values(described))) {
		return fmt.Errorf("it takes %v, and is described with %v", known, described)
	}
	return nil
}

func (c *cluster) checkReply(d *description, op operation, method, address, body string) error {
	status, header, reply := c.request(op.Role, c.nodes[0], method, address, []byte(body))
	response, described := op.Responses[fmt.Sprint(status)]
	media, _, _ := strings.Cut(header.Get("Content-Type"), ";")
	content, hasMedia := response.Content[media]
	if !described || status != http.StatusNoContent && !hasMedia {
		return fmt.Errorf("it gave %d, with %s: %.200s", status, media, reply)
	}
	if content.Schema == nil {
		return nil
	}
	var value any
	c.must(json.Unmarshal([]byte(reply), &value))
	return d.check(content.Schema, value, "the reply")
}
