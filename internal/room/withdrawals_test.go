package room

import (
	"testing"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestSomebodyWhoCameByAMoveJoinsAgainOnceHerReplacementIsWithdrawn(t *testing.T) {
	r, transferToken := newDatedRoom(Version, nil), &logpb.TransferToken{Participant: &signalpb.Participant{Identity: "ada"}}
	join := func(id uint32, credentials *logpb.Credentials) {
		joined := &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: id, Identity: "ada"}}
		r.add(&logpb.Entry{Event: &signalpb.Event{Kind: joined}, Detail: &logpb.Entry_Credentials{Credentials: credentials}})
	}
	join(1, &logpb.Credentials{SecretHash: joining.HashSecret([]byte("laptop")), IssuedUs: 1, TransferToken: 7})
	replaced := r.replacedBy("ada")
	r.add(r.Dismiss(1, signalpb.Leave_REASON_REPLACED))
	join(2, &logpb.Credentials{SecretHash: joining.HashSecret([]byte("phone")), IssuedUs: 2, Replaced: replaced})
	r.add(r.Withdraw([]byte("phone")))
	again := &clusterpb.Admission{Participant: transferToken.Participant, IssuedUs: 1, TransferToken: transferToken, Previous: &signalpb.PreviousStay{Participant: 1}}
	if _, refusal := byTransferToken(again, r.LastSession("ada")); refusal != nil {
		t.Errorf("her rejoin gets {%v}", refusal)
	}
}
