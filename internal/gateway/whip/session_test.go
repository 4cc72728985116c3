package whip

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestASessionsURLOutlastsEveryKeyAndKnowsEachSectionsUsername(t *testing.T) {
	text, err := os.ReadFile("../../sdp/testdata/whip-ffmpeg-9.0.2.sdp")
	if err != nil {
		t.Fatal(err)
	}
	offer, err := sdp.ParseOffer(strings.Replace(string(text), "ice-ufrag:96512212", "ice-ufrag:first", 1), sdp.OneCodec)
	if err != nil {
		t.Fatal(err)
	}
	cfg, mux := Config{}, http.NewServeMux()
	Register(mux, cfg)
	location := (&endpoint{Config: cfg, name: "whip"}).location(newSession(&signalpb.Resume{Room: "r"}, offer.Ufrag), offer)
	for ufrag, want := range map[string]int{"first": http.StatusNoContent, "96512212": http.StatusNoContent, "fresh": http.StatusUnprocessableEntity} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPatch, location, strings.NewReader("a=ice-ufrag:"+ufrag))
		r.Header.Set("Content-Type", fragmentType)
		mux.ServeHTTP(w, r)
		if w.Code != want {
			t.Errorf("a candidate for %s gets %d %q, want %d", ufrag, w.Code, w.Body, want)
		}
	}
}

func TestAnOfferWithABadTokenIsLogged(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	mux := http.NewServeMux()
	Register(mux, Config{Verify: func(string) (token.Claims, error) { return token.Claims{}, errors.New("retired") }})
	for _, protocol := range []string{"whip", "whep"} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/"+protocol, nil)
		r.Header.Set("Authorization", "Bearer old")
		mux.ServeHTTP(httptest.NewRecorder(), r)
		if want := `"offer refused" protocol=` + protocol + ` room="" identity="" status=401 why=retired`; !strings.Contains(log.String(), want) {
			t.Errorf("the log lacks %s:\n%s", want, log.String())
		}
	}
}
