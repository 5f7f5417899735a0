// Package web is the on-call page, and the loopback gateway that lets a browser use it without a client certificate.
package web

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
)

//go:embed assets
var assets embed.FS

// policy lets the page load nothing but its own files, and makes the browser refuse to parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// PathSession is the route that answers with a Session.
const PathSession = "/v1/session"

// Session tells the page what its user may do.
type Session struct {
	Operator bool   `json:"operator"`       // may acknowledge, silence and verify
	User     string `json:"user,omitempty"` // a name to suggest for those
}

// ServeHTTP answers PathSession.
func (s Session) ServeHTTP(w http.ResponseWriter, _ *http.Request) { reply(w, http.StatusOK, s) }

// PagePatterns are the routes of Page, for an http.ServeMux.
func PagePatterns() []string { return []string{"GET /{$}", "GET /icon.svg", "GET /css/", "GET /js/"} }

// Page serves the page's files from the root. They hold no data: the page gets that from the API.
func Page() http.Handler {
	root, _ := fs.Sub(assets, "assets") // fails only for a malformed name
	files := http.FileServerFS(root)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
}

func reply(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // the browser has gone
}
