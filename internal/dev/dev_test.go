package dev

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/token"
)

func TestPanel(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 2})
	panel := newPanel(c, Config{Out: io.Discard})
	handler := panel.handler()
	ask := func(method, url, site, body string) (int, string) {
		request := httptest.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		request.Header.Set("Sec-Fetch-Site", site)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response.Code, response.Body.String()
	}
	const own, kill = "http://127.0.0.1:7880/dev/", `{"do": "kill", "target": "g1", "for_ms": 500}`

	if status, answer := ask(http.MethodGet, "http://127.0.0.1:7880/agent", "", ""); !strings.Contains(answer, "no access token") {
		t.Errorf("an agent's server gets %d %s", status, answer)
	}
	for _, step := range []struct {
		url, site, body string
		status          int
		answer          string
	}{
		{own + "fault", "cross-site", kill, http.StatusForbidden, ""},
		{own + "fault", "same-site", kill, http.StatusForbidden, ""},
		{"http://rebound.example:7880/dev/fault", "same-origin", kill, http.StatusForbidden, ""},
		{own + "fault", "same-origin", `{"do": "kill", "target": "w9"}`, http.StatusBadRequest, `"w9"`},
		{"http://127.0.0.1:7880/g1/v1/signal", "cross-site", "", http.StatusBadRequest, "a Goodbye"},
		{"http://127.0.0.1:7880/v1/rooms", "", "", http.StatusUnauthorized, "admin token"},
		{own + "fault", "same-origin", `{"do": "melt", "target": "g1"}`, http.StatusBadRequest, `"melt"`},
		{own + "token", "same-origin", `{"name": "Ada"}`, http.StatusBadRequest, ""},
		{own + "recall", "same-origin", `{"token": "none"}`, http.StatusBadRequest, "only a host"},
		{own + "fault", "same-origin", kill, http.StatusOK, `"at_ms"`},
		{own + "fault", "same-origin", kill, http.StatusConflict, "g1"},
		{own + "fault", "same-origin", `{"do": "kill", "target": "g2", "run": "` + panel.run + `"}`, http.StatusConflict, "in a moment"},
	} {
		if status, answer := ask(http.MethodPost, step.url, step.site, step.body); status != step.status || !strings.Contains(answer, step.answer) {
			t.Fatalf("%+v: got %d %s", step, status, answer)
		}
	}

	gateways := `"gateways":["` + strings.Join(c.Gateways(), `","`) + `"]`
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if _, config := ask(http.MethodGet, own+"config", "same-origin", ""); strings.Contains(config, `"down":[]`) && strings.Contains(config, gateways) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the gateway was not replaced: %s", config)
		}
	}

	_, answer := ask(http.MethodPost, own+"token", "same-origin", `{"room": "demo", "name": "Ada"}`)
	var signed map[string]string
	if err := json.Unmarshal([]byte(answer), &signed); err != nil {
		t.Fatal(err)
	}
	claims, err := token.Verify([]token.Key{c.Admin().TokenKeys()[0]}, signed["token"], time.Now())
	if err != nil || claims.Room != "demo" || claims.Name != "Ada" || claims.Grants != guestGrants {
		t.Errorf("the token holds %+v, %v", claims, err)
	}
}
