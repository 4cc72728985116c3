package phone

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

// The phone's payload types and header extensions have the numbers of the Go client's, which the simulator's pacer knows.
const (
	opusType, vp8Type, rtxType                       = 111, 96, 97
	levelID, sequenceID, midID, ridID, repairedRIDID = 1, 3, 4, 10, 11
)

const (
	sessionLines = "v=0\no=- 1 %d IN IP4 0.0.0.0\ns=-\nt=0 0\na=group:BUNDLE %s\n" +
		"a=ice-ufrag:%s\na=ice-pwd:0123456789012345678901\na=fingerprint:sha-256 %s\na=setup:actpass\n" +
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel\nc=IN IP4 0.0.0.0\na=mid:0\na=sctp-port:5000\n"
	mediaLines = "c=IN IP4 0.0.0.0\na=rtcp-mux\na=rtcp-rsize\na=extmap:4 urn:ietf:params:rtp-hdrext:sdes:mid\n" +
		"a=extmap:3 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01\n"
	audioLines = "m=audio 9 UDP/TLS/RTP/SAVPF 111\n" + mediaLines +
		"a=extmap:1 urn:ietf:params:rtp-hdrext:ssrc-audio-level\na=rtpmap:111 opus/48000/2\na=rtcp-fb:111 transport-cc\n"
	videoLines = "m=video 9 UDP/TLS/RTP/SAVPF 96 97\n" + mediaLines +
		"a=extmap:10 urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id\na=extmap:11 urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id\n" +
		"a=rtpmap:96 VP8/90000\na=rtcp-fb:96 transport-cc\na=rtcp-fb:96 nack\na=rtcp-fb:96 nack pli\na=rtpmap:97 rtx/90000\na=fmtp:97 apt=96\n"
)

// section is one of an offer's, after that for data. Without a track it receives.
type section struct {
	video bool
	track *Track
}

// watch is a track that the phone wants.
type watch struct {
	layer int
	// answers counts those in a row that have had it.
	answers int
}

// offers negotiates what the phone sends and receives.
type offers struct {
	p        *Phone
	sections []section
	// id is that of the last offer. open says that it has no answer yet, and again that another is due.
	id                    uint32
	open, again, restarts bool
	// watched and listed are by sid. The second has the tracks that the gateway has told of.
	watched map[string]watch
	listed  map[string]bool
}

// Watch asks for a layer of a video track, as soon as the gateway has told of that.
func (p *Phone) Watch(sid string, layer int) {
	p.do(func() {
		w, had := p.offers.watched[sid]
		w.layer = layer
		p.offers.watched[sid] = w
		if !had {
			p.offers.subscribe(sid, true)
		}
		p.offers.tellLayer(sid)
	})
}

// Unwatch undoes Watch.
func (p *Phone) Unwatch(sid string) {
	p.do(func() {
		delete(p.offers.watched, sid)
		p.offers.subscribe(sid, false)
	})
}

func (o *offers) subscribe(sid string, on bool) {
	if o.listed[sid] {
		o.p.signal.send(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Subscribe{Subscribe: &livekitpb.Subscribe{Sids: []string{sid}, Subscribe: on}}})
	}
}

func (o *offers) tellLayer(sid string) {
	if o.listed[sid] {
		settings := &livekitpb.TrackSettings{Sids: []string{sid}, Quality: livekitpb.VideoQuality(o.watched[sid].layer)}
		o.p.signal.send(&livekitpb.FromClient{Kind: &livekitpb.FromClient_TrackSettings{TrackSettings: settings}})
	}
}

func (o *offers) subscribed() *livekitpb.Subscribe {
	m := &livekitpb.Subscribe{Subscribe: true}
	for sid := range o.watched {
		if o.listed[sid] {
			m.Sids = append(m.Sids, sid)
		}
	}
	return m
}

// meet takes the states of some participants.
func (o *offers) meet(all []*livekitpb.ParticipantInfo) {
	for _, who := range all {
		if who.Sid == o.p.signal.sid {
			continue
		}
		o.p.cfg.OnParticipant(who)
		for _, t := range who.Tracks {
			if o.listed[t.Sid] {
				continue
			}
			o.listed[t.Sid] = true
			if _, wanted := o.watched[t.Sid]; wanted {
				o.tellLayer(t.Sid)
			} else if t.Type == livekitpb.TrackType_AUDIO {
				o.watched[t.Sid] = watch{}
			} else {
				continue
			}
			o.subscribe(t.Sid, true)
		}
	}
}

func (o *offers) addSections(m *livekitpb.SectionsWanted) {
	for i := range m.Audio + m.Video {
		o.sections = append(o.sections, section{video: i >= m.Audio})
	}
	o.negotiate()
}

// restart follows a resume, which may have lost the last answer, and the last choices of layers.
func (o *offers) restart() {
	for sid := range o.watched {
		o.tellLayer(sid)
	}
	o.p.path.restarts++
	o.open, o.restarts = false, true
	o.negotiate()
}

func (o *offers) negotiate() {
	o.again = o.open
	if o.open {
		return
	}
	o.id, o.open = o.id+1, true
	mids := []string{"0"}
	var media strings.Builder
	for i, s := range o.sections {
		mids = append(mids, strconv.Itoa(i+1))
		media.WriteString(map[bool]string{false: audioLines, true: videoLines}[s.video])
		fmt.Fprintf(&media, "a=mid:%d\n%s", i+1, s.track.lines())
	}
	fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", o.p.path.certificate.Fingerprint), " ", ":")
	text := fmt.Sprintf(sessionLines, o.id, strings.Join(mids, " "), o.p.path.ufrag(), fingerprint) + media.String()
	offer := &livekitpb.Description{Type: "offer", Id: o.id, Sdp: strings.ReplaceAll(text, "\n", "\r\n")}
	o.p.signal.send(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Offer{Offer: offer}})
}

// countAnswer takes the tracks in an answer. A gateway takes the offer after that for the sign that the phone has applied it.
func (o *offers) countAnswer(sids []string) {
	for sid, w := range o.watched {
		switch {
		case !slices.Contains(sids, sid):
			w.answers = 0
		case w.answers == 0 || !o.restarts:
			w.answers++
			if w.answers == 2 {
				o.p.cfg.OnSubscribed(sid)
			}
		}
		o.watched[sid] = w
	}
}

func (o *offers) takeAnswer(m *livekitpb.Description) {
	if m.Id != o.id {
		return
	}
	answer, err := parseAnswer(m.Sdp)
	if err != nil {
		o.p.end(err)
		return
	}
	o.p.path.follow(answer, o.restarts)
	o.p.receiver.expect(answer.ssrcs, m.TrackSidsByMid)
	o.p.sender.accepted(answer.sections)
	o.countAnswer(slices.Collect(maps.Values(m.TrackSidsByMid)))
	o.open, o.restarts = false, false
	if o.again {
		o.negotiate()
	}
}
