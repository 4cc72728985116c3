package gateway_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// enterAs joins a client with a token to the first worker.
func (r *rig) enterAs(signed string) *caller {
	c := r.dial()
	c.join(signed, false)
	s := r.workers[0].next()
	for s.GetAttach() == nil {
		s = r.workers[0].next()
	}
	s.accept(1)
	c.attached()
	return c
}

func TestAllOfASendersConnectionsAreReadAtOneRate(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		signed := r.sign(token.Claims{Room: "r", Identity: "her"})
		// The last field wins, so this counts as a lossy message once it has been decoded.
		bulky := &signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: strings.Repeat("x", 60<<10)}}}
		message := append(marshal(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: &signalpb.Request{Change: bulky}}}),
			marshal(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Lossy{Lossy: lossy(2 << 10)}})...)
		began := time.Now()
		for range 3 {
			c := r.enterAs(signed)
			for range 50 {
				must(t, c.ws.Write(t.Context(), websocket.MessageBinary, message))
			}
			c.quiet()
		}
		if took := time.Since(began); took < 5*time.Second {
			t.Errorf("9 MiB were read in %v", took)
		}
	})
}

func TestOneTokenOpensConnectionsSlowlyAndKeepsFew(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		bystander, _ := r.enter("r", 2)
		signed, began := r.sign(token.Claims{Room: "r", Identity: "her"}), time.Now()
		var hers []*caller
		for range 100 {
			hers = append(hers, r.enterAs(signed))
		}
		if took := time.Since(began); took < 4*time.Second {
			t.Errorf("100 joins took %v", took)
		}
		synctest.Wait()
		for _, c := range hers[:90] {
			if m, err := c.receive(); err == nil {
				t.Fatalf("an old connection is open, and got %v", m)
			}
		}
		hers[99].quiet()
		bystander.quiet()
	})
}

func TestARefusedJoinBringsHerResumesNoNewAllowance(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		signed := r.sign(token.Claims{Room: "r", Identity: "her"})
		first := r.enterAs(signed)
		refused := r.dial()
		refused.join(signed, false)
		r.workers[0].next().tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_LIMIT}}})
		refused.closed(signalpb.Error_CODE_LIMIT)
		var resumes []*caller
		for range 8 {
			resumes = append(resumes, first.resume(r.url))
			synctest.Wait()
		}
		if m, err := resumes[0].receive(); err == nil {
			t.Fatalf("she has nine connections, and the oldest that is not attached got %v", m)
		}
	})
}
