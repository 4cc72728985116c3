//go:build faults

package stock

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

type response struct {
	http.Header
	status int
	body   string
}

// call makes a request of a gateway. Headers alternate between names and values.
func (s *studio) call(gateway int, method, path, body string, headers ...string) response {
	request, _ := http.NewRequestWithContext(s.Context(), method, s.gateway(gateway).URL()+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	r, err := http.DefaultClient.Do(request)
	if err != nil {
		return response{body: err.Error()}
	}
	defer r.Body.Close()
	text, _ := io.ReadAll(r.Body)
	return response{r.Header, r.StatusCode, string(text)}
}

func (s *studio) post(path, offer, signed string) response {
	return s.call(0, http.MethodPost, path, offer, "Content-Type", "application/sdp", "Authorization", "Bearer "+signed)
}

func (s *studio) want(r response, status int, cause string) response {
	s.Helper()
	if r.status != status || !strings.Contains(r.body, cause) || r.Get("Access-Control-Allow-Origin") != "*" {
		s.Errorf("got %d %q with %v, want %d and %q for any origin", r.status, r.body, r.Header, status, cause)
	}
	return r
}

func (s *studio) captured(name string) string {
	text, err := os.ReadFile("../../sdp/testdata/" + name + ".sdp")
	s.check(err)
	return string(text)
}

func (s *studio) awaitLeave(identity string, reason signalpb.Leave_Reason) {
	s.Helper()
	s.await(identity+" to leave for "+reason.String(), func() bool { got, _ := s.left.Load(identity); return got == reason })
}

func TestARefusalNamesItsCauseAndLetsNobodyIn(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 1})
	encoder, player := s.captured("whip-ffmpeg-9.0.2"), s.captured("whep-webrtcbin-1.22")
	both := s.token("ada", token.Grants{Publish: true, Subscribe: true})

	s.want(s.call(0, http.MethodPost, "/v1/whip", encoder), http.StatusUnauthorized, "Bearer")
	s.want(s.post("/v1/whip", encoder, both+"x"), http.StatusUnauthorized, "token")
	s.want(s.post("/v1/whip", encoder, s.token("ada", token.Grants{Publish: true, Camera: new(false)})), http.StatusForbidden, "camera")
	s.want(s.post("/v1/whep", player, s.token("ada", token.Grants{Publish: true})), http.StatusForbidden, "subscribe")
	s.want(s.call(0, http.MethodPost, "/v1/whip", encoder, "Authorization", "Bearer "+both), http.StatusUnsupportedMediaType, "application/sdp")
	s.want(s.post("/v1/whip", "", both), http.StatusBadRequest, "offer")
	s.want(s.post("/v1/whip", strings.Repeat(encoder, 100), both), http.StatusRequestEntityTooLarge, "bytes")
	s.want(s.post("/v1/whip", player, both), http.StatusUnprocessableEntity, "/v1/whep")
	s.want(s.post("/v1/whip", strings.ReplaceAll(encoder, "106", "111"), both), http.StatusUnprocessableEntity, "payload types")
	s.want(s.post("/v1/whep?codec=h264", player, both), http.StatusUnprocessableEntity, "must be H264")
	s.want(s.post("/v1/whep?identity="+strings.Repeat("x", 300), player, both), http.StatusUnprocessableEntity, "identity")
	s.want(s.post("/v1/whip?source=window", encoder, both), http.StatusBadRequest, "camera or screen")
	s.want(s.post("/v1/whip?room=other", encoder, both), http.StatusBadRequest, "token names the room")
	s.want(s.post("/v1/whip/studio", encoder, both), http.StatusMethodNotAllowed, "token names the room")
	s.want(s.call(0, http.MethodDelete, "/v1/whip/studio", ""), http.StatusNotFound, "no such session")
	if r := s.want(s.call(0, http.MethodOptions, "/v1/whip", ""), http.StatusOK, ""); r.Get("Accept-Post") != "application/sdp" {
		t.Errorf("OPTIONS has the headers %v", r.Header)
	}
	s.want(s.post("/v1/whip", encoder, both), http.StatusNotImplemented, "relay")
	s.do(s.host.SetMetadata("a barrier"))
	if _, came := s.left.Load("ada"); came || s.participant("ada") != nil {
		t.Error("a refused offer has joined the room")
	}
}

func TestASessionIsAnOrdinaryParticipantAtAnyGateway(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 2, Workers: 2, Relays: 1})
	encoder := s.captured("whip-ffmpeg-9.0.2")
	publish := func(identity, signed string) string {
		t.Helper()
		answer := s.want(s.post("/v1/whip", encoder, signed), http.StatusCreated, " 1 udp ")
		if strings.Contains(answer.body, "tcptype") {
			t.Error("a client might choose TCP, and end with its relay")
		}
		s.await(identity, func() bool { return s.participant(identity) != nil })
		return answer.Get("Location")
	}

	signed := s.token("eve", publisher)
	location := publish("eve", signed)
	s.do(s.host.Remove(s.participant("eve").Id))
	s.want(s.call(1, http.MethodDelete, location, ""), http.StatusNotFound, "")
	s.want(s.post("/v1/whip", encoder, signed), http.StatusForbidden, "removed")

	s.do(s.host.SetPolicy(&signalpb.Policy{Locked: new(true)}))
	s.want(s.post("/v1/whip", encoder, s.token("ada", publisher)), http.StatusForbidden, "locked")

	s.do(s.host.SetPolicy(&signalpb.Policy{Locked: new(false), WaitingRoom: new(true)}))
	answered, signed := make(chan response), s.token("ada", publisher)
	go func() { answered <- s.post("/v1/whip", encoder, signed) }()
	s.await("a guest to admit", func() bool { return s.host.Admit("ada").Wait(t.Context()) == nil })
	replaced := s.want(<-answered, http.StatusCreated, "").Get("Location")

	location = publish("ada", signed)
	s.awaitLeave("ada", signalpb.Leave_REASON_REPLACED)
	s.want(s.call(1, http.MethodDelete, replaced, ""), http.StatusNotFound, "")

	s.do(s.host.SetPolicy(&signalpb.Policy{WaitingRoom: new(false)}))
	publish("slow", s.token("slow", publisher))
	s.check(s.gateway(0).Kill())
	patch := func(fragment, match string) response {
		return s.call(1, http.MethodPatch, location, fragment, "Content-Type", "application/trickle-ice-sdpfrag", "If-Match", match)
	}
	s.want(patch("a=ice-ufrag:96512212\r\na=end-of-candidates\r\n", "*"), http.StatusNoContent, "")
	s.want(patch("a=end-of-candidates", `"other"`), http.StatusPreconditionFailed, "If-Match")
	s.want(patch("a=ice-ufrag:fresh", "*"), http.StatusUnprocessableEntity, "restart")
	s.want(patch("{}", ""), http.StatusBadRequest, "SDP")
	s.want(s.call(1, http.MethodDelete, strings.Replace(location, "whip", "whep", 1), ""), http.StatusNotFound, "")
	s.want(s.call(1, http.MethodDelete, location, ""), http.StatusOK, "")
	s.awaitLeave("ada", signalpb.Leave_REASON_LEFT)
	s.want(s.call(1, http.MethodDelete, location, ""), http.StatusNotFound, "")

	// This one has an answer with the certificate of a worker that is gone.
	s.handOff((*cluster.Process).Kill)
	s.awaitLeave("slow", signalpb.Leave_REASON_TIMED_OUT)
	s.await("the reason in the log", func() bool {
		log, _ := os.ReadFile(s.cluster.Process(s.host.Session().Worker).Log())
		return strings.Contains(string(log), "must make a new offer")
	})
}

func TestOffersAreAnsweredInTheMiddleOfAnUpgrade(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 1, Relays: 1, Binary: clustertest.Release(t, clustertest.LastRelease)})
	s.gateway(0).SetBinary(clustertest.OwnBinary(t))
	s.check(s.gateway(0).Drain())
	s.revive(s.gateway(0))
	s.want(s.post("/v1/whip", s.captured("whip-ffmpeg-9.0.2"), s.token("ada", publisher)), http.StatusCreated, "")
	s.want(s.post("/v1/whep", s.captured("whep-chromium-156"), s.token("bob", token.Grants{Subscribe: true})), http.StatusCreated, "")
}

// Some requests are under way at the crash, and each must take effect once.
func TestACrowdOfOffersIsAnsweredThroughACrash(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 2, Workers: 2, Relays: 1})
	encoder, player := s.captured("whip-ffmpeg-9.0.2"), s.captured("whep-chromium-156")
	var crowd sync.WaitGroup
	var sessions atomic.Int32
	var moved atomic.Bool
	defer crowd.Wait()
	defer moved.Store(true)
	for i := range 20 {
		path, offer := "/v1/whip", encoder
		if i%2 == 0 {
			path, offer = "/v1/whep", player
		}
		signed := s.token(fmt.Sprint("client-", i), token.Grants{Publish: true, Subscribe: true})
		crowd.Go(func() {
			// One identity may begin 50 sessions at once.
			for n := 0; n < 50 && !moved.Load(); n++ {
				location := s.want(s.post(path, offer, signed), http.StatusCreated, "").Get("Location")
				// A successor soon ends a session that never connected.
				if r := s.call(1, http.MethodDelete, location, ""); r.status != http.StatusNotFound {
					s.want(r, http.StatusOK, "")
				}
				sessions.Add(1)
			}
		})
	}
	s.await("some sessions", func() bool { return sessions.Load() > 40 })
	s.handOff((*cluster.Process).Kill)
	moved.Store(true)
	crowd.Wait()
	s.await("everybody to have left", func() bool { r := s.host.Roster(); return len(r.Participants) == 1 && len(r.Tracks) == 0 })
}
