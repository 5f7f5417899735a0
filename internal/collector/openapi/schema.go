package openapi

import (
	"cmp"
	"encoding"
	"reflect"
	"strings"
	"time"
)

// object is a JSON object of the description.
type object = map[string]any

// schemas holds those of the named structs, by name.
type schemas map[string]object

// of describes a type as package json writes it. No field is required, since requests may leave any out.
func (s schemas) of(t reflect.Type) object {
	switch {
	case t == reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case t == reflect.TypeFor[time.Duration]():
		return object{"type": "integer", "description": "nanoseconds"}
	case t.Kind() == reflect.Pointer:
		return object{"anyOf": []object{s.of(t.Elem()), {"type": "null"}}}
	case t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return object{"type": "string"}
	}
	switch kind := t.Kind(); {
	case kind == reflect.Struct:
		return s.reference(t)
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return object{"type": []string{"string", "null"}, "contentEncoding": "base64"}
	case kind == reflect.Slice, kind == reflect.Array:
		return object{"type": []string{"array", "null"}, "items": s.of(t.Elem())}
	case kind == reflect.Map:
		return object{"type": []string{"object", "null"}, "additionalProperties": s.of(t.Elem())}
	case kind == reflect.String:
		return object{"type": "string"}
	case kind == reflect.Bool:
		return object{"type": "boolean"}
	case kind == reflect.Float32, kind == reflect.Float64:
		return object{"type": "number"}
	}
	return object{"type": "integer"}
}

func (s schemas) reference(t reflect.Type) object {
	if s[t.Name()] == nil {
		properties := object{}
		s[t.Name()] = object{"type": "object", "properties": properties}
		for _, field := range reflect.VisibleFields(t) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			flattened := field.Anonymous && name == ""
			if field.IsExported() && !flattened && name != "-" {
				properties[cmp.Or(name, field.Name)] = s.of(field.Type)
			}
		}
	}
	return object{"$ref": "#/components/schemas/" + t.Name()}
}
