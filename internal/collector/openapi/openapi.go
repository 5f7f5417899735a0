// Package openapi describes the collectors' HTTP API in OpenAPI 3.1. The schemas come from the types of package api.
package openapi

import (
	"encoding/json"
	"reflect"
	"regexp"
	"strings"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/version"
)

// Path gives a viewer the Description on GET.
const Path = "/v1/openapi.json"

// Description returns the whole description as JSON.
var Description = sync.OnceValue(func() []byte {
	s, paths := schemas{}, map[string]object{}
	for _, r := range routes {
		method, path, _ := strings.Cut(r.pattern, " ")
		if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = r.operation(s)
	}
	return must.Get(json.MarshalIndent(object{
		"openapi": "3.1.0",
		"info": object{
			"title": "dropsight", "version": version.String(),
			"description": "Ask any collector. x-role names the credentials that a route needs, and an operator's " +
				"also serve for a viewer's routes. The manual's api.md explains the fields.",
		},
		"security":   []object{{"certificate": []string{}}},
		"paths":      paths,
		"components": object{"schemas": s, "securitySchemes": object{"certificate": object{"type": "mutualTLS"}}},
	}, "", "  "))
})

func (r route) operation(s schemas) object {
	responses := object{"default": object{"description": "A refusal", "content": content(s, api.Error{})}}
	if r.reply == nil {
		responses["204"] = object{"description": "Done"}
	} else {
		responses["200"] = object{"description": "The answer", "content": content(s, r.reply)}
	}
	op := object{"operationId": r.name, "summary": r.summary, "x-role": r.role, "responses": responses}
	if r.body != nil {
		op["requestBody"] = object{"required": true, "content": content(s, r.body)}
	}
	parameters := []object{}
	for _, m := range regexp.MustCompile(`\{(\w+)\}`).FindAllStringSubmatch(r.pattern, -1) {
		parameters = append(parameters, object{"name": m[1], "in": "path", "required": true, "schema": object{"type": "string"}})
	}
	for word := range strings.FieldsSeq(r.query) {
		name, required := strings.CutSuffix(word, "!")
		parameters = append(parameters, object{"name": name, "in": "query", "required": required, "schema": parameter(name)})
	}
	op["parameters"] = parameters
	return op
}

func content(s schemas, value any) object {
	if m, ok := value.(media); ok {
		return object{string(m): object{}}
	}
	return object{"application/json": object{"schema": s.of(reflect.TypeOf(value))}}
}

// parameter describes a query parameter. A name means the same on every route.
func parameter(name string) object {
	switch name {
	case "since", "until":
		return object{"type": "string", "format": "date-time"}
	case "after", "before", "limit", "upload", "part", "of":
		return object{"type": "integer", "minimum": 0}
	case "ended", "force", "brief":
		return object{"type": "boolean"}
	case "wait", "within", "reserve":
		return object{"type": "string", "description": "a duration such as 30s"}
	case "kind":
		return object{"type": "string", "enum": api.Kinds()}
	case "state":
		return object{"type": "string", "enum": []api.State{api.Open, api.Closed, api.Withdrawn}}
	case "proto":
		return object{"type": "string", "enum": []string{"tcp", "udp"}}
	}
	return object{"type": "string"}
}
