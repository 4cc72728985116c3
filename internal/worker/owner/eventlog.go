package owner

import (
	"log/slog"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Every line about one person has their identity, so that a filter on it tells their story.

func (p *person) log(to *slog.Logger, message string, args ...any) {
	to.Info(message, append([]any{"participant", p.id, "identity", p.identity}, args...)...)
}

// logEvent takes a committed event before it is applied.
func logEvent(to *slog.Logger, all people, event *signalpb.Event) {
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Joined:
		to.Info("participant joined", "participant", kind.Joined.Id, "identity", kind.Joined.Identity)
	case *signalpb.Event_Left:
		p := all[kind.Left.Participant]
		t := p.connection.totals
		p.log(to, "participant left", "reason", enum.Word(kind.Left.Reason), "by", event.Actor,
			"bytes_up", t.ReceivedBytes, "bytes_down", t.SentBytes, "lost_up", t.Lost, "lost_down", t.Missed)
	case *signalpb.Event_Granted:
		grants := prototext.MarshalOptions{}.Format(kind.Granted.Grants)
		if p := all[kind.Granted.Participant]; p != nil {
			p.log(to, "grants changed", "by", event.Actor, "grants", grants)
		} else {
			to.Info("grants changed", "identity", kind.Granted.UnlistedIdentity, "by", event.Actor, "grants", grants)
		}
	case *signalpb.Event_Guest:
		to.Info("guest "+enum.Word(kind.Guest.State), "identity", kind.Guest.Identity, "by", event.Actor)
	case *signalpb.Event_Ended:
		to.Info("meeting ended", "reason", enum.Word(kind.Ended.Reason), "by", event.Actor, "participants", len(all))
	}
}
