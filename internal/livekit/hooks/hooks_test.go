package hooks

import (
	"testing"

	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestEachLeaveHasItsOwnSummary(t *testing.T) {
	ada, bob := &signalpb.Participant{Id: 1, Identity: "ada"}, &signalpb.Participant{Id: 2, Identity: "bob"}
	hers, his := &signalpb.Summary{Participant: 1, Identity: "ada"}, &signalpb.Summary{Participant: 2, Identity: "bob"}
	left := &adminpb.Notice{Event: &signalpb.Event{Kind: &signalpb.Event_Left{Left: &signalpb.Leave{Participant: 1}}}, Summary: hers}
	ended := &adminpb.Notice{
		Event: &signalpb.Event{Kind: &signalpb.Event_Ended{Ended: &signalpb.End{}}}, Stays: &adminpb.Stays{Summaries: []*signalpb.Summary{his, hers}},
	}
	for notice, leavers := range map[*adminpb.Notice][]*signalpb.Participant{left: {ada}, ended: {ada, bob}} {
		hooks := translate("r", webhook.Event{Notice: notice, Scene: &logpb.Scene{Roster: &signalpb.Roster{Participants: leavers}}})
		for i, who := range leavers {
			if got := hooks[i].GetLantern().GetSummary().GetIdentity(); got != who.Identity {
				t.Errorf("the leave of %s has the summary of %q", who.Identity, got)
			}
		}
	}
}
