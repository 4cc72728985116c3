package forward

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Restrict replaces the list of those who may hear a track in their talker slots. The room's rules see to all other slots.
func (r *Room) Restrict(id uint32, viewers *signalpb.Viewers) {
	t := r.tracks[id]
	if t == nil {
		return
	}
	// A new viewer must get nothing from before, and a mute forgets all that is kept.
	if t.info.Viewers != nil && !t.muted {
		r.Mute(id, true)
		r.Mute(id, false)
	}
	t.info = proto.CloneOf(t.info)
	t.info.Viewers = viewers
}

func (m *Member) mayHear(t *track) bool {
	return media.Readable(m.transport, t.info) && (t.info.Viewers == nil || media.Offered(t.info, m.identity))
}
