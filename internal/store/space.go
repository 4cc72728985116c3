package store

import (
	"log/slog"

	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/internal/store/member"
)

// The log is trimmed only by commits, so disks that it has filled stay full. A
// leader therefore trims early where space is short, which takes a copy of the oldest rooms.
const (
	// segmentSlack is what a trimmed log takes besides its rooms, as it is made of whole segments.
	segmentSlack = 64 << 20
	// spaceMargin is for what is written until an early trim takes effect.
	spaceMargin = 256 << 20
)

// planSpace takes the bytes of all rooms.
func planSpace(s member.Space, rooms int64) lead.Space {
	plan := lead.Space{Refuses: s.Quorum < rooms+segmentSlack, Sheds: s.Quorum < min(rooms, segmentSlack)}
	if s.Least < 2*rooms+spaceMargin {
		plan.Log, plan.Spare = s.Log-segmentSlack, max(s.Quorum-segmentSlack, s.Quorum/8)
	}
	return plan
}

func (l *leader) tendSpace() {
	var plan lead.Space
	space, known := l.member.Space()
	if known {
		plan = planSpace(space, int64(l.table.Size()))
	}
	if plan.Refuses && !l.space.Refuses {
		slog.Error("most of the store's disks are nearly full, so new rooms are refused", "free_mb", space.Quorum>>20, "rooms_mb", l.table.Size()>>20)
	} else if l.space.Refuses && !plan.Refuses {
		slog.Info("new rooms are no longer refused for lack of disk space")
	}
	if plan.Sheds && !l.space.Sheds {
		slog.Error("the rooms are about to fill most of the store's disks, so their oldest history gives way", "free_mb", space.Quorum>>20, "rooms_mb", l.table.Size()>>20)
	}
	l.space = plan
	l.term.SetSpace(plan)
}
