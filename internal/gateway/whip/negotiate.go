package whip

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/media/codec"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

var anyCodec = slices.Concat(sdp.Codecs(), codec.Better)

// The values of the URL's parameters. That of "" is the default.
var (
	codecChoices = map[string][]signalpb.Codec{
		"":     nil,
		"any":  anyCodec,
		"vp9":  {signalpb.Codec_CODEC_OPUS, signalpb.Codec_CODEC_VP9},
		"av1":  {signalpb.Codec_CODEC_OPUS, signalpb.Codec_CODEC_AV1},
		"vp8":  {signalpb.Codec_CODEC_OPUS, signalpb.Codec_CODEC_VP8},
		"h264": {signalpb.Codec_CODEC_OPUS, signalpb.Codec_CODEC_H264},
	}
	transportChoices = map[string]bool{"": false, "udp": false, "tcp": true}
	camera           = map[sdp.Kind]signalpb.Source{sdp.Audio: signalpb.Source_SOURCE_MICROPHONE, sdp.Video: signalpb.Source_SOURCE_CAMERA}
	sourceChoices    = map[string]map[sdp.Kind]signalpb.Source{
		"":       camera,
		"camera": camera,
		"screen": {sdp.Audio: signalpb.Source_SOURCE_SCREEN_AUDIO, sdp.Video: signalpb.Source_SOURCE_SCREEN},
	}
)

// ingest negotiates WHIP. The room has the last word on grants, since it knows what has been changed.
func ingest(offer *sdp.Offer, grants token.Grants, r *http.Request) ([]*signalpb.Track, error) {
	query := r.URL.Query()
	sections, codecs, err := pick(offer, query, "source", "sends", func(s *sdp.Section) bool { return s.Sends })
	if err != nil {
		return nil, err
	}
	sources, err := choice(query, "source", sourceChoices)
	if err != nil {
		return nil, err
	}
	var tracks []*signalpb.Track
	for _, s := range sections {
		if !room.MayPublish(grants.Proto(), sources[s.Kind]) {
			return nil, refuse(http.StatusForbidden, "the token does not allow publishing from a %s", enum.Word(sources[s.Kind]))
		}
		track, err := s.Publish(sources[s.Kind], orDefault(codecs, s))
		if err != nil {
			return nil, refuse(http.StatusUnprocessableEntity, "%v", err)
		}
		tracks = append(tracks, track)
	}
	offer.Transport().TalkerSlots = new(uint32(0))
	return tracks, nil
}

// play negotiates WHEP. A named person's sound comes by subscription, and otherwise a talker slot carries whoever is loudest.
func play(offer *sdp.Offer, grants token.Grants, r *http.Request) ([]*signalpb.Track, error) {
	query := r.URL.Query()
	if !grants.Subscribe {
		return nil, refuse(http.StatusForbidden, "the token lacks the subscribe grant")
	}
	sections, codecs, err := pick(offer, query, "identity", "receives", func(s *sdp.Section) bool { return s.Receives })
	if err != nil {
		return nil, err
	}
	identity := query.Get("identity")
	if query.Has("identity") && identity == "" || !utf8.ValidString(identity) {
		return nil, refuse(http.StatusBadRequest, "the identity must be text, and not empty")
	}
	// A browser names its page's origin, and follows a track from one codec to another. Other players seldom do.
	if codecs == nil && r.Header.Get("Origin") != "" {
		codecs = anyCodec
	}
	t := offer.Transport()
	t.View, t.TalkerSlots = &signalpb.View{Identity: identity}, new(uint32(0))
	for _, s := range sections {
		switch err := s.Play(orDefault(codecs, s)); {
		case err != nil:
			return nil, refuse(http.StatusUnprocessableEntity, "%v", err)
		case s.Kind == sdp.Video:
			t.VideoSlots = 1
		case identity != "":
			t.AudioSlots = 1
		default:
			*t.TalkerSlots = 1
		}
	}
	return nil, nil
}

// orDefault returns the codecs that were chosen for a section. If none were, it gets VP9 or AV1 only if it offers nothing else:
// not every viewer could see such a publisher, and a player that has them must follow a track's changes of codec.
func orDefault(chosen []signalpb.Codec, s *sdp.Section) []signalpb.Codec {
	switch {
	case chosen != nil:
		return chosen
	case s.Offers(sdp.Codecs()):
		return sdp.Codecs()
	}
	return anyCodec
}

// assignSlots gives a player's sections the SSRCs of the slots that play chose.
func assignSlots(offer *sdp.Offer, route *signalpb.Route) {
	t := offer.Transport()
	for _, s := range offer.Sections {
		switch {
		case s.Kind == sdp.Video && t.VideoSlots > 0:
			s.SSRC = route.GetSsrcs()[speaker.TalkerSlots]
		case s.Kind == sdp.Audio && t.AudioSlots > 0:
			s.SSRC = route.GetSsrcs()[speaker.TalkerSlots+t.VideoSlots]
		case s.Kind == sdp.Audio && t.GetTalkerSlots() > 0:
			s.SSRC = route.GetSsrcs()[0]
		}
	}
}

// pick returns the sections that go the right way, and any codecs that the URL names. Besides codec and transport, it may have one other parameter.
func pick(offer *sdp.Offer, query url.Values, parameter, verb string, fits func(*sdp.Section) bool) ([]*sdp.Section, []signalpb.Codec, error) {
	for name, values := range query {
		if name != "codec" && name != "transport" && name != parameter || len(values) > 1 {
			return nil, nil, refuse(http.StatusBadRequest, "the URL's parameters are codec, transport and %s, each at most once, and it has %.40q. The token names the room", parameter, name)
		}
	}
	var sections []*sdp.Section
	for _, s := range offer.Sections {
		if !fits(s) {
			continue
		}
		if slices.ContainsFunc(sections, func(other *sdp.Section) bool { return other.Kind == s.Kind }) {
			return nil, nil, refuse(http.StatusUnprocessableEntity, "the offer %s more than one %s track", verb, s.Kind)
		}
		sections = append(sections, s)
	}
	if sections == nil {
		return nil, nil, refuse(http.StatusUnprocessableEntity, "the offer %s nothing: publish to /v1/whip, and play from /v1/whep", verb)
	}
	codecs, err := choice(query, "codec", codecChoices)
	return sections, codecs, err
}

func choice[T any](query url.Values, name string, choices map[string]T) (T, error) {
	chosen, found := choices[strings.ToLower(query.Get(name))]
	if !found {
		return chosen, refuse(http.StatusBadRequest, "the %s must be %s", name, strings.Join(slices.Sorted(maps.Keys(choices))[1:], " or "))
	}
	return chosen, nil
}
