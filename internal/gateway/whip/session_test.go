package whip

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/signalpb"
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
