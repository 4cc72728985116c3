package client

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// maxOpus is the largest Opus frame (RFC 6716, section 3.2.1).
	maxOpus = 1275
	// maxTemporal fills the two bits that a VP8 packet has for it.
	maxTemporal = 3
	// recentKeyframe outlasts the 300 ms in which an encoder may ignore a request for another.
	recentKeyframe = 350 * time.Millisecond
)

// Track is a microphone, camera or screen that this client publishes.
type Track struct {
	c     *Client
	cfg   TrackConfig
	mid   string
	video bool

	id         uint32 // 0 until acknowledged
	session    uint64 // Stats.Rejoins when it was published, since id holds for that session only
	refusals   int
	announceAt time.Duration
	live       bool // the encodings have SSRCs on the current transport
	stopped    bool
	demand     uint32
	encodings  []encoding
	muting
	recoding
	held      []heldSample
	encrypter encrypter

	// The newest Sample.Time, and when it was first written.
	captured, capturedAt time.Duration
	keyframeAt           time.Duration // when it last sent one of VP8 or VP9
	// split says that the newest Sample.Time went to a crashed worker.
	split bool
}

// Publish asks for a track. If the request is refused the track is dead, and
// another may be published in its place.
func (c *Client) Publish(cfg TrackConfig) (*Track, *Request) {
	c.mu.Lock()
	defer c.unlock()
	cfg.Layers = slices.Clone(cfg.Layers)
	if len(cfg.Layers) == 0 {
		cfg.Layers = []Layer{{}}
	}
	t := &Track{
		c: c, cfg: cfg, mid: strconv.Itoa(c.mids), video: cfg.Source != signalpb.Source_SOURCE_MICROPHONE && cfg.Source != signalpb.Source_SOURCE_SCREEN_AUDIO,
		muting: muting{inRoom: cfg.Muted}, demand: 1<<len(cfg.Layers) - 1,
	}
	for i := range cfg.Layers {
		t.encodings = append(t.encodings, newEncoding(t, i))
	}
	c.mids++
	c.tracks = append(c.tracks, t)
	t.session = c.stats.Rejoins
	return t, t.announce(clock())
}

func (t *Track) announce(now time.Duration) *Request {
	t.id, t.announceAt, t.held = 0, 0, nil
	t.inRoom = t.muted()
	t.setDemand(1<<len(t.encodings) - 1)
	track := &signalpb.Track{Source: t.cfg.Source, Codec: signalpb.Codec_CODEC_OPUS, Mid: t.mid, Muted: t.inRoom, Encryption: t.c.encryption.kind()}
	if t.cfg.H264 {
		track.Codec = signalpb.Codec_CODEC_H264
	} else if t.video {
		track.Codec = signalpb.Codec_CODEC_VP8
	}
	if t.cfg.OnCodec != nil {
		track.BetterCodecs = []signalpb.Codec{signalpb.Codec_CODEC_VP9}
	}
	t.chooseCodec()
	for i, l := range t.cfg.Layers {
		track.Layers = append(track.Layers, &signalpb.Layer{
			Rid: t.encodings[i].rid, Width: uint32(l.Width), Height: uint32(l.Height), Bitrate: uint32(l.Bitrate),
		})
	}
	return t.c.submit(&signalpb.Change{Kind: &signalpb.Change_Publish{Publish: track}}, func(o Outcome) {
		refusal, refused := errors.AsType[*Error](o.Err)
		switch {
		case o.Err == nil:
			t.id, t.session, t.refusals = o.Event.GetPublished().GetId(), t.c.stats.Rejoins, 0
			t.goLive()
		case !refused: // a rejoin announces it again
		case refusal.Temporary() && t.session != t.c.stats.Rejoins:
			// This was a rejoin's own request, so the application cannot repeat it.
			t.refusals++
			t.c.alarm.set(&t.announceAt, clock()+Backoff(t.refusals, refusal))
		case refusal.Code == signalpb.Error_CODE_FORBIDDEN && t.session != t.c.stats.Rejoins && !track.Muted && !t.stopped:
			// Its grant went while the client was away. The room keeps a microphone or camera without one, muted.
			t.inRoom = true
			t.c.alarm.set(&t.announceAt, clock())
		default:
			t.stop()
		}
	}, now)
}

func (t *Track) tick(now time.Duration) {
	if t.c.alarm.due(&t.announceAt, now) {
		t.announce(now)
	}
	if t.c.alarm.due(&t.holdUntil, now) {
		t.chooseCodec()
	}
}

// ID is 0 until the track is acknowledged.
func (t *Track) ID() uint32 {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	return t.id
}

// Write sends a sample as one burst of packets, and keeps none of its bytes.
// While the track is muted, stopped or unacknowledged, it drops the sample. Until the
// media connection is first up, it holds a copy of the last second's samples.
func (t *Track) Write(s Sample) error {
	switch {
	case s.Layer < 0 || s.Layer >= len(t.encodings):
		return fmt.Errorf("client: the track has no layer %d", s.Layer)
	case len(s.Data) == 0:
		return errors.New("client: the sample is empty")
	case s.Temporal > maxTemporal:
		return fmt.Errorf("client: video has no temporal layer %d", s.Temporal)
	case !t.video && len(s.Data) > maxOpus:
		return fmt.Errorf("client: an Opus packet of %d bytes is over the limit of %d", len(s.Data), maxOpus)
	}
	if err := t.checkEncryptable(s); err != nil {
		return err
	}
	c := t.c
	c.mu.Lock()
	defer c.unlock()
	e := &t.encodings[s.Layer]
	if t.cfg.H264 {
		s.Data = e.sets.complete(s.Data)
	}
	switch {
	case c.err != nil || t.stopped || t.id == 0 || t.silent() || s.Data == nil || s.VP9 != t.vp9:
	case t.live && t.split && s.Time == t.captured && e.timeline.advances(s.Time) && t.startsAt(s):
		// That worker may have shown another layer of this instant, and its successor would show it again.
		e.pictureID++
		t.startAfresh()
	case t.live:
		now := clock()
		t.split = t.split && s.Time == t.captured
		e.send(s, now, now)
		c.transport.fallback.sent(&c.transport.ice, now)
		c.alarm.set(&c.transport.receiver.pauseAt, now+pauseAfter)
	case !e.started:
		t.hold(s, clock())
	}
	return c.err
}

// startsAt reports that a viewer might start at a sample. After a crash no other sample of H.264 is of any use.
func (t *Track) startsAt(s Sample) bool { return t.cfg.H264 || t.video && s.isKeyframe() }

func (s *Sample) isKeyframe() bool {
	if s.VP9 {
		return isVP9Keyframe(s.Data)
	}
	return isKeyframe(s.Data)
}

// Unpublish stops sending at once, and for good.
func (t *Track) Unpublish() *Request {
	t.c.mu.Lock()
	defer t.c.unlock()
	t.stop()
	return t.request(func() *signalpb.Change {
		return &signalpb.Change{Kind: &signalpb.Change_Unpublish{Unpublish: &signalpb.Unpublish{Track: t.id}}}
	})
}

// request submits a change that names the track, as soon as that has an id.
func (t *Track) request(change func() *signalpb.Change) *Request {
	c := t.c
	i := slices.IndexFunc(c.requests.undecided, func(r *Request) bool { return r.Change.GetPublish().GetMid() == t.mid })
	if i < 0 && t.session != c.stats.Rejoins {
		return c.turnDown(change(), signalpb.Error_CODE_REJOIN, "the track has not been published since the client joined again")
	}
	if i < 0 {
		return c.submit(change(), nil, clock())
	}
	waiting := &Request{Change: change(), c: c, done: make(chan struct{})}
	publish := c.requests.undecided[i]
	earlier := publish.effect
	publish.effect = func(o Outcome) {
		earlier(o)
		if o.Err != nil {
			waiting.settle(nil, o.Err)
			return
		}
		c.submit(change(), func(o Outcome) { waiting.settle(o.Event, o.Err) }, clock())
	}
	return waiting
}

func (t *Track) stop() {
	t.stopped, t.live, t.held = true, false, nil
	t.c.tracks = slices.DeleteFunc(t.c.tracks, func(other *Track) bool { return other == t })
}

// goLive starts sending, if both the track and the transport are ready.
func (t *Track) goLive() {
	transport := t.c.transport
	if t.live || t.stopped || t.id == 0 || transport.cipher == nil {
		return
	}
	t.live = true
	for i := range t.encodings {
		t.encodings[i].bind(transport)
	}
	t.sendHeld(clock())
	t.startAfresh()
}

// startAfresh is for a worker that has nothing of the track.
func (t *Track) startAfresh() {
	t.c.queue(t.cfg.OnLive)
	t.requestKeyframes()
}

// rescued is for a crashed worker's successor. That resumes VP8 with no keyframe, or else asks for one. But just after
// a camera's keyframe it is likely to ask, and the encoder to ignore that. A screen needs one only if the crash has cut a frame.
func (t *Track) rescued() {
	t.split = true
	needed := clock()-t.keyframeAt < recentKeyframe
	if t.cfg.Source == signalpb.Source_SOURCE_SCREEN {
		e := &t.encodings[len(t.encodings)-1]
		needed = e.cut()
		if needed {
			e.history = nil // The rest of that frame would only hold the keyframe up.
		}
	}
	if needed || t.cfg.H264 {
		t.startAfresh()
	}
}

func (t *Track) requestKeyframes() {
	if t.video && t.live {
		for layer := range t.encodings {
			notify(t.c, t.cfg.OnKeyframeRequest, layer)
		}
	}
}

// newEpoch brings the sender reports forward, since a new owner has none.
func (t *Track) newEpoch() {
	for i := range t.encodings {
		t.encodings[i].reportAt = 0
	}
}

func (c *Client) followDemand(demand *signalpb.Demand) {
	for _, t := range c.tracks {
		if t.id == demand.GetTrack() {
			t.setDemand(demand.GetLayers())
		}
	}
}

func (t *Track) setDemand(layers uint32) {
	if layers != t.demand {
		t.demand = layers
		notify(t.c, t.cfg.OnDemand, layers)
	}
}

// encodingOf returns the live encoding that has this SSRC, or nil.
func (c *Client) encodingOf(ssrc uint32) *encoding {
	for _, t := range c.tracks {
		for i := range t.encodings {
			if e := &t.encodings[i]; t.live && (e.media.ssrc == ssrc || e.repair.ssrc == ssrc) {
				return e
			}
		}
	}
	return nil
}
