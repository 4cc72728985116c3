package roomservice

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// defaultEmptyTimeout is how many seconds LiveKit's apps expect a new room to wait for its first participant.
	defaultEmptyTimeout = 300
	// atOnce is how many admin calls one request may have under way.
	atOnce = 16
)

// createRoom saves nothing, since a LiveKit room's settings end with its meeting.
func (c *call) createRoom(wish *livekitpb.NewRoom) (proto.Message, error) {
	if err := needs(c.claims.Video.RoomCreate, "roomCreate"); err != nil {
		return nil, err
	}
	return c.makeRoom(wish)
}

// Prepare starts a meeting with the settings of a token that may join it, unless the token has none or the meeting is running.
func (cfg Config) Prepare(r *http.Request, claims access.Claims) error {
	settings := claims.RoomConfig
	wish := &livekitpb.NewRoom{
		MaxParticipants: settings.MaxParticipants, EmptyTimeout: settings.EmptyTimeout, DepartureTimeout: settings.DepartureTimeout, Metadata: settings.Metadata,
	}
	if proto.Size(wish) == 0 {
		return nil
	}
	c := &call{Config: cfg, request: r, claims: claims}
	wish.Name = claims.Video.Room
	_, err := c.read(wish.Name)
	if notFound(err) {
		_, err = c.makeRoom(wish)
	}
	return err
}

func (c *call) makeRoom(wish *livekitpb.NewRoom) (proto.Message, error) {
	if wish.Egress != nil || len(wish.Agents) > 0 || wish.RoomPreset != "" {
		return nil, refuse("unimplemented", "lantern does not implement a room's egress, agents or preset")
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
	err = c.ask(http.MethodPost, admin.Path("rooms"), settings, made)
	return c.meetingOf(made).room(), err
}

// arrivalPolicy gives the default timeout only to a room that has none.
func (c *call) arrivalPolicy(wish *livekitpb.NewRoom) (*signalpb.Policy, error) {
	if wish.EmptyTimeout != 0 {
		return &signalpb.Policy{ArrivalTimeout: &wish.EmptyTimeout}, nil
	}
	var present adminpb.Room
	if wish.Name != "" {
		if err := c.ask(http.MethodGet, admin.Path("rooms", wish.Name), nil, &present); err != nil && !notFound(err) {
			return nil, err
		}
	}
	return &signalpb.Policy{ArrivalTimeout: new(cmp.Or(present.GetRoster().GetPolicy().GetArrivalTimeout(), defaultEmptyTimeout))}, nil
}

func (c *call) listRooms(wish *livekitpb.RoomNames) (proto.Message, error) {
	if err := needs(c.claims.Video.RoomList, "roomList"); err != nil {
		return nil, err
	}
	names := slices.Compact(slices.Sorted(slices.Values(wish.Names)))
	if len(names) == 0 {
		var all adminpb.Rooms
		if err := c.ask(http.MethodGet, admin.Path("rooms"), nil, &all); err != nil {
			return nil, err
		}
		for _, r := range all.Rooms {
			names = append(names, r.Name)
		}
	}
	rooms := make([]*livekitpb.Room, len(names))
	err := forEach(names, func(i int, name string) error {
		m, err := c.read(name)
		if err == nil {
			rooms[i] = m.room()
		}
		return err
	})
	return &livekitpb.RoomList{Rooms: slices.DeleteFunc(rooms, func(r *livekitpb.Room) bool { return r == nil })}, err
}

// forEach passes over the names that are not found, and begins no more calls after any other error.
func forEach(names []string, do func(i int, name string) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(atOnce)
	for i := 0; i < len(names) && failed.Err() == nil; i++ {
		calls.Go(func() error {
			if err := do(i, names[i]); !notFound(err) {
				return err
			}
			return nil
		})
	}
	return calls.Wait()
}

func (c *call) deleteRoom(wish *livekitpb.AboutRoom) (proto.Message, error) {
	if err := cmp.Or(needs(c.claims.Video.RoomCreate, "roomCreate"), checkName(wish.Room)); err != nil {
		return nil, err
	}
	return new(emptypb.Empty), c.ask(http.MethodPost, admin.Path("rooms", wish.Room, "end"), nil, new(signalpb.Event))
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
	return new(emptypb.Empty), forEach(recipients, func(_ int, identity string) error { return send(&identity) })
}
