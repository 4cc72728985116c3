package gateway_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestOnlyAGatewayJoinsAsASecondConnectionOrABot(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		for _, pose := range []struct {
			identity string
			edit     func(*signalpb.Transport)
		}{
			{"livekit.receiver.ada", func(*signalpb.Transport) {}},
			{"eve", func(t *signalpb.Transport) { t.GatewayDtls = true }},
			{"eve", func(t *signalpb.Transport) { t.GatewayDtls, t.ReceivesFor = true, 1 }},
			{"eve", func(t *signalpb.Transport) { t.Job = 1 }},
		} {
			c := r.dial()
			join := c.joinWith(r.sign(token.Claims{Room: "r", Identity: pose.identity, Grants: token.Grants{Hidden: true}}))
			pose.edit(join.Transport)
			c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: join}})
			c.closed(signalpb.Error_CODE_FORBIDDEN)
		}
	})
}

func TestOnlyARecordersOwnTokenJoinsAsOne(t *testing.T) {
	hidden := token.Grants{Subscribe: true, Hidden: true}
	for name, c := range map[string]struct {
		cluster, claim uint32
		grants         token.Grants
		appsKey, joins bool
	}{
		"a recorder":                     {version.RecorderClaim, version.RecorderClaim, hidden, false, true},
		"an app's user":                  {version.RecorderClaim, 0, hidden, false, false},
		"a customer who makes the claim": {version.RecorderClaim, version.RecorderClaim, hidden, true, false},
		"an old recorder in an upgrade":  {version.RecorderClaim - 1, 0, hidden, false, true},
		"an app's user in an upgrade":    {version.RecorderClaim - 1, 0, token.Grants{Subscribe: true}, false, false},
		"a customer in an upgrade":       {version.RecorderClaim - 1, 0, hidden, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 1, func(t *testing.T, r *rig) {
				r.store.version.Store(c.cluster)
				key, err := credentials.AddAppKey(r.secrets, "*")
				must(t, err)
				if !c.appsKey {
					key = r.set.TokenKeys()[0]
				}
				time.Sleep(2 * time.Second) // In virtual time the gateway has then heard of both.
				claims := token.Claims{Room: "r", Identity: "lantern.recorder:1:1:0", Grants: c.grants, Recorder: c.claim, Expires: time.Now().Add(time.Hour)}
				signed, err := token.Sign(key, claims)
				must(t, err)
				caller := r.dial()
				caller.join(signed, false)
				if !c.joins {
					caller.closed(signalpb.Error_CODE_FORBIDDEN)
					return
				}
				r.workers[0].next().accept(1)
				caller.attached()
			})
		})
	}
}
