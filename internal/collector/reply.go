package collector

import (
	"context"
	"errors"
	"net/http"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
)

var (
	refuse      = httpapi.Refuse
	badRequest  = httpapi.BadRequest
	malformed   = httpapi.Malformed
	statusOf    = httpapi.StatusOf
	writeError  = httpapi.WriteError
	writeJSON   = httpapi.WriteJSON
	writeBody   = httpapi.WriteBody
	done        = httpapi.Done
	readBody    = httpapi.ReadBody
	isCBOR      = httpapi.IsCBOR
	readMessage = httpapi.ReadMessage
)

// repeatable is for an agent, which may repeat whatever it sends.
func repeatable(err error) error {
	if errors.Is(err, replica.ErrDeposed) {
		return replica.ErrNotLeader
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
