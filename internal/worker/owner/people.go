package owner

import (
	"crypto/subtle"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// people holds the participants whose joins have committed, by id.
type people map[uint32]*person

// person is what the owner keeps for a participant.
type person struct {
	flush flush
	// held says that a move that she has asked for waits.
	held       bool
	id         uint32
	identity   string
	secretHash []byte
	// reader has its grants, and says what is in its feed.
	reader room.Reader
	tracks []uint32

	sessions []*Session
	presence
	transport
	experience
	// allowance is the participant's own part of the room's budget.
	allowance meter
	// ownerTime counts the microseconds that the owner has spent on what it sent.
	ownerTime meter
	// lossyRate counts its lossy messages, the last of which was passed on at lossyPassed.
	lossyRate   meter
	lossyPassed time.Duration
	// refused is the highest request counter that this owner has turned away.
	refused uint64
	// knownStandby is the last that its client has confirmed by signalling.
	knownStandby uint64
	// reported is set once the client has said how long the handoff took.
	reported bool
}

func newPerson(m *logpb.Member, awake time.Duration) *person {
	return &person{
		id: m.Participant.Id, identity: m.Participant.Identity, secretHash: m.Credentials.SecretHash,
		reader: room.ReaderOf(m), presence: presence{absentSince: awake},
	}
}

func (p *person) holds(secret []byte) bool {
	return subtle.ConstantTimeCompare(p.secretHash, joining.HashSecret(secret)) == 1
}

func (p *person) grants() *signalpb.Grants { return p.reader.Grants }

// tell sends a message on each of a participant's sessions.
func (p *person) tell(m *clusterpb.FromWorker) {
	for _, s := range p.sessions {
		s.send(m)
	}
}

func (all people) dropTrack(track uint32) {
	for _, p := range all {
		p.tracks = slice.Without(p.tracks, track)
	}
}
