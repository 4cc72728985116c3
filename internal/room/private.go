package room

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// RecipientOf returns what is left of a message without its contents.
func RecipientOf(message *signalpb.AppMessage) *signalpb.Event_Message {
	return &signalpb.Event_Message{Message: &signalpb.AppMessage{To: message.To, AlsoTo: message.AlsoTo}}
}

// Public returns the part of a log that the admin API may show: the newest
// meeting's records, and of a private message only who sent it to whom.
// A record that does not decode is left for the caller to report.
func Public(log *logpb.Log) *logpb.Log {
	public := &logpb.Log{Room: log.GetRoom(), Claim: log.GetClaim(), First: log.GetFirst(), Records: slices.Clone(log.GetRecords())}
	// A log that was made for its first meeting is shown from its beginning.
	start, first := 0, len(public.Records) > 0 && public.Records[0].GetClaim().GetAdmitted()
	for i, record := range public.Records {
		entry, _ := EntryOf(public.First+uint64(i), record)
		switch event := entry.GetEvent(); {
		case event.GetMoved().GetStarted() && first:
			first = false
		case event.GetMoved().GetStarted():
			start = i
		case event.GetMessage().GetTo() != 0:
			// Rooms of version 1 have the text in the clear.
			event.Kind = RecipientOf(event.GetMessage())
			encoded, _ := proto.Marshal(&logpb.Entry{Event: event})
			public.Records[i] = &logpb.Record{Entry: encoded}
		}
	}
	public.First, public.Records = public.First+uint64(start), public.Records[start:]
	return public
}
