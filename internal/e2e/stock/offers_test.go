//go:build faults

package stock

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestAnOfferIsJudgedByTheGrantsThatHoldAndReplacesNobodyIfRefused(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 1, Relays: 1})
	encoder, player := s.captured("whip-ffmpeg-9.0.2"), s.captured("whep-chromium-156")
	signed := s.token("ada", token.Grants{Publish: true, Subscribe: true})
	s.want(s.post("/v1/whip", encoder, signed), http.StatusCreated, "")
	s.do(s.host.SetMetadata("a barrier"))
	ada := s.participant("ada").GetId()
	s.do(s.host.SetGrants(&signalpb.GrantsChange{Participant: ada, Publish: new(false), Subscribe: new(false)}))

	s.want(s.post("/v1/whip", encoder, signed), http.StatusForbidden, "publish")
	s.want(s.post("/v1/whep", player, signed), http.StatusForbidden, "subscribe")
	s.do(s.host.SetGrants(&signalpb.GrantsChange{Participant: ada, Publish: new(true)}))
	if s.participant("ada").GetId() != ada {
		t.Error("a refused offer has ended her stay")
	}
	s.want(s.post("/v1/whip", encoder, signed), http.StatusCreated, "")
}

func TestAnOfferThatLayInAPausedGatewayReplacesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 2, Workers: 1, Relays: 1})
	encoder, signed := s.captured("whip-ffmpeg-9.0.2"), s.token("ada", publisher)
	early, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.gateway(1).URL()+"/v1/whip", strings.NewReader(encoder))
	s.check(err)
	early.Header = http.Header{"Content-Type": {"application/sdp"}, "Authorization": {"Bearer " + signed}}
	s.check(s.gateway(1).Pause())
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", early.URL.Host)
	s.check(err)
	defer conn.Close()
	s.check(early.Write(conn))

	time.Sleep(3 * time.Second) // Joins that are closer together may count as simultaneous.
	s.want(s.post("/v1/whip", encoder, signed), http.StatusCreated, "")
	s.check(s.gateway(1).Resume())
	answer, err := http.ReadResponse(bufio.NewReader(conn), early)
	s.check(err)
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusCreated {
		t.Error("the earlier offer has replaced the later")
	}
}
