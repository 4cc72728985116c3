package admin

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/token"
)

// The handler has no store, so a call that got past its guard would panic.
func TestAKeyWithAPrefixReachesNoOtherRoomAndNotTheCluster(t *testing.T) {
	claims := token.Claims{AllRooms: true, RoomPrefix: "acme-", Grants: token.Grants{Admin: true}}
	api := Handler(Config{Verify: func(string) (token.Claims, error) { return claims, nil }, Trust: func(*http.Request) {}})
	calls := map[string]string{"POST /v1/rooms/acme-a/move": `{"to": "other", "everybody": true}`}
	for pattern, route := range routes {
		call := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "other")
		if route.option == "room" {
			call += "?room=other"
		}
		if !listsRooms[pattern] {
			calls[call] = `{"name": "other"}`
		}
	}
	for call, body := range calls {
		method, path, _ := strings.Cut(call, " ")
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body))
		r.Header.Set("Authorization", "Bearer token")
		api.ServeHTTP(w, r)
		if w.Code != http.StatusForbidden {
			t.Errorf("%s gets %d %s", call, w.Code, w.Body)
		}
	}
}
