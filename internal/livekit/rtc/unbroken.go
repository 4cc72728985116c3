package rtc

import (
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// If the room's owner crashes with her gateway, only her token says where her packets lay, and that may be 10 s old. But until a call sends
// a lossy packet, each reliable one follows the last directly, and a successor can work out the places of all. Her tokens promise that, so
// the first lossy packet waits until she has read one that does not. No checksum covers those later packets: a release
// that encodes packets differently must use another field for the promise.

// withdrawal is how far a call has come with taking that promise back.
type withdrawal struct {
	// promised says that her last token has it.
	promised    bool
	begun, read bool
	// asked is the socket on which a token without the promise is awaited to be read.
	asked *socket
}

// describeFlight returns what a description of the call has.
func (ds *deliveries) describeFlight(whole bool) *livekitpb.Flight {
	d := ds.flight.describe()
	if whole {
		return d
	}
	ds.withdrawal.promised = ds.isUnbroken()
	if !ds.withdrawal.promised {
		return d
	}
	if d == nil {
		next := ds.to.channels.Next(reliableLabel)
		return &livekitpb.Flight{Tsn: next.TSN, Stream: next.Stream, Ssn: next.SSN, Unbroken: true}
	}
	d = proto.CloneOf(d)
	d.Unbroken = true
	return d
}

// canPromiseAnew reports that a new token would have the promise, and that her last has not.
func (ds *deliveries) canPromiseAnew() bool { return !ds.withdrawal.promised && ds.isUnbroken() }

// isUnbroken reports that SCTP will next be given just the packets that a successor would find in the feed, behind those of the flight.
func (ds *deliveries) isUnbroken() bool {
	// Another SDK may resume with a token whose promise has long been withdrawn.
	if !ds.hello.showsNewestToken() || ds.withdrawal.begun {
		return false
	}
	maySkip := ds.inheriting || ds.to.channels.Leaping()
	beforeTheFeed := len(ds.held) > 0 && ds.held[0].position <= ds.floor
	placed, next := ds.flight.packets, ds.to.channels.Next(reliableLabel)
	adjoins := len(placed) == 0 || placed[len(placed)-1].end == next && placed[0].at.Stream == next.Stream
	return !maySkip && !beforeTheFeed && len(placed) == len(ds.sent) && adjoins
}

// maySendLossy reports that no token of hers has the promise. Otherwise it sees to that.
func (ds *deliveries) maySendLossy() bool {
	w := &ds.withdrawal
	if w.read || !ds.hello.showsNewestToken() {
		return true
	}
	w.begun = true
	if w.asked != ds.socket {
		w.asked = ds.socket
		ds.save()
		ds.whenRead(func() { w.read = true })
	}
	return false
}

// maxSenderSize is more than all that a packet has beyond its message: twice its sender's identity and sid, and its number.
const maxSenderSize = 2*room.MaxIdentity + 128

// placeableThrough returns the position through which some events' packets are sure to take as many TSNs as when they happened.
// A sender who has since left or been shown may have had another name in hers, which matters only if that can take a second fragment.
func placeableThrough(events []*signalpb.Event, self uint32) (through uint64) {
	relistedAt := map[uint32]uint64{}
	for _, event := range events {
		if left := event.GetLeft(); left != nil && !left.Hidden {
			relistedAt[left.Participant] = event.Position
		} else if joined := event.GetJoined(); joined != nil {
			relistedAt[joined.Id] = event.Position
		}
	}
	for _, event := range events {
		m := event.GetMessage()
		relisted := m != nil && event.Actor != self && relistedAt[event.Actor] > event.Position
		if relisted && len(m.Topic)+len(m.Data)+maxSenderSize > datachannel.MaxWhole {
			break
		}
		through = event.Position
	}
	return through
}
