package worker

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// person is what the owner keeps for a participant whose join has committed.
type person struct {
	id         uint32
	identity   string
	secretHash []byte
	grants     *signalpb.Grants
	joinedAt   uint64
	tracks     []uint32

	sessions []*session
	presence
	// allowance is the participant's own part of the room's budget.
	allowance meter
	// refused is the highest request counter that this owner has turned away.
	refused  uint64
	reported bool

	// The transport: its end on a loop, and what the client is told of it.
	peer      *plane.Peer
	transport uint64
	keyed     bool
	ssrcs     []uint32
	confirm   bool
	sequence  uint32
	paused    []uint32
}

func (o *owner) addPerson(who *signalpb.Participant, credentials *logpb.Credentials, joinedAt uint64) *person {
	p := &person{id: who.Id, identity: who.Identity, secretHash: credentials.SecretHash, grants: credentials.Grants, joinedAt: joinedAt}
	p.absentSince = o.awake
	o.people[p.id] = p
	return p
}

func (p *person) holds(secret []byte) bool {
	return subtle.ConstantTimeCompare(p.secretHash, room.HashSecret(secret)) == 1
}

// connect gives a participant a new transport, which has no keys yet.
func (o *owner) connect(p *person, transport *signalpb.Transport, counter uint64) {
	peer := o.media.Connect(p.id, p.identity, transport.Fingerprint)
	p.peer, p.transport, p.keyed, p.confirm, p.ssrcs, p.sequence = peer, counter, false, false, nil, 0
	for number := index.FirstAudio; number < index.FirstVideo+int(transport.VideoSlots); number++ {
		p.ssrcs = append(p.ssrcs, index.InitialSSRC(number))
	}
	p.routed, p.reached = 0, false
	o.setPaused(p, nil)
}

func (o *owner) disconnect(p *person) {
	delete(o.handoff.unmoved, p.id)
	p.peer.Disconnect()
}

func (o *owner) routeOf(p *person) *signalpb.Route {
	p.routed = cmp.Or(p.routed, o.clock())
	route := p.peer.Route()
	route.Transport, route.Fingerprint, route.Succession = p.transport, o.worker.fingerprint, o.handoff.proof
	route.Keyed, route.Ssrcs, route.Confirm, route.TransportSequence = p.keyed, p.ssrcs, p.confirm, p.sequence
	return route
}

func (o *owner) sendRoute(p *person) {
	p.tell(forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: o.routeOf(p)}}))
}

// personOf returns whose transport a peer is, or nil if it has been replaced.
func (o *owner) personOf(peer *plane.Peer) *person {
	if p := o.people[peer.ID]; o.forwarding() && p != nil && p.peer == peer {
		return p
	}
	return nil
}

// rotated takes a partition's news of a transport's SSRCs.
func (o *owner) rotated(peer *plane.Peer, ssrcs []uint32, confirm bool) {
	if p := o.personOf(peer); p != nil {
		news := !slices.Equal(p.ssrcs, ssrcs)
		if p.ssrcs, p.confirm = ssrcs, confirm; news {
			o.sendRoute(p)
		}
	}
}

// sequenced takes a partition's news of a transport-wide sequence.
func (o *owner) sequenced(peer *plane.Peer, sequence uint32) {
	if p := o.personOf(peer); p != nil {
		p.sequence = sequence
		o.sendRoute(p)
	}
}

// setPaused tells a participant, if it is still there, which of its tiles get no video.
func (o *owner) setPaused(p *person, tracks []uint32) {
	if p != nil && !slices.Equal(p.paused, tracks) {
		p.paused = tracks
		p.tell(o.pausedMessage(p))
	}
}

func (o *owner) pausedMessage(p *person) *clusterpb.FromWorker {
	return forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Paused{Paused: &signalpb.Paused{Tracks: p.paused}}})
}

// lacksSSRC reports whether a client names an SSRC that this owner does not know.
func (p *person) lacksSSRC(named []uint32) bool {
	for i := range min(len(named), len(p.ssrcs)) {
		if p.keyed && named[i] > p.ssrcs[i] {
			return true
		}
	}
	return false
}

// sealContext ties sealed keys to their place, so that they open nowhere else.
func (o *owner) sealContext(participant uint32) []byte {
	return append(binary.BigEndian.AppendUint32(nil, participant), o.name...)
}

// handshaken logs a transport's keys. Only when they have committed does the
// client get the handshake's last flight, and any media.
func (o *owner) handshaken(agreed plane.Handshaken) {
	peer := agreed.Peer
	p, member := o.personOf(peer), o.state.Member(peer.ID)
	if p == nil || o.phase != running || member == nil || member.TransportCounter != p.transport {
		return
	}
	sealed := o.worker.keys.Seal(agreed.Keys[:], o.sealContext(p.id))
	o.propose(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: p.id, Sealed: sealed, TimeUs: o.clock().Microseconds()}}})
	logged := proto.CloneOf(member)
	o.after(func() {
		p.keyed = true
		peer.Begin(agreed, logged)
	})
}

// applyCommitted makes a committed entry take effect.
func (o *owner) applyCommitted(entry *logpb.Entry) {
	event := entry.Event
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Joined:
		o.connect(o.addPerson(kind.Joined, entry.GetCredentials(), event.Position), entry.GetCredentials().Transport, 0)
	case *signalpb.Event_Left:
		p := o.people[kind.Left.Participant]
		o.hangUpOn(p, "the participant has left the room", shortHistory)
		o.disconnect(p)
		delete(o.people, p.id)
		for _, track := range p.tracks {
			delete(o.demands, track)
			o.media.Unpublish(track)
		}
	case *signalpb.Event_Published:
		o.addTrack(kind.Published)
		o.media.Publish(kind.Published)
	case *signalpb.Event_Unpublished:
		o.removeTrack(kind.Unpublished.Track)
		o.media.Unpublish(kind.Unpublished.Track)
	case *signalpb.Event_Muted:
		o.media.Mute(kind.Muted.Track, kind.Muted.Muted)
	case *signalpb.Event_Subscribed:
		o.raiseDemand(kind.Subscribed)
		o.people[event.Actor].peer.Subscribe(kind.Subscribed)
	case *signalpb.Event_Reconnected:
		p := o.people[event.Actor]
		o.disconnect(p)
		o.connect(p, entry.GetTransport(), event.Counter)
		o.sendRoute(p)
	case *signalpb.Event_Ended:
		o.closeMeeting()
	}
}

func (o *owner) addTrack(track *signalpb.Track) {
	p := o.people[track.Participant]
	p.tracks = append(p.tracks, track.Id)
	if len(track.Layers) > 1 {
		o.demands[track.Id] = newDemand(track, o.clock())
	}
}

func (o *owner) removeTrack(track uint32) {
	delete(o.demands, track)
	for _, p := range o.people {
		p.tracks = slice.Without(p.tracks, track)
	}
}
