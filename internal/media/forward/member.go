package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// consentTimeout is how long a silent member is still sent to (RFC 7675).
	consentTimeout = 10 * time.Second

	// The round trip is a guess between these until a receiver report gives it.
	minRoundTrip, maxGuessedRoundTrip = 2 * time.Millisecond, 100 * time.Millisecond

	// After a crash each idle stream is probed with every report, this many
	// times, until the receiver shows that it followed the jump.
	maxProbes = 8
	// clockMargin covers the difference between two owners' room clocks.
	clockMargin = 10 * time.Millisecond
	// shortestFrame allows for twice the rate of any camera.
	shortestFrame = time.Second / 120
	// replayedFrames allows for those that come from the cache each time a slot starts.
	replayedFrames = 10 * time.Second
)

// Member is a participant's transport, under one set of keys.
type Member struct {
	room *Room
	// live says that the member can be reached, and listens that it may hear audio.
	live, listens bool
	id            uint32
	due           time.Duration
	path          Path
	transport     *signalpb.Transport
	keyedAt       uint64

	heard, connected time.Duration
	roundTrip        time.Duration

	// Toward the member. The control slot's entry in slots is not used.
	sender                  *index.Sender
	slots                   []slot
	transportSequence       uint32
	loggedTransportSequence uint32
	announcement            announcement
	probes                  int
	rotationDue             time.Duration
	resends, starts         budget
	downlink                downlink

	// From the member.
	receiver  *index.Receiver
	inbound   []*inbound
	tracks    []*track
	arrivals  feedback.Arrivals
	sequences sequences
	reported  budget
	// ntpOffset takes the member's wall clock to the room's; 0 until its first report.
	ntpOffset time.Duration

	reports
	quality   Quality
	departure departure
	suffering suffering
	// unknown is the index state of any SSRC that is not in inbound.
	unknown index.Source
}

// Quality is how a member's transport has fared under this owner, in packets.
type Quality struct {
	RoundTrip time.Duration
	// Nacked of those Sent were asked for again, and Repaired of those Received
	// came only when the worker asked, or as redundancy.
	Sent, Nacked, Received, Repaired int
	// Throttled is how many of its packets were dropped for being over a limit.
	Throttled int
}

// Add adds a member as the log has it, and keeps nothing of logged that the log
// may change. The member can send nothing until Begin, or the Room's Import.
func (r *Room) Add(logged *logpb.Member, keys *index.Keys, path Path, now time.Duration) *Member {
	progress, transport := logged.Progress, logged.Credentials.Transport
	m := &Member{
		room: r, id: logged.Participant.Id, keyedAt: progress.KeyedAt, path: path, transport: transport,
		listens:   logged.Credentials.Grants.GetSubscribe() && transport.OpusPayloadType != 0,
		roundTrip: maxGuessedRoundTrip,
		sender:    index.NewSender(keys, r.settings, progress.Slots, logged.Claims),
		receiver:  index.NewReceiver(keys),
		slots:     make([]slot, len(progress.Slots)),

		transportSequence: progress.TransportSequence, loggedTransportSequence: progress.TransportSequence,
		announcement: announcement{sequence: progress.TransportSequence},
	}
	for i := range m.slots {
		m.slots[i] = slot{member: m, indexes: m.sender.Slot(i), rate: audioRate, cap: fullQuality}
		if i >= index.FirstVideo {
			m.slots[i].rate = videoRate
		}
		lead := m.slots[i].rate.between(0, progress.Slots[i].Lead)
		m.slots[i].skew, m.slots[i].loggedLead, m.slots[i].safeLead = lead, lead, lead
	}
	for _, in := range progress.Inbound {
		m.inbound = append(m.inbound, resumeInbound(in, now))
	}
	m.own(r.tracksOf[m.id]...)
	for _, sub := range logged.Subscriptions {
		m.Subscribe(sub)
	}
	m.resumeDownlink(progress.Downlink, now)
	r.members = append(r.members, m)
	return m
}

// Begin starts the member at the floors of its blocks: under new keys, or
// after a crash.
func (m *Member) Begin(logged *logpb.Member, now time.Duration) {
	slots := logged.Progress.Slots
	m.sender.Begin(slots)
	// Other Rooms may still hold a run of an earlier transport, under any number
	// but those that start from these keys' position.
	for _, t := range m.tracks {
		for _, l := range t.layers {
			l.restart(m.keyedAt << 32)
		}
	}
	if logged.Claims > 0 {
		m.probes, m.announcement.awaited = maxProbes, true
	}
	for i, from := range slots {
		s := &m.slots[i]
		if s.rate == videoRate {
			s.skipPictures(from, now)
		}
		if s.indexes.SSRC() != from.Ssrc && i != index.ControlSlot {
			m.room.counts.Rotations++
			s.unshown = 0
		}
	}
}

// skipPictures moves the picture id past any that earlier owners may have used. Skips that no
// packet shows add up, so the slot rotates before the 15-bit id would seem to go back.
func (s *slot) skipPictures(from *logpb.Slot, now time.Duration) {
	// No more frames were sent than indexes, nor than the time since allowed.
	since := max(now-time.Duration(from.TimeUs)*time.Microsecond, 0) + replayedFrames
	frames := min(from.Media.GetFloor()-from.PictureIndex, uint64(since/shortestFrame))
	if from.Idle {
		frames = 0
	}
	unshown := uint64(from.Unshown) + frames
	if unshown >= codec.PictureMask/2 && s.indexes.SSRC() == from.Ssrc {
		s.indexes.Rotate()
	}
	s.picture, s.unshown, s.loggedUnshown = uint16(from.Picture)+uint16(frames), uint16(unshown), from.Unshown > 0
}

// Remove takes the member out of its Room. Its tracks stay.
func (m *Member) Remove() {
	m.lose()
	for i := range m.slots {
		m.slots[i].watch(nil, 0)
	}
	for len(m.tracks) > 0 {
		m.disown(m.tracks[0])
	}
	m.room.members = slice.Without(m.room.members, m)
}

// ID returns the participant's id.
func (m *Member) ID() uint32 { return m.id }

// Quality returns how the member's transport has fared.
func (m *Member) Quality() Quality {
	m.quality.RoundTrip = m.roundTrip
	return m.quality
}

// Subscribe points a video slot at a track.
func (m *Member) Subscribe(sub *signalpb.Subscription) {
	if number := index.FirstVideo + int(sub.Slot); number < len(m.slots) {
		m.slots[number].watch(m.room.tracks[sub.Track], int(min(sub.Layer, media.MaxLayers)))
		m.reallocate()
	}
}

// GuessRoundTrip takes a time that the round trip is known not to exceed.
func (m *Member) GuessRoundTrip(bound time.Duration) {
	m.roundTrip = min(max(bound, minRoundTrip), m.roundTrip)
}

// Hear notes proof that the member is at the other end of its path.
func (m *Member) Hear(now time.Duration) {
	m.heard = now
	if m.live {
		return
	}
	m.live = true
	m.wake(now)
	if m.connected == 0 {
		m.connected = now
		m.startReports(now)
		if m.probes > 0 {
			m.takeOver(now)
		}
	}
	for i := range m.slots {
		if t := m.slots[i].track; t != nil {
			t.touch()
		}
	}
	for _, t := range m.tracks {
		t.touch()
	}
}

// takeOver sends at once on every stream, silent ones too. That moves the
// receiver's replay windows past the old owner, which may still be sending.
func (m *Member) takeOver(now time.Duration) {
	for i := range m.slots {
		s := &m.slots[i]
		s.timestamp, s.stamped = s.rate.ticks(now+s.loggedLead+leadStep+clockMargin), now
	}
	m.sendControl(feedback.AppendReceiverReport(m.path.Buffer(), 0, nil))
	m.probe(now)
}

func (m *Member) probe(now time.Duration) {
	m.probes--
	for i := index.FirstAudio; i < len(m.slots); i++ {
		s := &m.slots[i]
		if s.indexes.Media().Jumped() && s.playing() == nil {
			s.pad(false, probePadding, now)
		}
		if s.indexes.RTX().Jumped() {
			s.pad(true, probePadding, now)
		}
	}
}

func (m *Member) lose() {
	m.live = false
	for i := range m.slots {
		m.slots[i].stop()
	}
}

// service does what is due for the member, and sets when to look again.
func (m *Member) service(now time.Duration) {
	if m.live && now-m.heard > consentTimeout {
		m.lose()
	}
	m.due = now + time.Hour
	if !m.live {
		return
	}
	m.repair(now)
	m.regulate(now)
	m.report(now)
	m.rotate(now)
}

// wake has the member serviced by a certain time.
func (m *Member) wake(at time.Duration) {
	m.due, m.room.due = min(m.due, at), min(m.room.due, at)
}
