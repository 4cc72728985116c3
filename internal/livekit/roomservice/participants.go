package roomservice

import (
	"fmt"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// listParticipants finds nobody in a room that has no meeting.
func (c *call) listParticipants(wish *livekitpb.AboutRoom) (proto.Message, error) {
	list := new(livekitpb.ParticipantList)
	m, err := c.administer(wish.Room)
	if twirp.NotFound(err) {
		return list, nil
	} else if err != nil {
		return nil, err
	}
	for _, p := range m.people() {
		list.Participants = append(list.Participants, m.describe(p))
	}
	return list, nil
}

func (c *call) getParticipant(wish *livekitpb.AboutParticipant) (proto.Message, error) {
	m, p, err := c.find(wish.Room, wish.Identity)
	if err != nil {
		return nil, err
	}
	return m.describe(p), nil
}

func (c *call) removeParticipant(wish *livekitpb.AboutParticipant) (proto.Message, error) {
	m, err := c.administer(wish.Room)
	switch {
	case err != nil:
		return nil, err
	case wish.Identity == "":
		return nil, twirp.Refuse("invalid_argument", "the identity is empty")
	case wish.RevokeTokenTs != 0:
		return nil, twirp.Refuse("unimplemented", "a removal always bars the tokens that were issued before it, and takes no other time")
	}
	if err := m.change(http.MethodDelete, nil, "participants", wish.Identity); err != nil {
		return nil, err
	}
	c.outlastSecond()
	return new(emptypb.Empty), nil
}

func (c *call) moveParticipant(wish *livekitpb.ParticipantMove) (proto.Message, error) {
	if err := twirp.Needs(c.Claims.Video.DestinationRoom == wish.DestinationRoom, "destinationRoom for this destination"); err != nil {
		return nil, err
	}
	m, p, err := c.find(wish.Room, wish.Identity)
	if err != nil {
		return nil, err
	}
	var event signalpb.Event
	switch err = c.Ask(http.MethodPost, m.path("move"), &signalpb.Move{To: wish.DestinationRoom, Identities: []string{p.Identity}}, &event); {
	case event.GetMoveResult().GetRefused() > 0:
		err = twirp.Refuse("failed_precondition", "the other room refuses: %s", event.GetMoveResult().GetRefusal())
	case event.GetMoveResult().GetStayed() > 0:
		err = twirp.Refuse("failed_precondition", "this participant's client cannot follow a move")
	case event.GetMoveResult().GetAbsent() > 0:
		err = twirp.Refuse("not_found", "the participant has just left")
	}
	return new(emptypb.Empty), err
}

// updateParticipant makes two changes. That of the attributes goes first, since only it can be refused for what it holds.
func (c *call) updateParticipant(wish *livekitpb.ParticipantChange) (proto.Message, error) {
	m, p, err := c.find(wish.Room, wish.Identity)
	if err != nil {
		return nil, err
	}
	values, err := model.Attributes(wish.Name, wish.Metadata, wish.Attributes)
	switch now := model.Permission(p); {
	case err != nil:
		return nil, twirp.Refuse("invalid_argument", "%v", err)
	case wish.Permission == nil:
	case wish.Permission.Hidden != now.Hidden:
		return nil, twirp.Refuse("unimplemented", "hide or reveal somebody with PATCH /v1/rooms/ROOM/participants/IDENTITY/grants")
	case wish.Permission.CanUpdateMetadata != now.CanUpdateMetadata:
		values[model.CanUpdateKey] = fmt.Sprint(wish.Permission.CanUpdateMetadata)
	}
	if len(values) > 0 {
		patch := &structpb.Struct{Fields: map[string]*structpb.Value{}}
		for key, value := range values {
			patch.Fields[key] = structpb.NewStringValue(value)
		}
		err = m.change(http.MethodPatch, patch, "participants", p.Identity, "attributes")
	}
	if wish.Permission != nil && err == nil {
		err = m.change(http.MethodPatch, model.Grants(0, wish.Permission), "participants", p.Identity, "grants")
	}
	if err != nil {
		return nil, err
	}
	updated, err := c.getParticipant(&livekitpb.AboutParticipant{Room: wish.Room, Identity: wish.Identity})
	if wish.Permission != nil || wish.Name != "" { // Apps change metadata and attributes many times a second.
		c.outlastSecond()
	}
	return updated, err
}

// updateSubscriptions returns once the order has committed. Her gateway carries it out.
func (c *call) updateSubscriptions(wish *livekitpb.SubscriptionChange) (proto.Message, error) {
	m, p, err := c.find(wish.Room, wish.Identity)
	if err != nil {
		return nil, err
	}
	if p.Attributes[model.ClientKey] == "" {
		return nil, twirp.Refuse("failed_precondition", "this participant is not on one of LiveKit's clients, and chooses her own subscriptions")
	}
	order := &livekitpb.Subscribe{Sids: wish.TrackSids, Subscribe: wish.Subscribe}
	for _, group := range wish.ParticipantTracks {
		order.Sids = append(order.Sids, group.TrackSids...)
	}
	data, _ := proto.Marshal(order) // What was decoded encodes.
	message := &adminpb.SendMessage{Topic: model.OrderTopic, Payload: &adminpb.SendMessage_Data{Data: data}, To: &p.Identity}
	return new(emptypb.Empty), m.change(http.MethodPost, message, "messages")
}

func (c *call) mute(wish *livekitpb.TrackChange) (proto.Message, error) {
	m, p, err := c.find(wish.Room, wish.Identity)
	if err != nil {
		return nil, err
	}
	for _, track := range m.described.Roster.Tracks {
		switch {
		case track.Participant != p.Id || m.TrackSID(track) != wish.TrackSid:
			continue
		case wish.Muted:
			track.Muted, err = true, m.change(http.MethodPost, nil, "tracks", fmt.Sprint(track.Id), "mute")
		case track.Muted:
			err = twirp.Refuse("failed_precondition", "only its publisher can unmute a track")
		}
		return &livekitpb.ChangedTrack{Track: m.Track(track)}, err
	}
	return nil, twirp.Refuse("not_found", "the participant has no track %.100q", wish.TrackSid)
}

// outlastSecond holds an answer back until the second in which its change was made is over. LiveKit's libraries date
// tokens in whole seconds, and one that the app signs after this answer must count as newer than the change.
func (c *call) outlastSecond() {
	const clockError = 20 * time.Millisecond
	select {
	case <-time.After(time.Until(time.Now().Add(clockError).Truncate(time.Second).Add(time.Second + clockError))):
	case <-c.Context().Done():
	}
}
