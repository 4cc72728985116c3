package web_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/web"
)

func get(t *testing.T, path string) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	web.Handler().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	return response
}

func TestServesThePageAndAllThatItNames(t *testing.T) {
	page := get(t, "/")
	if policy := page.Header().Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'self'") {
		t.Errorf("the policy is %q", policy)
	}
	assets := regexp.MustCompile(`(?:src|href)="(\w+\.\w+)"`).FindAllStringSubmatch(page.Body.String(), -1)
	if len(assets) == 0 {
		t.Fatalf("the page names no script or style:\n%s", page.Body)
	}
	for _, asset := range assets {
		if code := get(t, "/"+asset[1]).Code; code != http.StatusOK {
			t.Errorf("%s: status %d", asset[1], code)
		}
	}
}

// The page shows its fault panel wherever this path is answered.
func TestHasNoDevelopmentAPI(t *testing.T) {
	if code := get(t, "/dev/config").Code; code != http.StatusNotFound {
		t.Errorf("status %d", code)
	}
}
