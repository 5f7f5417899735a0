// Package httpapi is the collectors' HTTP plumbing: the TLS listener, the reading of requests, and replies with their limits.
package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
)

// ContentJSON is the media type of viewers' replies.
const ContentJSON = "application/json"

// Refusal is an error with its own status.
type Refusal struct {
	Status  int
	Message string
	Leader  string // whom to ask instead, if that is known
}

func (r Refusal) Error() string { return r.Message }

// Refuse returns a Refusal.
func Refuse(status int, format string, args ...any) error {
	return Refusal{Status: status, Message: fmt.Sprintf(format, args...)}
}

// BadRequest refuses with 400.
func BadRequest(format string, args ...any) error {
	return Refuse(http.StatusBadRequest, format, args...)
}

// Malformed refuses a request that could not be decoded.
func Malformed(err error) error { return BadRequest("malformed request: %v", err) }

// StatusOf returns the status with which to report an error.
func StatusOf(err error) int {
	if r, ok := errors.AsType[Refusal](err); ok {
		return r.Status
	}
	switch {
	case errors.Is(err, replica.ErrNotLeader):
		return http.StatusServiceUnavailable
	case errors.Is(err, replica.ErrBusy):
		return http.StatusTooManyRequests
	case errors.Is(err, replica.ErrRefused):
		return http.StatusConflict
	case errors.Is(err, store.ErrNotFound):
		return http.StatusNotFound
	}
	return http.StatusInternalServerError
}

// WriteError replies with an api.Error.
func WriteError(w http.ResponseWriter, err error) {
	if r, ok := errors.AsType[Refusal](err); ok && r.Leader != "" {
		w.Header().Set(api.LeaderHeader, r.Leader)
	}
	body, _ := json.Marshal(api.Error{Message: err.Error()}) // a string always encodes
	WriteBody(w, StatusOf(err), ContentJSON, append(body, '\n'))
}

// WriteJSON replies with v, unless that cannot be encoded.
func WriteJSON(w http.ResponseWriter, v any) error {
	body, err := json.Marshal(v)
	if err == nil {
		WriteBody(w, http.StatusOK, ContentJSON, append(body, '\n'))
	}
	return err
}

// WriteBody replies with a body of a stated length.
func WriteBody(w http.ResponseWriter, status int, media string, body []byte) {
	w.Header().Set("Content-Type", media)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body) // the caller has gone
}

// Done replies to a request that has no result.
func Done(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func tooLarge(limit int64) error {
	return Refuse(http.StatusRequestEntityTooLarge, "the request is larger than the limit of %d bytes", limit)
}

// ReadBody refuses a body over limit, unread if its length is declared.
func ReadBody(w http.ResponseWriter, r *http.Request, limit int64) (body []byte, err error) {
	switch {
	case r.ContentLength > limit:
		return nil, tooLarge(limit)
	case r.ContentLength >= 0:
		body = make([]byte, r.ContentLength)
		_, err = io.ReadFull(r.Body, body)
	default:
		body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	}
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return nil, tooLarge(limit)
	} else if err != nil {
		// Not 400, which tells an agent that the reports themselves are at fault.
		return nil, Refuse(http.StatusRequestTimeout, "the request did not arrive whole: %v", err)
	}
	return body, nil
}

// IsCBOR reports whether the request's body is CBOR. Any other is taken for JSON.
func IsCBOR(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), api.ContentCBOR)
}

// ReadMessage reads a body as CBOR or JSON, by the request's Content-Type.
func ReadMessage(w http.ResponseWriter, r *http.Request, limit int64, v any) error {
	body, err := ReadBody(w, r, limit)
	if err != nil {
		return err
	}
	unmarshal := json.Unmarshal
	if IsCBOR(r) {
		unmarshal = api.Unmarshal
	}
	if err := unmarshal(body, v); err != nil {
		return Malformed(err)
	}
	return nil
}

// ReadExactly reads JSON, and refuses unknown fields. With a misspelt one, an order for a host could apply to the fleet.
func ReadExactly(w http.ResponseWriter, r *http.Request, v any) error {
	return ReadExactlyUpTo(w, r, api.MaxUpload, v)
}

// ReadExactlyUpTo is ReadExactly for a body of at most limit bytes.
func ReadExactlyUpTo(w http.ResponseWriter, r *http.Request, limit int64, v any) error {
	body, err := ReadBody(w, r, limit)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return Malformed(err)
	}
	if string(bytes.TrimSpace(body)) == "null" || len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return Malformed(errors.New("want one JSON object, and nothing after it"))
	}
	return nil
}
