package ingest

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"dropsight/internal/api"
	"dropsight/internal/codec"
)

// What an agent may send. The limits go by a field's type and name, so a new field has one from the start.
const (
	maxName = 255  // bytes, as in a topology
	maxText = 4096 // bytes in any other string
	maxList = 1 << 16
	maxHops = 64
	// Decoded, a message's lists may take this many times its size. An honest one takes about twice.
	maxGrowth = 32
)

func limitOf(field string, otherwise int) int {
	switch field {
	case "Agent", "Name", "Hostname", "Version", "Roster", "Assignment", "Cause", "Kind", "Layer", "Proto":
		if otherwise == maxText {
			return maxName
		}
	case "Hops":
		return maxHops
	case "Warnings":
		return api.MaxWarnings
	}
	return otherwise
}

var decoder, _ = cbor.DecOptions{MaxArrayElements: maxList}.DecMode() // the options are valid

// Decode reads an agent's CBOR into a pointer to a struct. It refuses what passes a limit, or could not be listed as JSON.
func Decode(data []byte, message any) error {
	if decodePlain(data, message) {
		return nil
	}
	return decodeAny(data, message)
}

func roomFor(data []byte) int { return maxText + maxGrowth*len(data) }

// decodePlain is Decode for a message that is within the limits, and has only fields that this version knows.
func decodePlain(data []byte, message any) bool {
	return codec.Unmarshal(data, message, codec.Limits{
		Text: func(field string) int { return limitOf(field, maxText) },
		List: func(field string) int { return limitOf(field, maxList) },
		Room: roomFor(data),
	})
}

// decodeAny is slower, but passes over unknown fields, and says what is wrong.
func decodeAny(data []byte, message any) error {
	if err := decoder.Unmarshal(data, message); err != nil {
		return err
	}
	room := roomFor(data)
	if path, err := check(reflect.ValueOf(message), "", &room); err != nil {
		return fmt.Errorf("%s %w", strings.TrimPrefix(path, "."), err)
	}
	return nil
}

// check walks the value of a field. With an error, it returns the JSON path from there to the fault.
func check(v reflect.Value, field string, room *int) (path string, err error) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			return check(v.Elem(), field, room)
		}
	case reflect.String:
		if limit := limitOf(field, maxText); v.Len() > limit {
			return "", fmt.Errorf("has %d bytes, and the limit is %d", v.Len(), limit)
		}
	case reflect.Float32, reflect.Float64:
		if !(math.Abs(v.Float()) <= math.MaxFloat32) {
			return "", errors.New("is not a number")
		}
	case reflect.Slice:
		return checkList(v, field, room)
	case reflect.Struct:
		return checkStruct(v, room)
	}
	return "", nil
}

func checkList(v reflect.Value, field string, room *int) (path string, err error) {
	if limit := limitOf(field, maxList); v.Len() > limit {
		return "", fmt.Errorf("has %d entries, and the limit is %d", v.Len(), limit)
	}
	if *room -= v.Len() * int(v.Type().Elem().Size()); *room < 0 {
		return "", fmt.Errorf("has %d entries that are nearly empty", v.Len())
	}
	for i := range v.Len() {
		if path, err := check(v.Index(i), "", room); err != nil {
			return fmt.Sprintf("[%d]%s", i, path), err
		}
	}
	return "", nil
}

func checkStruct(v reflect.Value, room *int) (path string, err error) {
	switch leaf := v.Addr().Interface().(type) {
	case *time.Time:
		var buffer [len(time.RFC3339Nano)]byte
		if _, err := leaf.AppendText(buffer[:0]); err != nil {
			return "", errors.New("is a time that RFC 3339 cannot express")
		}
		return "", nil
	case *netip.Addr:
		return check(reflect.ValueOf(leaf.Zone()), "Name", room)
	}
	for i := range v.NumField() {
		value := v.Field(i)
		name := ""
		if kind := value.Kind(); (kind == reflect.String || kind == reflect.Slice) && value.Len() > min(maxHops, api.MaxWarnings) {
			name = v.Type().Field(i).Name // slow, and needless for what is within every limit
		}
		if path, err := check(value, name, room); err != nil {
			name, _, _ = strings.Cut(v.Type().Field(i).Tag.Get("json"), ",")
			return "." + name + path, err
		}
	}
	return "", nil
}
