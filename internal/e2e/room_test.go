package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func wantCode(t *testing.T, err error, code signalpb.Error_Code) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != code {
		t.Errorf("got %v, want %v", err, code)
	}
}

func moderator(_ *client.Config, claims *token.Claims) { claims.Grants.Moderate = true }

func TestACallFromJoinToLeave(t *testing.T) {
	c := startCall(t, 1)
	p := c.pair()
	ada, bob := p.ada, p.bob

	ada.must(ada.SetAttributes(map[string]string{"hand": "up", "mood": "fine"}))
	ada.must(ada.SetAttributes(map[string]string{"hand": ""}))
	ada.must(p.microphone.SetMuted(true))
	ada.must(ada.SendMessage(0, "chat", []byte("hello")))
	bob.sees("the message", func(e *signalpb.Event) bool { return string(e.GetMessage().GetData()) == "hello" })

	// A roster kept from the feed is the one that a newcomer is given.
	eve := c.join("eve")
	c.await(func() error {
		if diff := cmp.Diff(eve.Roster(), bob.Roster(), protocmp.Transform(), protocmp.IgnoreFields(&signalpb.Roster{}, "position")); diff != "" {
			return errors.New(diff)
		}
		return nil
	})

	ada.must(p.microphone.SetMuted(false))
	ada.must(p.camera.SetMuted(true))
	ada.must(p.camera.SetMuted(false))
	p.flows()

	ada.must(ada.Leave())
	receive(t, ada.Done())
	if !errors.Is(ada.Err(), client.ErrLeft) {
		t.Errorf("ada ended with %v", ada.Err())
	}
	bob.sees("ada leave", func(e *signalpb.Event) bool { return e.GetLeft().GetIdentity() == "ada" })
	if r := bob.Roster(); len(r.Participants) != 2 || len(r.Tracks) != 0 {
		t.Errorf("bob's roster is %v", r)
	}
}

func TestModeration(t *testing.T) {
	c := startCall(t, 1)
	p, chair := c.pair(), c.join("chair", moderator)

	wantCode(t, p.bob.Mute(p.microphone.ID()).Wait(c.context()), signalpb.Error_CODE_FORBIDDEN)
	chair.must(chair.Mute(p.microphone.ID()))
	chair.must(chair.SetMetadata("agenda"))
	p.bob.sees("the agenda", func(e *signalpb.Event) bool { return e.GetMetadata() != nil })
	if r := p.bob.Roster(); r.Metadata != "agenda" || !r.Tracks[1].Muted {
		t.Errorf("bob's roster is %v", r)
	}

	chair.must(chair.Remove(p.ada.Session().Participant))
	receive(t, p.ada.Done())
	wantCode(t, p.ada.Err(), signalpb.Error_CODE_GONE)
	chair.must(chair.EndRoom())
	receive(t, p.bob.Done())
	wantCode(t, p.bob.Err(), signalpb.Error_CODE_GONE)
}

func TestABadTokenIsRefused(t *testing.T) {
	c := startCall(t, 1)
	p := c.invite("ada", func(cfg *client.Config, _ *token.Claims) { cfg.Token = "not.a.token" })
	wantCode(t, p.Join(c.context()), signalpb.Error_CODE_UNAUTHENTICATED)
}

func TestChangesTakeEffectOnceAcrossFaults(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 2, Workers: 3})
	ada, bob := c.join("ada"), c.join("bob")
	var requests []*client.Request
	chat := func() {
		for range 5 {
			requests = append(requests, ada.SendMessage(0, fmt.Sprint(len(requests)), nil))
		}
	}
	for _, fault := range []func(*cluster.Process) error{(*cluster.Process).Kill, (*cluster.Process).Drain} {
		chat()
		ada.handOff(fault)
		chat()
	}
	c.check(c.Process("g1").Kill())
	chat()
	for _, r := range requests {
		ada.must(r)
	}
	for i := range requests {
		sent := func(e *signalpb.Event) bool { return e.GetMessage().GetTopic() == fmt.Sprint(i) }
		bob.sees(fmt.Sprint("message ", i), sent)
		if bob.count(sent) != 1 {
			t.Errorf("message %d came %d times", i, bob.count(sent))
		}
	}
}

func TestAGatewayFailsTogetherWithTheWorker(t *testing.T) {
	for name, fault := range map[string]func(*cluster.Process) error{"killed": (*cluster.Process).Kill, "paused": (*cluster.Process).Pause} {
		t.Run(name, func(t *testing.T) {
			c := startCallIn(t, cluster.Config{Gateways: 2, Workers: 2})
			p := c.pair()
			c.check(fault(c.Process("g1")))
			p.bob.handOff(fault)
			p.flows()
			keptTheirKeys(t, p.ada, p.bob)
		})
	}
}
