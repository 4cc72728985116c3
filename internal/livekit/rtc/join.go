package rtc

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// A client is given a token for coming back that lasts for tokenLifetime, and a new one every tokenRenewal.
const tokenLifetime, tokenRenewal = 10 * time.Minute, 2 * time.Minute

// join enters the room. A participant has one transport, so a hidden one joins too for a second peer connection.
func (s *Server) join(r *http.Request, h *hello) (*call, error) {
	enter := func(claims token.Claims, join *signalpb.Join) (d *delegate.Delegate, err error) {
		if join.Token, err = token.Sign(s.Keys()[0], claims); err != nil {
			return nil, refuse(signalpb.Error_CODE_UNAUTHENTICATED, "%v", err)
		}
		ctx, cancel := context.WithTimeout(r.Context(), joinTimeout)
		defer cancel()
		return delegate.Join(ctx, s.Opener(r), join)
	}
	claims, err := h.ownClaims(time.Now())
	if err != nil {
		return nil, refuse(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if err := s.Prepare(r, h.claims); twirp.Final(err) {
		return nil, refuse(signalpb.Error_CODE_INVALID, "%v", err)
	} else if err != nil {
		return nil, err
	}
	join := &signalpb.Join{Transport: newTransport(!h.twoConnections), Pass: h.claims.TransferToken}
	join.Transport.FollowsMoves, join.Transport.Job, join.Transport.Agent = !h.isBot(), h.claims.Job, model.IsProgram(h.kind())
	if session := h.claims.Session; session.Participant != 0 {
		join.Previous = &signalpb.PreviousStay{Life: session.MeetingID, Participant: session.Participant}
	}
	if h.claims.Session.Secret != nil && !h.showsNewestToken() {
		h.claims.Session.Position = max(h.claims.Session.Position, s.sentThrough(r, h))
	}
	main, err := enter(claims, join)
	for redirect(join, err) {
		main, err = enter(claims, join)
	}
	if err != nil {
		return nil, err
	}
	h.claims.Video.Room, h.claims.TransferToken = main.First().GetRoom(), nil
	receiver := main
	if h.twoConnections {
		hidden := token.Claims{
			Room: h.claims.Video.Room, Identity: model.ReceiverIdentity(claims.Identity), Expires: time.Now().Add(joinTimeout),
			Grants: token.Grants{Subscribe: true, Hidden: true},
		}
		transport := newTransport(true)
		transport.ReceivesFor = main.First().GetParticipant()
		if receiver, err = enter(hidden, &signalpb.Join{Transport: transport}); err != nil {
			if h.isBot() {
				main.Close()
			} else {
				main.Leave()
			}
			return nil, err
		}
	}
	first := main.First()
	c := newCall(time.Now(), s, h, main, receiver, &signalpb.Recalled{Roster: first.GetRoster(), Self: first.GetHiddenSelf()})
	if join.Previous != nil && h.claims.Session.Secret != nil {
		feed, err := s.restOfFeed(r, h.claims.Video.Room, h.claims.Session)
		c.recap(h.claims.Session.Participant, feed)
		if err != nil {
			slog.Warn("packets were missed in a rejoin", "protocol", "livekit", "room", h.claims.Video.Room, "identity", claims.Identity, "why", err)
		}
	}
	c.recap(c.self.GetId(), first.GetMissed())
	return c, nil
}

// sentThrough asks the owner how far the packets of her last session have come, or returns 0. A successor may have sent some since her token.
func (s *Server) sentThrough(r *http.Request, h *hello) uint64 {
	connections := s.summaryIn(h).GetConnections()
	if connections == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(r.Context(), recallInterval)
	defer cancel()
	last, err := delegate.Resume(ctx, s.Opener(r), connections[len(connections)-1].Resume)
	if err != nil {
		return 0
	}
	defer last.Close()
	last.Recall()
	for m, err := last.Next(ctx); err == nil; m, err = last.Next(ctx) {
		if m.GetRecalled() != nil {
			return m.GetRecalled().GetSentThrough()
		}
	}
	return 0
}

// restOfFeed returns an evicted session's events, from its eviction until a join replaced it.
func (s *Server) restOfFeed(r *http.Request, room string, session access.Session) ([]*signalpb.Event, error) {
	ctx, cancel := context.WithTimeout(r.Context(), missedWait)
	defer cancel()
	resume := &signalpb.Resume{Room: room, Life: session.MeetingID, Participant: session.Participant, Secret: session.Secret, Position: session.Position}
	return delegate.RestOfFeed(ctx, s.Opener(r), resume)
}

// redirect changes a join whose refusal sends it to another room, and reports whether it has.
func redirect(join *signalpb.Join, err error) bool {
	switch refused, ok := errors.AsType[*delegate.RefusedError](err); {
	case ok && refused.TransferToken != nil:
		join.Pass, join.TurnBack, join.Previous = refused.TransferToken, false, nil
	case ok && join.Pass != nil && !join.TurnBack && joining.TurnsBack(refused.Why.GetCode()):
		join.TurnBack = true
	default:
		return false
	}
	return true
}

// newTransport has no payload types, since most clients offer only after they have joined.
// The gateway checks the client's certificate, so the fingerprint only makes the ICE credentials unique.
func newTransport(receives bool) *signalpb.Transport {
	t := &signalpb.Transport{Fingerprint: make([]byte, sha256.Size), GatewayDtls: true, Relayed: true, TalkerSlots: new(uint32(0))}
	t.Encryption = signalpb.Encryption_ENCRYPTION_LIVEKIT // A client does not say whether it has keys.
	rand.Read(t.Fingerprint)
	if receives {
		t.VideoSlots, t.AudioSlots = room.MaxVideoSlots, room.MaxAudioSlots
	}
	return t
}

// issued is when the app made the token, which decides whether it outranks a removal. One that does not say counts as ancient.
func (h *hello) issued() time.Time {
	ancient := time.Unix(1, 0)
	if stated := cmp.Or(h.claims.IssuedAt, h.claims.NotBefore); stated != nil && stated.After(ancient) {
		return stated.Time
	}
	return ancient
}

func (h *hello) kind() livekitpb.ParticipantInfo_Kind {
	return livekitpb.ParticipantInfo_Kind(livekitpb.ParticipantInfo_Kind_value[strings.ToUpper(h.claims.Kind)])
}

// ownClaims returns what a token of ours would say for the client.
func (h *hello) ownClaims(now time.Time) (token.Claims, error) {
	c := h.claims
	own := map[string]string{}
	maps.Copy(own, c.Attributes)
	if c.Video.CanUpdateOwnMetadata {
		maps.Copy(own, h.GetAttributes())
		c.Metadata = cmp.Or(h.GetMetadata(), c.Metadata)
	}
	attributes, err := model.Attributes("", c.Metadata, own)
	if err != nil {
		return token.Claims{}, err
	}
	attributes[model.CanUpdateKey] = fmt.Sprint(c.Video.CanUpdateOwnMetadata)
	attributes[model.ClientKey] = model.Client{
		JoinedMs: now.UnixMilli(), Kind: h.kind(),
		Protocol: h.GetClient().GetClientProtocol(), Capabilities: h.GetClient().GetCapabilities(),
	}.String()
	// With this key, the name in a newer token outranks one that the app's server has set.
	attributes[model.NameKey] = ""
	if c.Name == "" || room.CheckAttributes(attributes) != nil {
		delete(attributes, model.NameKey)
	}
	g := model.Grants(0, c.Video.Permission())
	return token.Claims{
		Room: c.Video.Room, Identity: c.Subject, Name: c.Name, Issued: h.issued(), Expires: c.ExpiresAt.Time,
		// Only her call acts for her, and that asks for a change only while she may make one.
		Attributes: attributes, EditableAttributes: true,
		Grants: token.Grants{
			Publish: g.GetPublish(), Subscribe: g.GetSubscribe(), Message: g.Message, Microphone: g.Microphone, Camera: g.Camera, Screen: g.Screen, Hidden: c.Video.Hidden,
		},
	}, nil
}

// renewed returns the claims with which the client can come back as she is now. They are as old as the app's token, and name
// her session, so they undo no removal, replace nobody who has joined as her since, and enter no later meeting.
// They outlast the app's token and its key, so they have only what a participant needs.
func (h *hello) renewed(self *livekitpb.ParticipantInfo, session access.Session, now time.Time) access.Claims {
	last := h.claims
	// The app's grants, and not her present ones, or the room would take a moderator's gift for the app's.
	permission := last.Video.Permission()
	permission.CanUpdateMetadata = self.GetPermission().GetCanUpdateMetadata()
	return access.Claims{
		RegisteredClaims: jwt.RegisteredClaims{
			Subject: last.Subject, IssuedAt: jwt.NewNumericDate(h.issued()), ExpiresAt: jwt.NewNumericDate(now.Add(tokenLifetime)),
		},
		Name: self.GetName(), Kind: last.Kind, Metadata: self.GetMetadata(), Attributes: self.GetAttributes(),
		Video: access.Joining(last.Video.Room, permission), Session: session,
		Restricted: last.Restricted, Viewers: last.Viewers, Job: last.Job,
	}
}

// moved is renewed for a client that is to join with a transfer token, which has her name and attributes.
func (h *hello) moved(transferToken []byte, now time.Time) access.Claims {
	c := h.renewed(nil, access.Session{}, now)
	c.TransferToken = transferToken
	return c
}
