package webhook

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// pieceOverhead is more than the JSON that marks a notice as a piece.
const pieceOverhead = 128

// requests returns those that carry a batch. That is one, unless the batch is a single message or a meeting's end that is too large for one.
func (q *Queue) requests(batch []Event) (all []*adminpb.Webhook) {
	whole := q.envelope()
	for _, event := range batch {
		whole.Events = append(whole.Events, event.Notice)
	}
	switch notice := batch[0].Notice; {
	case len(batch) > 1 || sizeInList(whole) <= maxBatchBytes:
	case notice.GetStays() != nil:
		return splitSessions(whole)
	case len(notice.GetEvent().GetMessage().GetData()) > 0:
		return splitMessage(whole)
	}
	return []*adminpb.Webhook{whole}
}

// idBefore returns the id of a notice that goes ahead of an event's own. It is just below
// that event's id, or the app would skip an events.lost for the rest.
func idBefore(notice *adminpb.Notice, number int) string {
	epoch, _, _ := strings.Cut(notice.Id, "-")
	return fmt.Sprintf("%s-%016x-%04x", epoch, notice.Event.Position-1, number)
}

// splitSessions leaves the worst summaries with a meeting's end, and sends the others ahead of it.
func splitSessions(whole *adminpb.Webhook) (all []*adminpb.Webhook) {
	const restOfRequest = 4 << 10
	var parts [][]*signalpb.Summary
	left := 0
	for _, summary := range whole.Events[0].Stays.Summaries {
		size := sizeInList(summary)
		if size > left {
			parts, left = append(parts, nil), maxBatchBytes-restOfRequest
		}
		parts[len(parts)-1], left = append(parts[len(parts)-1], summary), left-size
	}
	last := proto.CloneOf(whole)
	end := last.Events[0]
	end.Stays.Summaries = nil
	for i, part := range parts[1:] {
		request := proto.CloneOf(last)
		request.Events[0] = &adminpb.Notice{
			Id: idBefore(end, i+1), Type: typeStays, Era: end.Era, Time: end.Time,
			Event: &signalpb.Event{Position: end.Event.Position}, Stays: &adminpb.Stays{Summaries: part},
		}
		all = append(all, request)
	}
	end.Stays.Summaries = parts[0]
	return append(all, last)
}

func splitMessage(whole *adminpb.Webhook) (all []*adminpb.Webhook) {
	data, bare := whole.Events[0].Event.GetMessage().Data, proto.CloneOf(whole)
	bare.Events[0].Event.GetMessage().Data = nil
	// The room's limit on a topic leaves space for data.
	space := base64.StdEncoding.DecodedLen(maxBatchBytes - pieceOverhead - sizeInList(bare))
	parts := slices.Collect(slices.Chunk(data, max(space, 1)))
	for i, part := range parts {
		request := proto.CloneOf(bare)
		notice := request.Events[0]
		if i < len(parts)-1 { // The last piece has the event's id.
			notice.Id = idBefore(notice, i+1)
		}
		notice.Piece = &adminpb.Piece{Number: uint32(i + 1), Of: uint32(len(parts))}
		notice.Event.GetMessage().Data = part
		all = append(all, request)
	}
	return all
}
