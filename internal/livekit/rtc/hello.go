package rtc

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/bearer"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/untrusted"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// device describes the client for its summary.
func (h *hello) device() string {
	c := h.GetClient()
	words := strings.Fields(fmt.Sprintln("livekit", h.sdk(), c.GetVersion(), c.GetBrowser(), c.GetBrowserVersion(), c.GetOs(), c.GetOsVersion(), c.GetDeviceModel()))
	text := strings.Join(words, " ")
	return strings.ToValidUTF8(text[:min(len(text), summary.MaxDevice)], "")
}

// hello is what a client says in its request for a WebSocket.
type hello struct {
	*livekitpb.Hello
	signed string
	claims access.Claims
	// twoConnections says that the client receives on a second peer connection, for which it awaits offers.
	twoConnections bool
	firefox        bool
	// size estimates the memory that the Hello takes.
	size int
}

const (
	// maxClient bounds what a client says of itself, which its call keeps.
	maxClient = 4 << 10
	// attributeSize is about what an entry of a map takes besides its text.
	attributeSize = 100
)

// trim drops what a call needs only as it begins.
func (h *hello) trim() {
	h.Offer, h.Tracks, h.Sync, h.Attributes, h.Metadata = nil, nil, nil, nil, ""
}

func (s *Server) readHello(r *http.Request) (*hello, error) {
	query := r.URL.Query()
	h := &hello{signed: cmp.Or(bearer.Token(r), query.Get("access_token")), twoConnections: !query.Has("join_request")}
	h.firefox = strings.Contains(r.UserAgent(), "Firefox/")
	var err error
	switch h.claims, err = access.Verify(s.Keys(), h.signed, time.Now()); {
	case err != nil:
		return nil, refuse(signalpb.Error_CODE_UNAUTHENTICATED, "%v", err)
	case !h.claims.Video.RoomJoin || h.claims.Video.Room == "" || h.claims.Subject == "":
		return nil, refuse(signalpb.Error_CODE_UNAUTHENTICATED, "a token that joins needs an identity, a room and the grant roomJoin")
	}
	if h.Hello, h.size, err = parseHello(query); err != nil {
		return nil, refuse(signalpb.Error_CODE_INVALID, "the URL's parameters cannot be read: %v", err)
	}
	if proto.Size(h.GetClient())+len(h.GetParticipantSid()) > maxClient {
		return nil, refuse(signalpb.Error_CODE_INVALID, "a client may describe itself in %d bytes at most", maxClient)
	}
	return h, nil
}

func parseHello(query url.Values) (_ *livekitpb.Hello, size int, _ error) {
	if query.Has("join_request") {
		return unpackHello(query.Get("join_request"))
	}
	set := func(name string) bool { return query.Get(name) == "1" || query.Get(name) == "true" }
	text := func(name string) string { return strings.ToValidUTF8(query.Get(name), "?") }
	number := func(name string) int32 {
		n, _ := strconv.ParseInt(query.Get(name), 10, 32) // Older clients have none.
		return int32(n)
	}
	h := &livekitpb.Hello{
		Client: &livekitpb.Hello_Client{
			Protocol: number("protocol"), ClientProtocol: number("client_protocol"),
			Sdk: int32(max(slices.Index(sdks, query.Get("sdk")), 0)), Version: text("version"), Network: text("network"),
			Os: text("os"), OsVersion: text("os_version"), DeviceModel: text("device_model"), Browser: text("browser"), BrowserVersion: text("browser_version"),
		},
		Settings: &livekitpb.Hello_Settings{AutoSubscribe: !query.Has("auto_subscribe") || set("auto_subscribe")},
		Resume:   set("reconnect"), ParticipantSid: text("sid"),
	}
	attributes, err := decodeParameter(query.Get("attributes"))
	if err == nil && len(attributes) > 0 {
		err = json.Unmarshal(attributes, &h.Attributes)
	}
	return h, len(attributes) + attributeSize*len(h.Attributes), err
}

// toRawURL takes either of base64's alphabets, with or without padding.
var toRawURL = strings.NewReplacer("+", "-", "/", "_", "=", "")

func decodeParameter(text string) ([]byte, error) {
	return base64.RawURLEncoding.DecodeString(toRawURL.Replace(text))
}

func unpackHello(text string) (_ *livekitpb.Hello, size int, _ error) {
	encoded, err := decodeParameter(text)
	if err != nil {
		return nil, 0, err
	}
	var packed livekitpb.PackedHello
	if err := untrusted.Unmarshal(encoded, &packed); err != nil {
		return nil, 0, err
	}
	encoded = packed.GetHello()
	if packed.GetGzip() {
		unzipped, err := gzip.NewReader(bytes.NewReader(encoded))
		if err != nil {
			return nil, 0, err
		}
		if encoded, err = io.ReadAll(http.MaxBytesReader(nil, unzipped, maxSignal)); err != nil {
			return nil, 0, err
		}
	}
	h := new(livekitpb.Hello)
	return h, untrusted.Size(encoded, h), untrusted.Unmarshal(encoded, h)
}
