package rtc

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func parse[M proto.Message](m M, text string) M {
	if err := prototext.Unmarshal([]byte(text), m); err != nil {
		panic(err)
	}
	return m
}

// bench plays both the room and the client for a call, on the test's goroutine. Ada joins, and Bob has a camera.
type bench struct {
	testing.TB
	*call
	inbox    session.Client
	requests []*signalpb.Request
	spent    []uint32
	flushed  uint64
	// position is that of the feed, and answered has what the call has said to other gateways.
	position uint64
	answered [][]byte
	client   *dataClient
	// own has her messages that have committed.
	own []*signalpb.Event
	// lastData is the last datagram for her, and keptAfter is where the owner has been asked to keep her feed from.
	lastData  *clusterpb.Dtls
	keptAfter uint64
}

func (b *bench) HasRead(position uint64)  { b.keptAfter = position }
func (b *bench) Charge(int) time.Duration { return 0 }
func (b *bench) Close(*signalpb.Goodbye)  {}
func (b *bench) Send(m *signalpb.ClientMessage) {
	b.flushed = max(b.flushed, m.GetReport().GetFlushed())
	b.spent = append(b.spent, m.GetConfirm().GetSpent()...)
	if m.GetRequest() != nil {
		b.requests = append(b.requests, m.GetRequest())
	}
}

func (b *bench) SendDTLS(_ uint64, m *clusterpb.Dtls) {
	if m.GetHandover() != nil {
		b.answered = append(b.answered, m.GetHandover())
	} else if m.GetDatagram() != nil && b.client != nil {
		b.client.inbound, b.lastData = append(b.client.inbound, m.GetDatagram()), m
	}
}

type plainSealer struct{}

func (plainSealer) Seal(plain, _ []byte) []byte           { return plain }
func (plainSealer) Open(sealed, _ []byte) ([]byte, error) { return sealed, nil }
func (plainSealer) SealingKeyID() string                  { return "plain" }

func newTestServer() *Server {
	s, _ := NewServer(Config{
		Keys:    func() []token.Key { return []token.Key{{ID: "key", Secret: []byte(strings.Repeat("s", 32))}} },
		Version: func(string) uint32 { return version.Current }, Sealer: plainSealer{},
		CutOff: func(string) bool { return false }, AllBlind: func() bool { return false },
	})
	return s
}

var testServer = newTestServer()

const benchRoster = `roster{position:10 participants{id:1 identity:"bob"} participants{id:3 identity:"ada" grants{publish:true subscribe:true}}
	tracks{id:2 participant:1 source:SOURCE_CAMERA codec:CODEC_VP8 layers{}}}`

// open is a [delegate.Opener].
func (b *bench) open(hello *signalpb.ClientMessage, inbox session.Client) (delegate.Session, *signalpb.Error) {
	first := parse(&signalpb.ServerMessage{}, `epoch:1 attached{attachment:1 participant:3 room:"r" route{ice_ufrag:"u" ice_password:"p" addresses:"192.0.2.1:1"}`+benchRoster+`}`)
	attached := first.GetAttached()
	for route := attached.Route; len(route.Ssrcs) < speaker.TalkerSlots+room.MaxVideoSlots+room.MaxAudioSlots; {
		route.Ssrcs = append(route.Ssrcs, index.InitialSSRC(len(route.Ssrcs)))
	}
	b.inbox, b.position = inbox, attached.Roster.Position
	if resume := hello.GetResume(); resume != nil {
		attached.Roster, attached.Route.Keyed, b.position = nil, true, resume.Position
	}
	inbox.Queue(session.Encode(first), nil)
	return b, nil
}

// fakeWire keeps what is sent.
type fakeWire struct {
	output [][]byte
	// pings have yet to be answered. None is while the wire is stalled.
	pings   []func()
	stalled bool
	// left is set once the client has begun an attempt to resume. It then answers no ping either.
	left bool
	// end says how it was closed, if it was.
	end string
}

func (w *fakeWire) Queue(head []byte, tail ...[]byte) {
	w.output = append(w.output, slices.Concat(head, slices.Concat(tail...)))
}

func (*fakeWire) Flush()                 {}
func (w *fakeWire) Ping(answered func()) { w.pings = append(w.pings, answered) }

func (w *fakeWire) End([]byte) bool {
	w.end = "with a Close frame"
	return true
}

func (w *fakeWire) Abandon() { w.end = "abruptly" }

func newSocket() *socket { return &socket{wire: new(fakeWire)} }

func (s *socket) fake() *fakeWire { return s.wire.(*fakeWire) }

// sent returns what the client has read since the last call.
func (s *socket) sent() (all [][]byte) {
	if w := s.fake(); !w.stalled {
		all, w.output = w.output, nil
	}
	return all
}

func (s *socket) answerPings() {
	if s == nil || s.fake().stalled || s.fake().left {
		return
	}
	w := s.fake()
	for ; len(w.pings) > 0; w.pings = w.pings[1:] {
		w.pings[0]()
	}
}

func newBench(t testing.TB) *bench {
	b := &bench{TB: t}
	d, err := delegate.Join(context.Background(), b.open, &signalpb.Join{})
	if err != nil {
		t.Fatal(err)
	}
	h := &hello{Hello: parse(&livekitpb.Hello{}, `settings{auto_subscribe:true} client{protocol:16}`)}
	b.call = newCall(time.Now(), testServer, h, d, d, &signalpb.Recalled{Roster: d.First().GetRoster()})
	b.socket, b.up.keyed = newSocket(), true
	t.Cleanup(b.cancel)
	t.Cleanup(func() { b.up.close(false) })
	return b
}

// settle takes steps until none is due.
func (b *bench) settle() {
	for next := b.now; b.ending == nil && !next.IsZero() && !next.After(b.now); {
		next = b.step(b.now, b.mail.Take()...)
	}
}

func (b *bench) takes(m *livekitpb.FromClient) {
	b.fromClient(m)
	b.negotiator.sendAnswer()
	b.settle()
}

func (b *bench) clientSays(text string) { b.takes(parse(&livekitpb.FromClient{}, text)) }

func (b *bench) roomSays(text string) {
	b.queue(parse(&signalpb.ServerMessage{}, text))
	b.settle()
}

// queue gives a feed's events their positions.
func (b *bench) queue(m *signalpb.ServerMessage) {
	for _, event := range m.GetFeed().GetEvents() {
		b.position++
		event.Position, m.GetFeed().Last = b.position, b.position
	}
	b.inbox.Queue(session.Encode(m), nil)
}

func offerOf(t testing.TB, client string) *livekitpb.FromClient {
	text, err := os.ReadFile("testdata/" + client + ".sdp")
	if err != nil {
		t.Fatal(err)
	}
	return &livekitpb.FromClient{Kind: &livekitpb.FromClient_Offer{Offer: &livekitpb.Description{Sdp: string(text)}}}
}

// commit acknowledges every request, and those that follow from that, and returns their changes.
func (b *bench) commit() (changes []*signalpb.Change) {
	for len(b.requests) > 0 {
		r := b.requests[0]
		b.requests, changes = b.requests[1:], append(changes, r.Change)
		event := &signalpb.Event{Actor: 3, Counter: r.Counter}
		if track := proto.CloneOf(r.Change.GetPublish()); track != nil {
			track.Id, track.Participant, event.Kind = 100+uint32(r.Counter), 3, &signalpb.Event_Published{Published: track}
		}
		if sub := r.Change.GetSubscribe(); sub != nil {
			event.Kind = &signalpb.Event_Subscribed{Subscribed: sub}
		}
		if m := r.Change.GetMessage(); m != nil {
			event.Kind = &signalpb.Event_Message{Message: proto.CloneOf(m)}
			b.own = append(b.own, event)
		}
		if m := r.Change.GetRestrict(); m != nil {
			event.Kind = &signalpb.Event_Restricted{Restricted: m}
		}
		b.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Feed{Feed: &signalpb.Feed{Events: []*signalpb.Event{event}}}})
		b.settle()
	}
	return changes
}

func TestTracksFindTheirSectionsWhateverTheirIDs(t *testing.T) {
	for client, mids := range map[string]string{"chromium": "87", "firefox": "87", "go": "30"} {
		b := newBench(t)
		b.clientSays(`add_track{cid:"x" type:VIDEO source:SCREEN_SHARE}`)
		b.clientSays(`add_track{cid:"y" source:MICROPHONE}`)
		b.takes(offerOf(t, client))
		got := ""
		for _, change := range b.commit() {
			got += change.GetPublish().GetMid()
		}
		if got != mids {
			t.Errorf("%s publishes in the sections %q", client, got)
		}
	}
}

func TestATrackIsAskedForOnlyOnceTheClientHasAppliedItsAnswer(t *testing.T) {
	b := newBench(t)
	b.takes(offerOf(t, "firefox"))
	b.commit()
	b.roomSays(`feed{events{published{id:4 participant:1 source:SOURCE_SCREEN codec:CODEC_VP8 layers{}}}}`)
	b.takes(offerOf(t, "firefox"))
	if len(b.requests) > 0 {
		t.Fatalf("with the answer on its way, the room is asked for %v", b.requests)
	}
	b.takes(offerOf(t, "firefox"))
	if len(b.requests) != 1 || b.requests[0].Change.GetSubscribe().GetTrack() != 4 {
		t.Errorf("after the next offer, the room is asked for %v", b.requests)
	}
}

func TestAChangeThatIsRefusedForAWhileIsNotOvertaken(t *testing.T) {
	b := newBench(t)
	q := b.newQueue(b.session)
	for _, value := range []string{"first", "second"} {
		q.add(func() *signalpb.Change { return parse(&signalpb.Change{}, `metadata{value:"`+value+`"}`) }, func(*signalpb.Event, *signalpb.Error) {})
	}
	b.requests = nil
	b.roomSays(`refusal{counter:1 error{code:CODE_UNAVAILABLE retry_after_ms:1}}`)
	b.step(b.now.Add(time.Millisecond))
	if got := b.commit(); len(got) != 2 || got[0].GetMetadata().GetValue() != "first" {
		t.Errorf("the room has taken %v", got)
	}
}

func TestKeysThatAnOwnerLacksAreNotSentAgain(t *testing.T) {
	b := newBench(t)
	b.connect()
	b.up.keyed = false
	b.roomSays(`epoch:2 attached{attachment:2 participant:3 route{}}`)
	if b.ending == nil || b.ending.next != livekitpb.Leave_NEXT_REJOIN {
		t.Errorf("the call's end is %v", b.ending)
	}
}

func TestAProfileChangesOnlyWithTheGrant(t *testing.T) {
	b := newBench(t)
	b.clientSays(`update_self{metadata:"admin"}`)
	b.roomSays(`feed{events{attributes{participant:3 values{key:"livekit.can_update" value:"true"}}}}`)
	b.clientSays(`update_self{attributes{key:"livekit.client" value:"{}"}}`)
	b.clientSays(`update_self{name:"` + strings.Repeat("x", room.MaxName+1) + `"}`)
	b.clientSays(`update_self{name:"Ada"}`)
	if got := b.commit(); len(got) != 1 || got[0].GetAttributes().GetValues()[model.NameKey] != "Ada" {
		t.Errorf("the room has taken %v", got)
	}
}

func TestATokensGrantsComeBackAsItsPermission(t *testing.T) {
	for grants, want := range map[string]string{
		`{}`:                    `can_publish:true can_subscribe:true can_publish_data:true`,
		`{"canPublish": false}`: `can_subscribe:true`,
		`{"hidden": true}`:      `hidden:true can_subscribe:true can_publish_data:true`,
		`{"canPublishSources": ["microphone"], "canSubscribe": false, "canPublishData": false}`: `can_publish:true can_publish_sources:MICROPHONE`,
		`{"canPublishSources": ["misspelt"], "canUpdateOwnMetadata": true}`:                     `can_subscribe:true can_publish_data:true can_update_metadata:true`,
	} {
		h := new(hello)
		h.claims.ExpiresAt = jwt.NewNumericDate(time.Now())
		if err := json.Unmarshal([]byte(grants), &h.claims.Video); err != nil {
			t.Fatal(err)
		}
		claims, err := h.ownClaims(time.Now())
		got := model.Permission(&signalpb.Participant{Grants: claims.Grants.Proto(), Attributes: claims.Attributes})
		if err != nil || !proto.Equal(got, parse(&livekitpb.ParticipantPermission{}, want)) {
			t.Errorf("%s gives %v (%v)", grants, got, err)
		}
	}
}

func TestATokenWithANameSignsTheKeyThatWouldReplaceIt(t *testing.T) {
	h := new(hello)
	h.claims.Name, h.claims.ExpiresAt = "Ada", jwt.NewNumericDate(time.Now())
	claims, err := h.ownClaims(time.Now())
	if _, signed := claims.Attributes[model.NameKey]; err != nil || !signed {
		t.Errorf("it has the attributes %v (%v)", claims.Attributes, err)
	}
}

func FuzzSignalling(f *testing.F) {
	for _, client := range []string{"firefox", "go"} {
		for _, text := range []string{
			`add_track{type:VIDEO layers{width:1} layers{} encodings{codec:"h264"}}`, `subscribe{sids:"x" subscribe:true}`, `sync{}`, `audience{}`,
			`track_settings{sids:"` + (model.Meeting{Name: "r"}).TrackSID(&signalpb.Track{Id: 2}) + `" quality:OFF}`,
		} {
			other := session.Encode(parse(&livekitpb.FromClient{}, text))
			f.Add(other, offerOf(f, client).GetOffer().GetSdp(), other)
		}
	}
	f.Fuzz(func(t *testing.T, before []byte, offer string, after []byte) {
		b := newBench(t)
		offered := session.Encode(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Offer{Offer: &livekitpb.Description{Sdp: strings.ToValidUTF8(offer, "")}}})
		for _, encoded := range [][]byte{before, offered, after, offered} {
			if m := new(livekitpb.FromClient); proto.Unmarshal(encoded, m) == nil {
				b.takes(m)
				b.commit()
			}
		}
	})
}

func FuzzHello(f *testing.F) {
	f.Add("join_request=CAESKx-LCAAAAAAAAAPjEuRgFGIz0jMy0zOWEEpgzmJkEmLiYAQAt7O08hcAAAA%3D")
	f.Add("reconnect=1&sid=PA_1&attributes=eyJhIjoiYiJ9&client_protocol=2")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		if h, _, err := parseHello(query); err == nil {
			if _, err := proto.Marshal(h); err != nil {
				t.Error(err)
			}
		}
	})
}

func BenchmarkAnswer(b *testing.B) {
	call, offer := newBench(b), offerOf(b, "chromium")
	for b.Loop() {
		call.takes(offer)
		call.socket.sent()
	}
}

func TestACallOutlastsItsClientsLeaveWhileItReads(t *testing.T) {
	onBench(t, func(b *bench) {
		b.clientSays(`leave{}`)
		b.sends("a")
		b.pass(2 * lastPacketsWait)
		if b.ending != nil {
			t.Fatal("a packet that was still on its way would be lost")
		}
		if got := b.commit(); len(got) != 1 || b.ending == nil {
			t.Errorf("the room has taken %v, and the call's end is %v", got, b.ending)
		}
	})
}

func TestANameTakesNoSpaceFromTheMetadata(t *testing.T) {
	fits := func(name string, size int) bool {
		h := new(hello)
		h.claims.Name, h.claims.Metadata, h.claims.ExpiresAt = name, strings.Repeat("x", size), jwt.NewNumericDate(time.Now())
		claims, err := h.ownClaims(time.Now())
		return err == nil && room.CheckAttributes(claims.Attributes) == nil
	}
	for size := room.MaxAttributes - 300; size < room.MaxAttributes; size++ {
		if fits("", size) != fits("Ada", size) {
			t.Fatalf("%d bytes fit only without a name", size)
		}
	}
}

func TestAStoppingGatewayLetsAHandshakeEnd(t *testing.T) {
	b := newBench(t)
	b.up.described = &signalpb.Transport{}
	b.evict()
	b.step(b.now.Add(2 * balancerWait))
	b.connect()
	b.pass(time.Second)
	if b.eviction.told || b.eviction.asked.IsZero() {
		t.Errorf("the eviction has come to %+v", b.eviction)
	}
}

func TestAnEvictionWaitsForThePacketInHandButNotForEver(t *testing.T) {
	for _, commits := range []bool{true, false} {
		onBench(t, func(b *bench) {
			b.roomSays(`feed{events{left{participant:1}}}`)
			b.negotiator.awaited = 0 // An open offer would hold it up too.
			b.sends("x")
			b.evict()
			b.pass(balancerWait + emptyWait/4)
			if !b.eviction.asked.IsZero() {
				t.Fatal("the client is sent away before its packet has committed")
			}
			if commits {
				b.commit()
			} else {
				b.pass(emptyWait / 2)
			}
			b.pass(emptyWait / 2)
			if b.eviction.asked.IsZero() {
				t.Errorf("the client is still kept (its packet commits: %v)", commits)
			}
		})
	}
}

func TestAMicrophoneIsAskedForDTXUnlessItsClientObjects(t *testing.T) {
	for options, want := range map[string]bool{"": true, "disable_dtx:true": false, "stereo:true": false} {
		b := newBench(t)
		b.clientSays(`add_track{cid:"y" source:MICROPHONE ` + options + `}`)
		b.takes(offerOf(t, "go"))
		b.commit()
		if got := strings.Contains(fmt.Sprint(b.told()), "usedtx=1"); got != want {
			t.Errorf("with %q, DTX is asked for: %v", options, got)
		}
	}
}
