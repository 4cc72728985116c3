// Package token signs and checks lantern's access tokens. A token is a plain
// HS256 JWT, so any JWT library can mint one:
//
//	{"sub": "ada", "room": "standup", "exp": 1800000000,
//	 "grants": {"publish": true, "subscribe": true}}
package token

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/names"
	"github.com/lanternwork/lantern/internal/validity"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// MinSecret is the length of the shortest signing secret (RFC 7518, section 3.2).
const MinSecret = 32

// lastExpiry is in the year 5138. As milliseconds it is in 1973, so an "exp" that was
// given in those lies beyond it, and would otherwise admit its holder for ever.
const lastExpiry = 1e11

// maxMoveTargets bounds move_to, which is in the roster.
const maxMoveTargets = 64

var errUnknownKey = errors.New("the token's key (kid) is not known here: it was retired, or is another cluster's")

// Key is a signing secret. Its ID travels in the token's "kid" header.
type Key struct {
	ID     string
	Secret []byte
	// RoomPrefix limits the tokens that a key verifies to the rooms whose names begin so.
	RoomPrefix string
}

// Grants say what a token's holder may do.
type Grants struct {
	// Publish allows sending tracks.
	Publish bool `json:"publish,omitempty"`
	// Subscribe allows receiving other people's tracks.
	Subscribe bool `json:"subscribe,omitempty"`
	// Message allows sending app messages. If it is nil, they are allowed with
	// any of Publish, Subscribe and Moderate. Write new(false) to forbid them.
	Message *bool `json:"message,omitempty"`
	// Microphone, Camera and Screen narrow Publish. Write new(false) to forbid one.
	Microphone *bool `json:"microphone,omitempty"`
	Camera     *bool `json:"camera,omitempty"`
	Screen     *bool `json:"screen,omitempty"`
	// Hidden keeps the holder out of the roster, as suits a recorder. It rules out Publish.
	Hidden bool `json:"hidden,omitempty"`
	// Wait sends the holder to the waiting room, until a moderator or the app admits them.
	Wait bool `json:"wait,omitempty"`
	// Moderate allows admitting, muting and removing others, changing their grants, and changing or ending the room.
	Moderate bool `json:"moderate,omitempty"`
	// FullFeed adds other people's private events to the feed.
	FullFeed bool `json:"full_feed,omitempty"`
	// Admin allows the admin API: for the token's room, or all of it with Claims.AllRooms.
	Admin bool `json:"admin,omitempty"`
}

// Proto returns the grants as a room's roster and events show them.
func (g Grants) Proto() *signalpb.Grants {
	return &signalpb.Grants{
		Publish: g.Publish, Subscribe: g.Subscribe, Moderate: g.Moderate, FullFeed: g.FullFeed, Message: g.Message,
		Microphone: g.Microphone, Camera: g.Camera, Screen: g.Screen, Hidden: g.Hidden, Wait: g.Wait,
	}
}

// Claims are a token's contents.
type Claims struct {
	// Room is required, and so is Identity except in an admin token. A join under
	// an identity that is in the room replaces the earlier participant.
	Room     string `json:"room,omitempty"`
	Identity string `json:"-"`
	// AllRooms takes the place of Room in an admin token for the whole cluster.
	AllRooms bool `json:"-"`
	// RoomPrefix is set by Verify, to that of the token's key. AllRooms then stands for the rooms that have it.
	RoomPrefix string `json:"-"`
	// Name and Attributes are shown to the rest of the room. The holder cannot change them, but see EditableAttributes.
	Name       string            `json:"name,omitempty"`
	Attributes map[string]string `json:"attributes,omitempty"`
	Grants     Grants            `json:"grants"`
	// EditableAttributes makes Attributes mere starting values, which the holder may change.
	EditableAttributes bool `json:"editable_attributes,omitempty"`
	// MoveTo names up to 64 rooms to which the holder may move people, herself included, while she is a moderator.
	MoveTo []string `json:"move_to,omitempty"`
	// ExpectedSize is how many people the room should get. It helps to place a new room.
	ExpectedSize uint32 `json:"expected_size,omitempty"`
	// Recorder is the version of the `lantern recorder` that has signed the token for itself. Apps leave it out.
	Recorder uint32 `json:"lantern_recorder,omitempty"`
	// Expires is required. It bounds when the holder may join, not how long the call lasts.
	Expires time.Time `json:"-"`
	// Issued is when the token was made; Sign takes the present if it is zero.
	// Somebody who was removed from a room needs a token that was issued later.
	Issued time.Time `json:"-"`
}

// payload is Claims as a JWT holds them: Identity is "sub", Expires is "exp" and Issued is "iat".
type payload struct {
	Claims
	jwt.RegisteredClaims
	// RawRoom tells a room that is absent from one that is "" or null.
	RawRoom json.RawMessage `json:"room,omitempty"`
	// IssuedSeconds keeps the fraction, which the library's own field rounds away.
	IssuedSeconds float64 `json:"iat,omitempty"`
}

func newPayload(claims Claims) payload {
	p := payload{Claims: claims, IssuedSeconds: float64(claims.Issued.UnixMilli()) / 1000}
	p.Subject, p.ExpiresAt = claims.Identity, jwt.NewNumericDate(claims.Expires)
	if claims.Room != "" {
		p.RawRoom, _ = json.Marshal(claims.Room) // A string always encodes.
	}
	return p
}

func (p payload) claims() (Claims, error) {
	c := p.Claims
	c.Identity, c.AllRooms = p.Subject, p.RawRoom == nil
	// An admin token with no room manages every room, so an unset variable must not read as none.
	if p.RawRoom != nil && (json.Unmarshal(p.RawRoom, &c.Room) != nil || c.Room == "") {
		return Claims{}, fmt.Errorf("the token names no room: its room is %.40s", p.RawRoom)
	}
	if p.ExpiresAt != nil {
		c.Expires = p.ExpiresAt.Time
	}
	if p.IssuedSeconds > lastExpiry {
		return Claims{}, errors.New("the token's issue time (iat) must be in seconds since 1970, not milliseconds")
	} else if p.IssuedSeconds > 0 {
		c.Issued = time.UnixMilli(int64(math.Round(p.IssuedSeconds * 1000)))
	}
	return c, c.check()
}

func (c Claims) check() error {
	switch {
	case c.Expires.IsZero():
		return validity.ErrNoExpiry
	case c.Expires.Unix() > lastExpiry:
		return errors.New("the token's expiry (exp) must be in seconds since 1970, not milliseconds")
	case c.Room == "" && !c.Grants.Admin:
		return errors.New("the token names no room")
	case c.Identity == "" && !c.Grants.Admin:
		return errors.New("the token names no identity (sub)")
	case c.Grants.Hidden && c.Grants.Publish:
		return errors.New("the token's grants have both hidden and publish, but nobody can send tracks unseen")
	case len(c.MoveTo) > maxMoveTargets:
		return fmt.Errorf("the token's move_to names over %d rooms", maxMoveTargets)
	case c.Identity == "" || c.Room == "":
		return nil // It joins nothing.
	}
	return errors.Join(names.CheckRoom(c.Room), names.CheckIdentity(c.Identity))
}

// Sign returns a token that holds claims.
func Sign(key Key, claims Claims) (string, error) {
	if len(key.Secret) < MinSecret {
		return "", fmt.Errorf("a signing secret needs at least %d bytes", MinSecret)
	}
	if err := claims.check(); err != nil {
		return "", err
	}
	if claims.AllRooms != (claims.Room == "") {
		return "", errors.New("an admin token needs either Room, or AllRooms to manage the whole cluster")
	}
	if claims.Issued.IsZero() {
		claims.Issued = time.Now()
	}
	t := jwt.NewWithClaims(jwt.SigningMethodHS256, newPayload(claims))
	if key.ID != "" {
		t.Header["kid"] = key.ID
	}
	return t.SignedString(key.Secret)
}

// ExpiredError is Verify's error for a genuine token whose time is over. Its field At is the expiry.
type ExpiredError = validity.ExpiredError

// Verify returns the claims of a token that one of keys signed and that is
// valid at now. A token without a key id is tried against every key that has no RoomPrefix.
func Verify(keys []Key, token string, now time.Time) (Claims, error) {
	var p payload
	parsed, err := jwt.ParseWithClaims(token, &p,
		func(t *jwt.Token) (any, error) { return candidates(keys, t.Header["kid"]) },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation())
	if errors.Is(err, errUnknownKey) {
		err = errUnknownKey // Without the library's account of its callback.
	}
	if err != nil {
		return Claims{}, err
	}
	// RFC 7515, section 4.1.11: "crit" lists extensions that must be understood, and none is.
	if _, present := parsed.Header["crit"]; present {
		return Claims{}, errors.New("the token's header has critical extensions (crit), and none is supported")
	}
	claims, err := p.claims()
	if err == nil {
		claims.RoomPrefix = prefixOf(keys, parsed.Header["kid"])
		err = names.CheckPrefix(claims.RoomPrefix, slices.Concat([]string{claims.Room}, claims.MoveTo)...)
	}
	switch untimely := validity.Check(p.RegisteredClaims, now); {
	case err != nil:
		return Claims{}, err
	case len(p.Audience) > 0 && !slices.Contains(p.Audience, audience):
		return Claims{}, fmt.Errorf("the token is for another service: its audience (aud) lacks %q", audience)
	case untimely != nil:
		return Claims{}, untimely
	case now.Add(validity.IssuerSkew).Before(claims.Issued):
		// It would outrank every removal until then.
		return Claims{}, fmt.Errorf("the token's issue time (iat) is in the future, at %s", claims.Issued.UTC().Format(time.RFC3339))
	}
	return claims, nil
}

func prefixOf(keys []Key, id any) string {
	if i := slices.IndexFunc(keys, func(key Key) bool { return id == key.ID }); i >= 0 {
		return keys[i].RoomPrefix
	}
	return ""
}

func candidates(keys []Key, id any) (jwt.VerificationKeySet, error) {
	var set jwt.VerificationKeySet
	for _, key := range keys {
		mayHaveSigned := id == key.ID || id == nil && key.RoomPrefix == ""
		if mayHaveSigned && len(key.Secret) >= MinSecret {
			set.Keys = append(set.Keys, key.Secret)
		}
	}
	if len(set.Keys) == 0 {
		return set, errUnknownKey
	}
	return set, nil
}
