package lead

import "testing"

// backedUp is a link with a backlog that a test sets.
type backedUp struct {
	Link
	backlog int
}

func (l *backedUp) Backlog() int { return l.backlog }

func TestALargeLogWaitsWhileItsOwnersLinkIsBackedUp(t *testing.T) {
	s, w1, w2, _ := withRoom(t)
	link := &backedUp{w2.Link, 64 << 20}
	w2.Link = link
	s.append(w1, 1, 2, make([]byte, 200<<10))
	s.view[0].Silence = s.step
	s.commit("w1: ack r@2", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "w2: standbys r w2/2>")
	s.commit()

	link.backlog = 0
	s.term.Begin(s.now, s.now.UnixMicro())
	s.sent("w2: assign r w2/2 CAUSE_FAILED, 3 records")
	s.commit()
}

// A link whose path is gone stays open for long, and never drains.
func TestALogDoesNotWaitForALinkThatItsOwnerHasLeft(t *testing.T) {
	s, w1, w2, _ := withRoom(t)
	tunnel := &Peer{Link: recorder{s, "tunnel"}, Hello: w2.Hello}
	w2.Link = &backedUp{w2.Link, 64 << 20}
	s.sync(tunnel)
	s.commit("tunnel: all standbys r w1/1>w2", "tunnel: synced")
	s.append(w1, 1, 2, make([]byte, 200<<10))
	s.view[0].Silence = s.step
	const assign = ": assign r w2/2 CAUSE_FAILED, 2 records after 1"
	s.commit("w1: ack r@2", "g: directory -w1 r=w2/2", "w1: revoke r/1 for w2/2", "tunnel"+assign, "w2"+assign, "tunnel: standbys r w2/2>", "w2: standbys r w2/2>")
}
