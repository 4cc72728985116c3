//go:build faults

package stock

import (
	"net/http"
	"testing"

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
