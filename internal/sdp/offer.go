// Package sdp translates between a standard WebRTC client's offer and answer (RFC 8829) and the
// Transport, Track and Route that a room knows. It is pure.
//
// Parse an offer, accept some of its sections with [Section.Publish] or [Section.Play], and join with
// [Offer.Transport]. [Offer.Answer] then rejects the sections that were not accepted.
// Errors are written for whoever set the client up.
package sdp

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	pion "github.com/pion/sdp/v3"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxSections is above a participant's slots, tracks and idle sections together, and maxAttributes twice what a browser has in one.
const maxSections, maxAttributes = 256, 600

// Offer is a client's offer of one bundled transport.
type Offer struct {
	// Ufrag is the client's ICE username fragment. It changes when the client restarts ICE.
	Ufrag string
	// OtherUfrags are those of active sections that have their own, as they may until the bundle is agreed.
	OtherUfrags []string
	Sections    []*Section

	player Player
	// transport gathers the numbering of the sections that have been accepted.
	transport                *signalpb.Transport
	bundled, mixedExtensions bool
	// earlier counts the descriptions before this one, and own marks one that the server offers.
	earlier uint64
	own     bool
}

// Player says what a client's slots do when a track changes to VP9 or AV1.
type Player bool

const (
	// OneCodec is a client that decodes each track in the codec that it began with.
	OneCodec Player = false
	// FollowsCodecs is one that decodes whichever of its codecs comes.
	FollowsCodecs Player = true
)

// ParseOffer reads an offer, and checks that a worker could make a transport with its client.
func ParseOffer(text string, player Player) (*Offer, error) {
	// Parts of an offer are copied into the answer and the log.
	if strings.ContainsFunc(strings.ReplaceAll(text, "\r\n", "\n"), func(r rune) bool { return r == '\r' || r == 0 || r == '\uFFFD' }) {
		return nil, errors.New("the offer is not text")
	}
	var description pion.SessionDescription
	// The parser needs the last line's end, which shells and some clients leave out.
	if err := description.UnmarshalString(strings.TrimSpace(text) + "\r\n"); err != nil {
		return nil, fmt.Errorf("the offer is not SDP: %.200w", err)
	}
	if len(description.MediaDescriptions) > maxSections {
		return nil, fmt.Errorf("the offer has more than %d sections", maxSections)
	}
	session := attributes(description.Attributes)
	o := &Offer{player: player, transport: &signalpb.Transport{}, mixedExtensions: session.has("extmap-allow-mixed")}
	var bundle string
	bundle, o.bundled = session.after("group", "BUNDLE")
	var live []*Section
	for _, m := range description.MediaDescriptions {
		if len(session)+len(m.Attributes) > maxAttributes {
			return nil, fmt.Errorf("a section of the offer has more than %d attributes", maxAttributes)
		}
		s := newSection(o, session, m)
		if s.MID == "" || strings.ContainsAny(s.MID, " \t") || slices.ContainsFunc(o.Sections, func(other *Section) bool { return other.MID == s.MID }) {
			return nil, errors.New("each section of the offer needs an a=mid of its own")
		}
		s.channels = s.Kind == Data && s.usable() && slices.Contains(strings.Fields(bundle), s.MID)
		o.Sections = append(o.Sections, s)
		if s.Sends || s.Receives || s.channels {
			live = append(live, s)
		}
	}
	if len(live) == 0 {
		return nil, errors.New("the offer has no active audio or video section")
	}
	if err := checkBundle(session, live); err != nil {
		return nil, err
	}
	shared := slices.Clone(live[0].attributes)
	for _, s := range o.Sections {
		shared = append(shared, s.attributes...)
	}
	if err := o.readTransport(append(shared, session...)); err != nil {
		return nil, err
	}
	for _, s := range live {
		if own := s.attributes.first("ice-ufrag"); own != "" && own != o.Ufrag {
			o.OtherUfrags = append(o.OtherUfrags, own)
		}
	}
	return o, nil
}

func checkBundle(session attributes, live []*Section) error {
	bundle, _ := session.after("group", "BUNDLE")
	for _, s := range live {
		if len(live) > 1 && !slices.Contains(strings.Fields(bundle), s.MID) {
			return errors.New("all audio and video sections must be in one a=group:BUNDLE")
		}
		if s.Kind != Data && !slices.Contains(s.name.Protos, "SAVPF") && !slices.Contains(s.name.Protos, "SAVP") {
			return errors.New("media must be encrypted, as UDP/TLS/RTP/SAVPF")
		}
	}
	return nil
}

// readTransport takes the attributes that any section may state for the whole bundle.
func (o *Offer) readTransport(shared attributes) error {
	digest, _ := shared.after("fingerprint", "sha-256")
	fingerprint, err := hex.DecodeString(strings.ReplaceAll(digest, ":", ""))
	o.Ufrag = shared.first("ice-ufrag")
	// The worker is the DTLS server wherever it has the choice, since it can then hold the handshake's end back.
	setup := cmp.Or(shared.first("setup"), "active")
	switch {
	case err != nil || len(fingerprint) != sha256.Size:
		return errors.New("the offer needs an a=fingerprint with sha-256")
	case o.Ufrag == "" || shared.has("ice-lite"):
		return errors.New("the client must be a full ICE agent, with an a=ice-ufrag")
	case !shared.has("rtcp-mux") && !shared.has("rtcp-mux-only") && slices.ContainsFunc(o.Sections, func(s *Section) bool { return s.Sends || s.Receives }):
		return errors.New("the offer needs a=rtcp-mux")
	case setup != "actpass" && setup != "active" && setup != "passive":
		return errors.New("a=setup must be actpass, active or passive")
	}
	o.transport.Fingerprint, o.transport.DtlsPassive = fingerprint, setup == "passive"
	return nil
}

// Follow makes the offer the next of a session, whose numbering it must keep. Call it before any section is accepted.
func (o *Offer) Follow(last *Offer) error {
	if last == nil {
		return nil
	}
	if !bytes.Equal(o.transport.Fingerprint, last.transport.Fingerprint) {
		return errors.New("the client's certificate has changed")
	}
	o.transport, o.earlier = proto.CloneOf(last.transport), last.earlier+1
	return nil
}

// Resumed stands for the last offer of a session that another process has served, for [Offer.Follow].
func Resumed(transport *signalpb.Transport, ufrag string, earlier uint64) *Offer {
	return &Offer{Ufrag: ufrag, transport: transport, earlier: earlier}
}

// Earlier counts the session's descriptions before this one.
func (o *Offer) Earlier() uint64 { return o.earlier }

// Transport returns the client's certificate, its DTLS role, and its numbering of
// what the sections accepted so far use. The caller adds the slots.
func (o *Offer) Transport() *signalpb.Transport { return o.transport }

// FragmentUfrag returns the ICE username fragment in a trickled SDP fragment (RFC 8840), if it has one.
func FragmentUfrag(fragment string) (string, error) {
	ufrag := ""
	for line := range strings.Lines(strings.TrimSpace(fragment) + "\n") {
		if len(line) < 3 || line[1] != '=' {
			return "", errors.New("the body is not a fragment of SDP")
		}
		if value, found := strings.CutPrefix(line, "a=ice-ufrag:"); found {
			ufrag = strings.TrimSpace(value)
		}
	}
	return ufrag, nil
}
