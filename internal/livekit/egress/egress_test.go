package egress

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/token"
)

// post returns the answer to a call, and the changes that it asked the admin API for, without white space.
func post(grants access.Grants, name, body string) (answer, changes string) {
	key := token.Key{ID: "key", Secret: bytes.Repeat([]byte("s"), token.MinSecret)}
	api := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if sent, _ := io.ReadAll(r.Body); r.Method != http.MethodGet {
			changes += r.URL.Path + strings.ReplaceAll(string(sent), " ", "")
		}
		_, _ = w.Write([]byte(`{"id": "1-2", "roster": {"life": 1}}`))
	})
	signed, _ := access.Sign(key, access.Claims{RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}, Video: grants})
	request, recorded := httptest.NewRequest(http.MethodPost, "/twirp/livekit.Egress/"+name, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer " + signed}, "Content-Type": {"application/json"}}
	twirp.Handler(twirp.Config{Keys: func() []token.Key { return []token.Key{key} }, API: api, Services: map[string]twirp.Service{"Egress": Service}}).ServeHTTP(recorded, request)
	return recorded.Body.String(), changes
}

func TestEachCallNeedsTheGrant(t *testing.T) {
	body := fmt.Sprintf(`{"room_name": "board", "file": {}, "egress_id": %q}`, model.EgressID("board", "1-2"))
	for name := range Service {
		if answer, changes := post(access.Grants{RoomCreate: true, RoomList: true, RoomAdmin: true, Room: "board"}, name, body); !strings.Contains(answer, "roomRecord") || changes != "" {
			t.Errorf("%s gets %s, and changes %s", name, answer, changes)
		}
	}
}

func TestARequestBecomesARecordingOrIsRefusedByName(t *testing.T) {
	for _, c := range []struct{ request, starts, refusal string }{
		{request: `"file": {"filepath": "/out/{room_name}.mp4"}`, starts: `"format":"mp4","height":720,"layout":"grid","name":"a_b"`},
		{request: `"layout": "speaker-dark", "preset": "H264_1080P_30", "segmentOutputs": [{}], "segments": {}`, starts: `"format":"hls","height":1080,"layout":"speaker"`},
		{request: `"advanced": {"width": 960, "videoBitrate": 1}, "stream": {"urls": ["rtmp://tv/a/b"]}`, starts: `"url":"rtmp://tv/a/b","height":540`},
		{request: `"file": {"s3": {"bucket": "mine"}}`, refusal: "permission_denied"},
		{request: `"segments": {"aliOSS": {}}`, refusal: "permission_denied"},
		{request: `"file": {"filepath": "a/../../b.mp4"}`, refusal: "permission_denied"},
		{request: `"file": {}, "customBaseUrl": "https://app"`, refusal: "custom_base_url"},
		{request: `"file": {}, "audioOnly": true`, starts: `"format":"ogg"`},
		{request: `"file": {"filepath": "a.mp4"}, "audioOnly": true`, starts: `"format":"m4a"`},
		{request: `"file": {"s3": {}}, "audioOnly": true`, refusal: "permission_denied"},
		{request: `"segments": {}, "audioOnly": true`, refusal: "audio_only"},
		{request: `"file": {"fileType": "OGG"}`, refusal: "MP4"},
		{request: `"file": {}, "layout": "mine"`, refusal: "layout"},
		{request: `"file": {}, "preset": "PORTRAIT_H264_720P_30"`, refusal: "preset"},
		{request: `"file": {}, "segments": {}`, refusal: "several outputs"},
		{request: `"layout": "grid"`, refusal: "no output"},
	} {
		answer, changes := post(access.Grants{RoomRecord: true}, "StartRoomCompositeEgress", `{"roomName": "a.b", `+c.request+`}`)
		if !strings.Contains(changes, c.starts) || !strings.Contains(answer, c.refusal) || (changes == "") != (c.starts == "") {
			t.Errorf("%s gets %s, and changes %s", c.request, answer, changes)
		}
	}
}
