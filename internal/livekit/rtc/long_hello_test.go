package rtc

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/proto"

	websocket "github.com/lanternwork/lantern/internal/gateway/socket"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// Bug 4102. A bound on a hello's bytes is none on what they decode to.
func TestASmallHelloDoesNotUnpackToAHugeNumberOfTracks(t *testing.T) {
	const tracks = 100_000
	one, err := proto.Marshal(&livekitpb.Hello{Tracks: []*livekitpb.AddTrack{{}}})
	if err != nil {
		t.Fatal(err)
	}
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, err = zipper.Write(bytes.Repeat(one, tracks))
	if err = errors.Join(err, zipper.Close()); err != nil {
		t.Fatal(err)
	}
	packed, err := proto.Marshal(&livekitpb.PackedHello{Gzip: true, Hello: zipped.Bytes()})
	if err != nil {
		t.Fatal(err)
	}
	request := base64.URLEncoding.EncodeToString(packed)
	if hello, _, _ := unpackHello(request); len(hello.GetTracks()) == tracks {
		t.Errorf("a request of %d bytes was unpacked to %d tracks", len(request), tracks)
	}
}

// Bug 4821. A join keeps its hello while it waits, which can be for most of a minute.
func TestALargeHelloIsRefusedWhileItsRoomHasItsShareOfTheGatewaysMemory(t *testing.T) {
	s, mux := newTestServer(), http.NewServeMux()
	s.Sockets = new(websocket.Budget)
	s.Prepare = func(*http.Request, access.Claims) error { return errors.New("the join has begun") }
	s.Register(mux)
	for s.Sockets.Reserve("crowded", maxSignal/8) {
	}
	offer := func(size int) *livekitpb.Hello {
		return &livekitpb.Hello{Offer: &livekitpb.Description{Sdp: strings.Repeat("x", size)}}
	}
	for _, c := range []struct {
		room  string
		hello *livekitpb.Hello
		want  string
	}{
		{"crowded", offer(maxSignal / 2), "too many large requests"},
		{"crowded", offer(4000), "the join has begun"},
		{"another", offer(maxSignal / 2), "the join has begun"},
		{"another", &livekitpb.Hello{Client: &livekitpb.Hello_Client{Os: strings.Repeat("x", 2*maxClient)}}, "describe itself"},
	} {
		who := jwt.RegisteredClaims{Subject: "ada", ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}
		signed, signing := access.Sign(s.Keys()[0], access.Claims{RegisteredClaims: who, Video: access.Grants{Room: c.room, RoomJoin: true}})
		encoded, encoding := proto.Marshal(c.hello)
		packed, packing := proto.Marshal(&livekitpb.PackedHello{Hello: encoded})
		if err := errors.Join(signing, encoding, packing); err != nil {
			t.Fatal(err)
		}
		query := url.Values{"access_token": {signed}, "join_request": {base64.URLEncoding.EncodeToString(packed)}}
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/rtc?"+query.Encode(), nil), httptest.NewRecorder()
		request.Header.Set("Sec-WebSocket-Key", "dGhlIHNhbXBsZSBub25jZQ==")
		mux.ServeHTTP(response, request)
		if !strings.Contains(response.Body.String(), c.want) {
			t.Errorf("a hello of %d bytes for %s got %q, want %q", len(encoded), c.room, response.Body, c.want)
		}
	}
}
