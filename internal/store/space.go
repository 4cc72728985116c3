package store

import (
	"log/slog"
	"time"

	"github.com/lanternwork/lantern/internal/store/member"
)

// The log is trimmed only by commits, so disks that it has filled stay full. A
// leader therefore trims early where space is short, which takes a copy of every room.
const (
	// shortRetention takes the place of the usual one then.
	shortRetention = 500 * time.Millisecond
	// segmentSlack is what a trimmed log takes besides its rooms, as it is made of whole segments.
	segmentSlack = 64 << 20
	// spaceMargin is for what is written until an early trim takes effect.
	spaceMargin = 256 << 20
)

// spacePlan is what a leader does about its voters' disks.
type spacePlan struct {
	// trims means that rooms are copied forward at once.
	trims bool
	// refuses means that a quorum has no space for that, and takes no new rooms.
	refuses bool
}

// planSpace takes the bytes of all rooms. It trims only for a gain as large as the copy, so a disk that stays short costs little.
func planSpace(s member.Space, rooms int64) spacePlan {
	refuses := s.Quorum < rooms+segmentSlack
	return spacePlan{refuses: refuses, trims: !refuses && s.Least < 2*rooms+spaceMargin && s.Log > 2*rooms+segmentSlack}
}

func (l *leader) tendSpace() {
	var plan spacePlan
	space, known := l.member.Space()
	if known {
		plan = planSpace(space, int64(l.table.Size()))
	}
	if plan.refuses && !l.space.refuses {
		slog.Error("most of the store's disks are nearly full, so new rooms are refused", "free_mb", space.Quorum>>20, "rooms_mb", l.table.Size()>>20)
	} else if l.space.refuses && !plan.refuses {
		slog.Info("new rooms are no longer refused for lack of disk space")
	}
	retention := l.cfg.retention
	if l.space = plan; plan.trims {
		retention = min(retention, shortRetention)
	}
	l.term.SetSpace(retention, plan.refuses)
}
