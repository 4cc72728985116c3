package joining

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Somebody who is moved has left her call when she arrives, so her invitation holds her bytes of the room's state as it holds her seat.

// MaxState is the size of snapshot at which a room takes no more people, attributes or tracks.
const MaxState = 20 << 20

// StateFull is the refusal of what does not fit in that.
func StateFull() *signalpb.Error {
	return refuse(signalpb.Error_CODE_LIMIT, "the room's participants, attributes and tracks are at their limit of %d MiB", MaxState>>20)
}

// growthBy returns what a join of some size adds to the state. It takes the place of the identity's last session and kept transfer token.
func (r record) growthBy(bytes int) int {
	if bytes == 0 {
		return 0
	}
	return max(bytes-proto.Size(r.last)-proto.Size(r.transferToken), 0)
}

func (r record) reservedSize() int { return r.growthBy(int(r.invitation.GetBytes())) }

// ReservedSize is how much the state will grow when all who are invited have come.
func (e *Entrance) ReservedSize() int { return e.people.reservedSize }

// HoldsBytes reports whether the room has kept so many for the holder of a transfer token, which may be nil.
// For somebody who turns back, or is shown or hidden, the token that it keeps for her has taken them.
func (e *Entrance) HoldsBytes(transferToken *logpb.TransferToken, bytes int) bool {
	r := e.people.of(transferToken.GetParticipant().GetIdentity())
	if LeadsBack(transferToken) {
		return ended(r.transferToken.GetTransferToken(), transferToken.FromMeetingId, transferToken.Decided.GetParticipant())
	}
	return e.Expects(transferToken) && bytes <= int(r.invitation.Bytes)
}
