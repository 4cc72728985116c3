package room

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func roomOfFollowers(version uint32) *State {
	s := replay(nil)
	s.Add(Open(version))
	for _, identity := range []string{"ada", "bob"} {
		_, _ = joinWith(s, identity, func(t *signalpb.Transport) { t.FollowsMoves = true })
	}
	return s
}

func TestASuccessorOwesTheRestOfAMove(t *testing.T) {
	s := roomOfFollowers(Version)
	entry := s.Request(1, 1, parse(`grants{participant:2 hidden:true}`))
	s.Add(entry)
	s = Restore(proto.CloneOf(s.Snapshot()))
	secretHash := s.Member(2).Credentials.SecretHash
	for _, owed := range s.Owed() {
		s.Add(owed)
	}
	s = Restore(proto.CloneOf(s.Snapshot()))
	if transferToken := s.TransferTokenFor(secretHash); s.Size() != 1 || !transferToken.GetDecided().GetOverride().GetChange().GetHidden() {
		t.Errorf("%d people are left, and the pass is %v", s.Size(), transferToken)
	}
}

func TestWebhooksForMessagesCostALiveKitClientNoPacket(t *testing.T) {
	s := roomOfFollowers(Version)
	_, _ = joinWith(s, "cy", func(t *signalpb.Transport) { t.GatewayDtls = true })
	ask(s, admin, parse(`grants{participant:3 message:true}`))
	ask(s, admin, parse(`policy{message_webhooks:true}`))
	message := &signalpb.AppMessage{Data: make([]byte, MaxChannelMessage)}
	if entry := s.Request(3, 1, &signalpb.Change{Kind: &signalpb.Change_Message{Message: message}}); entry.GetSender() == nil {
		t.Errorf("her largest packet has no webhook: %v", entry.GetEvent().GetRejected())
	}
}
