// Package web serves the meeting page. Its source is in sdk/js/page; the built
// files are committed here so that `go install` needs no Node.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed page
var files embed.FS

// The page runs only its own code. It may open a WebSocket anywhere because it
// falls back on other gateways than the one that served it. A closing page posts its
// goodbye to its gateway, which under `lantern dev` is at another port of this machine.
const policy = "default-src 'self'; connect-src 'self' ws: wss: http://127.0.0.1:*; img-src 'self' data:; worker-src blob:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the page at / and its assets beside it.
func Handler() http.Handler {
	page, err := fs.Sub(files, "page")
	if err != nil {
		panic(err) // The name is a valid constant.
	}
	server := http.FileServerFS(page)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		// Embedded files have no dates, and an upgrade must replace them all at once.
		h.Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}
