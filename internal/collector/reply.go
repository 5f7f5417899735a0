package collector

import (
	"context"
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

const contentJSON = "application/json"

// refusal is an error with its own status.
type refusal struct {
	status  int
	message string
}

func (r refusal) Error() string { return r.message }

func refuse(status int, format string, args ...any) error {
	return refusal{status, fmt.Sprintf(format, args...)}
}

func badRequest(format string, args ...any) error {
	return refuse(http.StatusBadRequest, format, args...)
}

func malformed(err error) error { return badRequest("malformed request: %v", err) }

// repeatable is for an agent, which may repeat whatever it sends.
func repeatable(err error) error {
	if errors.Is(err, replica.ErrDeposed) {
		return replica.ErrNotLeader
	}
	return err
}

func statusOf(err error) int {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status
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

func writeError(w http.ResponseWriter, err error) {
	if r, ok := errors.AsType[referral](err); ok {
		w.Header().Set(api.LeaderHeader, r.leader)
	}
	body, _ := json.Marshal(api.Error{Message: err.Error()}) // a string always encodes
	writeBody(w, statusOf(err), contentJSON, append(body, '\n'))
}

func writeJSON(w http.ResponseWriter, v any) error {
	body, err := json.Marshal(v)
	if err == nil {
		writeBody(w, http.StatusOK, contentJSON, append(body, '\n'))
	}
	return err
}

func writeBody(w http.ResponseWriter, status int, media string, body ...[]byte) {
	size := 0
	for _, part := range body {
		size += len(part)
	}
	w.Header().Set("Content-Type", media)
	w.Header().Set("Content-Length", strconv.Itoa(size))
	w.WriteHeader(status)
	for _, part := range body {
		_, _ = w.Write(part) // the caller has gone
	}
}

// done replies to a request that has no result.
func done(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// query makes a handler of a method that needs nothing from the request.
func query[T any](get func(*Leader, context.Context) (T, error)) func(*Leader, http.ResponseWriter, *http.Request) error {
	return func(l *Leader, w http.ResponseWriter, r *http.Request) error {
		v, err := get(l, r.Context())
		if err != nil {
			return err
		}
		return writeJSON(w, v)
	}
}

func tooLarge(limit int64) error {
	return refuse(http.StatusRequestEntityTooLarge, "the request is larger than the limit of %d bytes", limit)
}

// readBody refuses a body over limit, unread if its length is declared.
func readBody(w http.ResponseWriter, r *http.Request, limit int64) (body []byte, err error) {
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
		return nil, refuse(http.StatusRequestTimeout, "the request did not arrive whole: %v", err)
	}
	return body, nil
}

func isCBOR(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), api.ContentCBOR)
}

// decode reads a body as CBOR or JSON, by the request's Content-Type.
func decode(r *http.Request, body []byte, v any) error {
	unmarshal := json.Unmarshal
	if isCBOR(r) {
		unmarshal = api.Unmarshal
	}
	if err := unmarshal(body, v); err != nil {
		return malformed(err)
	}
	return nil
}

func readMessage(w http.ResponseWriter, r *http.Request, limit int64, v any) error {
	body, err := readBody(w, r, limit)
	if err != nil {
		return err
	}
	return decode(r, body, v)
}
