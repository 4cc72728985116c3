package gateway

import (
	"cmp"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestATransferTokenLeadsToItsRoomOrBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gatewayWithKeys(t)
		transferToken := (&localRoom{g: g, name: "a"}).TransferToken(&logpb.TransferToken{To: "b", Participant: &signalpb.Participant{Identity: "ada"}})
		leadsTo := func(what, want string, join *signalpb.Join) {
			t.Helper()
			if p, err := g.byTransferToken(join); (err != nil) != (want == "") || err == nil && (p.room != want || p.expired) {
				t.Errorf("%s gives %+v, %v", what, p, err)
			}
		}
		leadsTo("a fresh pass", "b", &signalpb.Join{Pass: transferToken})
		leadsTo("turning back", "a", &signalpb.Join{Pass: transferToken, TurnBack: true})
		leadsTo("a pass that was cut short", "", &signalpb.Join{Pass: transferToken[:len(transferToken)-1]})

		tokenOf := func(identity string) string {
			signed, _ := token.Sign(g.tokenKeys()[0], token.Claims{Room: "a", Identity: identity, Expires: time.Now().Add(time.Minute)})
			return signed
		}
		session := &signalpb.PreviousStay{Life: 1, Participant: 1}
		leadsTo("a rejoin", "b", &signalpb.Join{Pass: transferToken, Previous: session, Token: tokenOf("ada")})
		leadsTo("a rejoin once the pass's key has gone", "a", &signalpb.Join{Pass: transferToken[1:], Previous: session, Token: tokenOf("ada")})
	})
}

func TestNoGatewaysClockJudgesATransferTokenThatItsLogsDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gatewayWithKeys(t)
		transferToken := (&localRoom{g: g, name: "a"}).TransferToken(&logpb.TransferToken{To: "b", UntilUs: 1, Participant: &signalpb.Participant{Identity: "ada"}})
		time.Sleep(time.Hour) // That stands for the next gateway's clock.
		signed, _ := token.Sign(g.tokenKeys()[0], token.Claims{Room: "a", Identity: "ada", Expires: time.Now().Add(time.Minute)})
		anothers, _ := token.Sign(g.tokenKeys()[0], token.Claims{Room: "a", Identity: "bob", Expires: time.Now().Add(time.Minute)})
		session := &signalpb.PreviousStay{Life: 1, Participant: 1}
		for join, hasToken := range map[*signalpb.Join]bool{
			{Pass: transferToken}: false, {Pass: transferToken, Token: signed}: false, {Pass: transferToken, Previous: session}: false, {Pass: transferToken, Previous: session, Token: signed}: true,
			{Pass: transferToken, Previous: session, Token: anothers}: false,
		} {
			if p, err := g.byTransferToken(join); err != nil || p.expired || p.admission.HasToken != hasToken {
				t.Errorf("%v gives %+v, %v", join, p, err)
			}
		}
	})
}

func gatewayWithKeys(t *testing.T) *gateway {
	folder := t.TempDir()
	if err := credentials.Init(folder); err != nil {
		t.Fatal(err)
	}
	set, err := credentials.Load(filepath.Join(folder, string(credentials.Gateway)))
	if err != nil {
		t.Fatal(err)
	}
	return &gateway{credentials: set}
}

func TestANewerTokenCountsWhenSomebodyWhoWasMovedJoinsAgain(t *testing.T) {
	g := gatewayWithKeys(t)
	transferToken := (&localRoom{g: g, name: "a"}).TransferToken(&logpb.TransferToken{To: "b", Participant: &signalpb.Participant{Identity: "ada"}, Grants: &signalpb.Grants{Moderate: true}})
	for name, gives := range map[string]bool{"a": false, "b": true} {
		signed, _ := token.Sign(g.tokenKeys()[0], token.Claims{Room: name, Identity: "ada", Grants: token.Grants{Subscribe: true}, Issued: time.Now(), Expires: time.Now().Add(time.Hour)})
		p, err := g.byTransferToken(&signalpb.Join{Pass: transferToken, Previous: &signalpb.PreviousStay{Life: 1, Participant: 1}, Token: signed})
		if err != nil {
			t.Fatal(err)
		}
		newer := cmp.Or(p.admission.Limit.GetGrants(), p.admission.Grants) // The room applies a limit.
		if p.room != "b" || newer.Moderate || !newer.Subscribe || p.admission.Grants.Subscribe != gives {
			t.Errorf("a token for %s gives %+v, %v", name, p, err)
		}
	}
}
