// Package access signs and checks LiveKit's tokens.
//
// An API key is the name of one of the cluster's token keys or app keys, and its API secret is that key's secret. So there
// is nothing to set up, and both kinds of token are rotated together. Neither kind is valid as the other.
package access

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/names"
	"github.com/lanternwork/lantern/internal/validity"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/token"
)

var errUnknownKey = errors.New("the token's API key (iss) is not the name of one of this cluster's token keys")

// Claims are a token's contents. The issuer is the API key, and the subject is the identity.
type Claims struct {
	jwt.RegisteredClaims
	Name       string            `json:"name,omitempty"`
	Kind       string            `json:"kind,omitempty"`
	Metadata   string            `json:"metadata,omitempty"`
	Attributes map[string]string `json:"attributes,omitempty"`
	Video      Grants            `json:"video,omitzero"`
	// RoomConfig has the settings for a room that the join starts.
	RoomConfig struct {
		MaxParticipants  uint32 `json:"maxParticipants,omitempty"`
		EmptyTimeout     uint32 `json:"emptyTimeout,omitempty"`
		DepartureTimeout uint32 `json:"departureTimeout,omitempty"`
		Metadata         string `json:"metadata,omitempty"`
		// Agents has the JSON of a livekitpb.RoomAgent for each.
		Agents []json.RawMessage `json:"agents,omitempty"`
	} `json:"roomConfig,omitzero"`
	// RoomPrefix is set by Verify, to that of the token's key.
	RoomPrefix string `json:"-"`
	// SHA256 is the digest of a webhook's body, in base64.
	SHA256 string `json:"sha256,omitempty"`
	// Session is in the tokens that a gateway gives its clients for coming back.
	Session Session `json:"lantern_stay,omitzero"`
	// Call goes with it. It is sealed, and lets any gateway take the call over.
	Call []byte `json:"lantern_call,omitempty"`
	// Restricted says that she keeps her tracks from some people, so that her next session does so from its start. Viewers names the others, unless that is long.
	Restricted bool   `json:"lantern_restricted,omitempty"`
	Viewers    []byte `json:"lantern_viewers,omitempty"`
	// TransferToken takes the place of session for a client that has been moved.
	TransferToken []byte `json:"lantern_pass,omitempty"`
	// Job is in the token of a bot that has been dispatched, and is the holder of its job.
	Job uint64 `json:"lantern_job,string,omitempty"`
}

// Session is a participant of one meeting.
type Session struct {
	MeetingID   uint64 `json:"life,string"`
	Participant uint32 `json:"participant"`
	// A gateway that stops adds these, so that the next can read the session's feed on from there.
	Secret   []byte `json:"secret,omitempty"`
	Position uint64 `json:"position,string,omitempty"`
}

// Grants say what a token's holder may do.
type Grants struct {
	RoomCreate bool `json:"roomCreate,omitempty"`
	RoomList   bool `json:"roomList,omitempty"`
	// RoomRecord is for the Egress service, in any room.
	RoomRecord bool `json:"roomRecord,omitempty"`
	// Agent lets an agent's server take jobs, in any room.
	Agent bool `json:"agent,omitempty"`
	// RoomAdmin, RoomJoin and the rest hold for Room alone.
	Room      string `json:"room,omitempty"`
	RoomAdmin bool   `json:"roomAdmin,omitempty"`
	RoomJoin  bool   `json:"roomJoin,omitempty"`
	// DestinationRoom is where RoomAdmin may move people.
	DestinationRoom string `json:"destinationRoom,omitempty"`
	// If these are nil, the first two are allowed, and data is allowed with publishing.
	CanPublish     *bool `json:"canPublish,omitempty"`
	CanSubscribe   *bool `json:"canSubscribe,omitempty"`
	CanPublishData *bool `json:"canPublishData,omitempty"`

	CanPublishSources    []string `json:"canPublishSources,omitempty"`
	CanUpdateOwnMetadata bool     `json:"canUpdateOwnMetadata,omitempty"`
	Hidden               bool     `json:"hidden,omitempty"`
}

// Permission returns the grants of a participant, with the defaults filled in.
func (g Grants) Permission() *livekitpb.ParticipantPermission {
	stated := func(value *bool, otherwise bool) bool { return value == nil && otherwise || value != nil && *value }
	p := &livekitpb.ParticipantPermission{
		CanPublish: stated(g.CanPublish, true), CanSubscribe: stated(g.CanSubscribe, true), Hidden: g.Hidden, CanUpdateMetadata: g.CanUpdateOwnMetadata,
	}
	p.CanPublishData = stated(g.CanPublishData, p.CanPublish)
	for _, source := range g.CanPublishSources {
		p.CanPublishSources = append(p.CanPublishSources, livekitpb.TrackSource(livekitpb.TrackSource_value[strings.ToUpper(source)]))
	}
	return p
}

// Joining is the inverse of Permission, for somebody who may join a room.
func Joining(room string, p *livekitpb.ParticipantPermission) Grants {
	g := Grants{
		Room: room, RoomJoin: true, Hidden: p.GetHidden(), CanUpdateOwnMetadata: p.GetCanUpdateMetadata(),
		CanPublish: new(p.GetCanPublish()), CanSubscribe: new(p.GetCanSubscribe()), CanPublishData: new(p.GetCanPublishData()),
	}
	for _, source := range p.GetCanPublishSources() {
		g.CanPublishSources = append(g.CanPublishSources, strings.ToLower(source.String()))
	}
	return g
}

// Sign returns a token that holds claims, with the key as its issuer.
func Sign(key token.Key, claims Claims) (string, error) {
	claims.Issuer = key.ID
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key.Secret)
}

// KeyNamed returns the one of keys that an API key names.
func KeyNamed(keys []token.Key, name string) (token.Key, error) {
	if i := slices.IndexFunc(keys, func(key token.Key) bool { return key.ID == name }); i >= 0 {
		return keys[i], nil
	}
	return token.Key{}, errUnknownKey
}

// Verify returns the claims of a token that one of keys signed and that is valid at now.
func Verify(keys []token.Key, signed string, now time.Time) (Claims, error) {
	var c Claims
	_, err := jwt.ParseWithClaims(signed, &c, func(*jwt.Token) (any, error) {
		key, err := KeyNamed(keys, c.Issuer)
		c.RoomPrefix = key.RoomPrefix
		return key.Secret, err
	}, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation())
	switch {
	case signed == "":
		err = errors.New("the request has no access token")
	case errors.Is(err, errUnknownKey):
		err = errUnknownKey // Without the library's account of its callback.
	case err == nil:
		err = cmp.Or(names.CheckPrefix(c.RoomPrefix, c.Video.Room, c.Video.DestinationRoom), validity.Check(c.RegisteredClaims, now))
	}
	if err != nil {
		return Claims{}, err
	}
	if c.isRenewed() { // A gateway of version 6 copies the app's grants for servers into it.
		c.Video = Joining(c.Video.Room, c.Video.Permission())
	}
	return c, nil
}

// isRenewed reports whether a gateway made the token, for a client that is in a call.
func (c Claims) isRenewed() bool { return c.Session.Participant != 0 || c.TransferToken != nil }
