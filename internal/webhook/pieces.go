package webhook

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
)

// pieceOverhead is more than the JSON that marks a notice as a piece.
const pieceOverhead = 128

// requests returns those that carry a batch. That is one, unless the batch is a single message that is too large for one.
func (q *Queue) requests(batch []Event) (all []*adminpb.Webhook) {
	whole := q.envelope()
	for _, event := range batch {
		whole.Events = append(whole.Events, event.Notice)
	}
	data := batch[0].GetEvent().GetMessage().GetData()
	if len(batch) > 1 || len(data) == 0 || sizeInList(whole) <= maxBatchBytes {
		return []*adminpb.Webhook{whole}
	}
	bare := proto.CloneOf(whole)
	bare.Events[0].Event.GetMessage().Data = nil
	// The room's limit on a topic leaves space for data.
	space := base64.StdEncoding.DecodedLen(maxBatchBytes - pieceOverhead - sizeInList(bare))
	parts := slices.Collect(slices.Chunk(data, max(space, 1)))
	for i, part := range parts {
		request := proto.CloneOf(bare)
		notice := request.Events[0]
		// The last piece has the event's id. The others come just below, or the app would skip an events.lost for the rest.
		if i < len(parts)-1 {
			epoch, _, _ := strings.Cut(notice.Id, "-")
			notice.Id = fmt.Sprintf("%s-%016x-%04x", epoch, notice.Event.Position-1, i+1)
		}
		notice.Piece = &adminpb.Piece{Number: uint32(i + 1), Of: uint32(len(parts))}
		notice.Event.GetMessage().Data = part
		all = append(all, request)
	}
	return all
}
