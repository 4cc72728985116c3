package sdp

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pion "github.com/pion/sdp/v3"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Kind is a section's type of media.
type Kind string

// The kinds that a room carries. An offer may have others.
const (
	Audio Kind = "audio"
	Video Kind = "video"
	Data  Kind = "application"
)

const orientationURI = "urn:3gpp:video-orientation"

// Section is one m= section of an offer.
type Section struct {
	MID  string
	Kind Kind
	// Sends and Receives are what the client offers to do. Both are false unless the section is audio or video.
	Sends, Receives bool
	// SSRC is what the worker sends on a section that is played, with retransmissions one above it. Set it before the answer.
	SSRC uint32
	// Stream and Track name what is played there, and have defaults. A client keeps one stream's tracks in step.
	Stream, Track string
	// Stereo asks for two channels of the sound that is published, and Continuous for its silences too. Stereo is always continuous, as music should be.
	Stereo, Continuous bool
	// OneStream refuses simulcast, so that the client sends only the first stream that it has offered.
	OneStream bool

	offer      *Offer
	name       pion.MediaName
	attributes attributes
	// channels says that it offers data channels, within the bundle.
	channels bool

	// The rest is set once the section has been accepted. track is nil unless it is published.
	played     bool
	maxMessage int
	chosen     []format
	extensions []extension
	track      *signalpb.Track
}

type extension struct {
	id             uint32
	direction, uri string
}

func newSection(o *Offer, session attributes, m *pion.MediaDescription) *Section {
	s := &Section{Kind: Kind(m.MediaName.Media), offer: o, name: m.MediaName, attributes: m.Attributes}
	s.MID = strings.Clone(s.attributes.first("mid")) // A part of the text would keep all of it in memory.
	if s.Kind != Audio && s.Kind != Video || !s.usable() {
		return s
	}
	direction := pion.DirectionSendRecv
	for _, a := range slices.Concat(session, s.attributes) {
		if stated, err := pion.NewDirection(a.Key); err == nil {
			direction = stated
		}
	}
	s.Sends = direction == pion.DirectionSendRecv || direction == pion.DirectionSendOnly
	s.Receives = direction == pion.DirectionSendRecv || direction == pion.DirectionRecvOnly
	return s
}

// usable reports that the client has not rejected or stopped the section.
func (s *Section) usable() bool { return s.name.Port.Value != 0 || s.attributes.has("bundle-only") }

// SentTrack returns the client's id of the track that it sends in the section, if it states one.
func (s *Section) SentTrack() string {
	for _, track := range s.attributes.each("msid") {
		return track
	}
	return ""
}

// CarryData accepts a section of data channels (RFC 8841), whose messages to the server may have some size.
func (s *Section) CarryData(maxMessage int) {
	if s.channels {
		s.maxMessage = maxMessage
	}
}

// Reserve prepares for later offers. It keeps an audio or video section that is neither published nor played, if it could ever be used.
func (s *Section) Reserve() {
	if s.chosen == nil && s.usable() && (s.Kind == Audio || s.Kind == Video) {
		_ = s.Play(Codecs()) // One that cannot be used is rejected.
		s.played = false
	}
	// libwebrtc offers a new section only the extensions that earlier ones have negotiated.
	if t := s.offer.transport; s.chosen != nil {
		s.acceptSent(pion.AudioLevelURI, &t.AudioLevelExtension)
		s.acceptSent(pion.SDESMidURI, &t.MidExtension)
		s.acceptSent(pion.SDESRTPStreamIDURI, &t.RidExtension)
		s.acceptSent(pion.SDESRepairRTPStreamIDURI, &t.RepairedRidExtension)
	}
}

// Codecs returns those that nearly every client has.
func Codecs() []signalpb.Codec { return []signalpb.Codec{opus, vp8, h264} }

// Offers reports whether the client could send or play one of some codecs in the section.
func (s *Section) Offers(codecs []signalpb.Codec) bool {
	_, err := s.choose(codecs, s.Sends)
	return err == nil
}

// Publish accepts what the client sends in the section, in whichever of some codecs it prefers, and returns that as a track.
func (s *Section) Publish(source signalpb.Source, codecs []signalpb.Codec) (*signalpb.Track, error) {
	chosen, err := s.choose(codecs, true)
	if err != nil {
		return nil, err
	}
	return s.publish(source, chosen[:1])
}

// PublishEither is Publish for a track that may change between two codecs. The answer asks for the first.
func (s *Section) PublishEither(source signalpb.Source, first, second signalpb.Codec) (*signalpb.Track, error) {
	var both []format
	for _, c := range []signalpb.Codec{first, second} {
		chosen, err := s.choose([]signalpb.Codec{c}, true)
		if err != nil {
			return nil, err
		}
		both = append(both, chosen...)
	}
	return s.publish(source, both)
}

func (s *Section) publish(source signalpb.Source, chosen []format) (*signalpb.Track, error) {
	if err := s.accept(chosen); err != nil {
		return nil, err
	}
	// The orientation is left out, since not every viewer can turn a picture. The sender then does.
	t := s.offer.transport
	s.acceptSent(pion.AudioLevelURI, &t.AudioLevelExtension)
	labelled := s.acceptSent(pion.SDESMidURI, &t.MidExtension)
	layers := s.simulcast()
	if labelled && layers != nil && !s.OneStream && s.acceptSent(pion.SDESRTPStreamIDURI, &t.RidExtension) {
		s.acceptSent(pion.SDESRepairRTPStreamIDURI, &t.RepairedRidExtension)
	} else {
		layers = []*signalpb.Layer{s.onlyLayer()}
		if layers[0].Ssrc == 0 && !labelled {
			return nil, fmt.Errorf("the %s section needs an a=ssrc, or the MID header extension", s.Kind)
		}
	}
	if len(s.MID) > media.MaxLabel {
		return nil, fmt.Errorf("an a=mid may have at most %d bytes", media.MaxLabel)
	}
	s.track = &signalpb.Track{Source: source, Codec: chosen[0].codec, Mid: s.MID, Layers: layers}
	return s.track, nil
}

// Play accepts the section as one of the client's slots, which may carry any of some codecs that the client has.
// It may follow Publish.
func (s *Section) Play(codecs []signalpb.Codec) error {
	chosen, err := s.choose(codecs, false)
	if err != nil {
		return err
	}
	// A worker sends no MID, so the client must go by SSRC.
	s.acceptExtension(orientationURI, &s.offer.transport.OrientationExtension)
	if err := s.accept(chosen); err != nil {
		return err
	}
	s.played = true
	// Sound is repeated toward a listener who loses packets, if she can take that (RFC 2198).
	t := s.offer.transport
	for _, f := range s.formats() {
		if s.Kind == Audio && strings.EqualFold(f.encoding, "red/48000/2") && f.payloadType != 0 && cmp.Or(t.RedPayloadType, f.payloadType) == f.payloadType {
			t.RedPayloadType, s.chosen = f.payloadType, append(s.chosen, f)
		}
	}
	return nil
}

func (s *Section) accept(chosen []format) error {
	t := s.offer.transport
	for _, f := range chosen {
		payloadType, rtx := numbers(t, f.codec)
		if *payloadType != 0 && (*payloadType != f.payloadType || *rtx != f.rtx) {
			return errors.New("a codec must have the same payload type in every section")
		}
	}
	for _, f := range chosen {
		payloadType, rtx := numbers(t, f.codec)
		*payloadType, *rtx = f.payloadType, f.rtx
		if !slices.Contains(s.chosen, f) {
			s.chosen = append(s.chosen, f)
		}
	}
	s.acceptExtension(pion.TransportCCURI, &t.TransportSequenceExtension)
	return nil
}

// acceptExtension reports whether the section offers a header extension under the id that the transport has, or can take, for it.
func (s *Section) acceptExtension(uri string, shared *uint32) bool {
	return s.acceptDirected(uri, shared, "", "")
}

// acceptSent is acceptExtension for one that only the client need send.
func (s *Section) acceptSent(uri string, shared *uint32) bool {
	return s.acceptExtension(uri, shared) || s.acceptDirected(uri, shared, "/sendonly", "/recvonly")
}

func (s *Section) acceptDirected(uri string, shared *uint32, direction, opposite string) bool {
	const highestID = 255
	for label, rest := range s.attributes.each("extmap") {
		// One that is limited to another direction, as in "2/recvonly", is no number.
		offered, _, _ := strings.Cut(rest, " ")
		if id := number(strings.TrimSuffix(label, direction)); offered == uri && id != 0 && id <= highestID && cmp.Or(*shared, id) == id {
			if e := (extension{id, opposite, uri}); !slices.Contains(s.extensions, e) {
				*shared, s.extensions = id, append(s.extensions, e)
			}
			return true
		}
	}
	return false
}

func (s *Section) onlyLayer() *signalpb.Layer {
	if pair, found := s.attributes.after("ssrc-group", "FID"); found {
		ssrc, rtx, _ := strings.Cut(pair, " ")
		return &signalpb.Layer{Ssrc: number(ssrc), RtxSsrc: number(rtx)}
	}
	return &signalpb.Layer{Ssrc: number(s.attributes.first("ssrc"))}
}

// simulcast returns the layers that the section offers (RFC 8853), smallest first, or nil if it has not two or three.
// They are ranked by the limits that their RIDs state. A browser states none, and then the offer's order counts.
func (s *Section) simulcast() []*signalpb.Layer {
	streams, _ := s.attributes.after("simulcast", "send")
	var layers []*signalpb.Layer
	for stream := range strings.SplitSeq(streams, ";") {
		rid, _, _ := strings.Cut(strings.TrimPrefix(stream, "~"), ",")
		description, _ := s.attributes.after("rid", rid)
		direction, limits, _ := strings.Cut(description, " ")
		if direction != "send" || len(layers) == media.MaxLayers {
			return nil
		}
		layers = append(layers, &signalpb.Layer{
			Rid: strings.Clone(rid), Width: number(parameter(limits, "max-width")), Height: number(parameter(limits, "max-height")), Bitrate: number(parameter(limits, "max-br")),
		})
	}
	if len(layers) < 2 || s.Kind != Video {
		return nil
	}
	slices.SortStableFunc(layers, func(a, b *signalpb.Layer) int {
		// A limit that is not stated is the highest.
		return cmp.Or(cmp.Compare(a.Width-1, b.Width-1), cmp.Compare(a.Height-1, b.Height-1), cmp.Compare(a.Bitrate-1, b.Bitrate-1))
	})
	return layers
}
