package roomservice

import (
	"cmp"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// defaultEmptyTimeout is how many seconds LiveKit's apps expect a new room to wait for its first participant.
	defaultEmptyTimeout = 300
)

// createRoom saves nothing, since a LiveKit room's settings end with its meeting.
func (c *call) createRoom(wish *livekitpb.NewRoom) (proto.Message, error) {
	if err := twirp.Needs(c.Claims.Video.RoomCreate, "roomCreate"); err != nil {
		return nil, err
	}
	m, err := c.makeRoom(wish)
	if err != nil {
		return nil, err
	}
	return m.room(), nil
}

// Prepare starts a meeting with the settings of a token that may join it, unless the token has none or the meeting is running.
func Prepare(api http.Handler, r *http.Request, claims access.Claims) error {
	settings := claims.RoomConfig
	wish := &livekitpb.NewRoom{
		MaxParticipants: settings.MaxParticipants, EmptyTimeout: settings.EmptyTimeout, DepartureTimeout: settings.DepartureTimeout, Metadata: settings.Metadata,
	}
	for _, text := range settings.Agents {
		agent := new(livekitpb.RoomAgent)
		if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, agent); err != nil {
			return twirp.Refuse("invalid_argument", "the token's roomConfig.agents cannot be read: %v", err)
		}
		wish.Agents = append(wish.Agents, agent)
	}
	if proto.Size(wish) == 0 {
		return nil
	}
	c := &call{twirp.NewCall(api, r, claims)}
	wish.Name = claims.Video.Room
	_, err := c.read(wish.Name)
	if twirp.NotFound(err) {
		_, err = c.makeRoom(wish)
	}
	return err
}

func (c *call) makeRoom(wish *livekitpb.NewRoom) (*meeting, error) {
	if wish.Egress != nil || wish.RoomPreset != "" {
		return nil, twirp.Refuse("unimplemented", "lantern does not implement a room's egress or preset")
	}
	policy, err := c.arrivalPolicy(wish)
	if err != nil {
		return nil, err
	}
	if wish.MaxParticipants != 0 {
		policy.MaxParticipants = &wish.MaxParticipants
	}
	if wish.DepartureTimeout != 0 {
		policy.EmptyTimeout = &wish.DepartureTimeout
	}
	settings, made := &adminpb.CreateRoom{Name: wish.Name, Policy: policy, Temporary: true}, new(adminpb.Room)
	if wish.Metadata != "" {
		settings.Metadata = &wish.Metadata
	}
	for _, agent := range wish.Agents {
		settings.Dispatches = append(settings.Dispatches, model.NewDispatch(agent))
	}
	err = c.Ask(http.MethodPost, admin.Path("rooms"), settings, made)
	return c.meetingOf(made), err
}

// arrivalPolicy gives the default timeout only to a room that has none.
func (c *call) arrivalPolicy(wish *livekitpb.NewRoom) (*signalpb.Policy, error) {
	if wish.EmptyTimeout != 0 {
		return &signalpb.Policy{ArrivalTimeout: &wish.EmptyTimeout}, nil
	}
	var present adminpb.Room
	if wish.Name != "" {
		if err := c.Ask(http.MethodGet, admin.Path("rooms", wish.Name), nil, &present); err != nil && !twirp.NotFound(err) {
			return nil, err
		}
	}
	return &signalpb.Policy{ArrivalTimeout: new(cmp.Or(present.GetRoster().GetPolicy().GetArrivalTimeout(), defaultEmptyTimeout))}, nil
}

func (c *call) listRooms(wish *livekitpb.RoomNames) (proto.Message, error) {
	if err := twirp.Needs(c.Claims.Video.RoomList, "roomList"); err != nil {
		return nil, err
	}
	names := slices.Compact(slices.Sorted(slices.Values(wish.Names)))
	if len(names) == 0 {
		all, err := c.RoomNames()
		if err != nil {
			return nil, err
		}
		names = all
	}
	rooms := make([]*livekitpb.Room, len(names))
	err := twirp.ForEach(names, func(i int, name string) error {
		m, err := c.read(name)
		if err == nil {
			rooms[i] = m.room()
		}
		return err
	})
	return &livekitpb.RoomList{Rooms: slices.DeleteFunc(rooms, func(r *livekitpb.Room) bool { return r == nil })}, err
}

func (c *call) deleteRoom(wish *livekitpb.AboutRoom) (proto.Message, error) {
	if err := cmp.Or(twirp.Needs(c.Claims.Video.RoomCreate, "roomCreate"), twirp.CheckName(wish.Room)); err != nil {
		return nil, err
	}
	return new(emptypb.Empty), c.Ask(http.MethodPost, admin.Path("rooms", wish.Room, "end"), nil, new(signalpb.Event))
}

func (c *call) setMetadata(wish *livekitpb.AboutRoom) (proto.Message, error) {
	m, err := c.administer(wish.Room)
	if err != nil {
		return nil, err
	}
	m.described.Roster.Metadata = wish.Metadata
	return m.room(), m.change(http.MethodPut, &signalpb.Metadata{Value: wish.Metadata}, "metadata")
}

// sendData is always reliable. Recipients who are not in the room are passed over.
func (c *call) sendData(wish *livekitpb.DataToSend) (proto.Message, error) {
	m, err := c.administer(wish.Room)
	if err != nil {
		return nil, err
	}
	topic, data := model.Message(&livekitpb.DataPacket{User: &livekitpb.UserPacket{Payload: wish.Data, Topic: wish.Topic}})
	send := func(to *string) error {
		return m.change(http.MethodPost, &adminpb.SendMessage{Topic: topic, Payload: &adminpb.SendMessage_Data{Data: data}, To: to}, "messages")
	}
	if len(wish.DestinationIdentities)+len(wish.DestinationSids) == 0 {
		return new(emptypb.Empty), send(nil)
	}
	var recipients []string
	for _, p := range m.people() {
		if slices.Contains(wish.DestinationIdentities, p.Identity) || slices.Contains(wish.DestinationSids, m.ParticipantSID(p.Id)) {
			recipients = append(recipients, p.Identity)
		}
	}
	return new(emptypb.Empty), twirp.ForEach(recipients, func(_ int, identity string) error { return send(&identity) })
}
