package rtc

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Bug 4124. An app that signs with a retired key must leave a trace for the operator.
func TestAJoinWithABadTokenIsLogged(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	newTestServer().Register(mux)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/rtc?protocol=16&access_token=not.a.token", nil)
	request.Header.Set("Sec-WebSocket-Key", "dGhlIHNhbXBsZSBub25jZQ==")
	mux.ServeHTTP(response, request)
	if response.Code != http.StatusUnauthorized {
		t.Fatalf("the join got %d: %s", response.Code, response.Body)
	}
	if !strings.Contains(log.String(), "join refused") {
		t.Errorf("the log does not tell of the refusal: %q", log.String())
	}
}
