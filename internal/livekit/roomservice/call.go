// Package roomservice serves LiveKit's room service.
package roomservice

import (
	"fmt"
	"net/url"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Service has the calls.
var Service = twirp.Service{
	"CreateRoom":          taking((*call).createRoom),
	"ListRooms":           taking((*call).listRooms),
	"DeleteRoom":          taking((*call).deleteRoom),
	"UpdateRoomMetadata":  taking((*call).setMetadata),
	"ListParticipants":    taking((*call).listParticipants),
	"GetParticipant":      taking((*call).getParticipant),
	"RemoveParticipant":   taking((*call).removeParticipant),
	"MoveParticipant":     taking((*call).moveParticipant),
	"UpdateParticipant":   taking((*call).updateParticipant),
	"MutePublishedTrack":  taking((*call).mute),
	"UpdateSubscriptions": taking((*call).updateSubscriptions),
	"SendData":            taking((*call).sendData),
}

type call struct{ *twirp.Call }

func taking[Body any](handle func(*call, *Body) (proto.Message, error)) twirp.Method {
	return twirp.Taking(func(c *twirp.Call, body *Body) (proto.Message, error) { return handle(&call{c}, body) })
}

// meeting is one as the admin API has described it.
type meeting struct {
	model.Meeting
	call      *call
	described *adminpb.Room
}

func (c *call) meetingOf(r *adminpb.Room) *meeting {
	return &meeting{model.Meeting{Name: r.GetName(), MeetingID: r.GetRoster().GetLife()}, c, r}
}

func (c *call) read(name string) (*meeting, error) {
	r, err := c.ReadMeeting(name)
	if err != nil {
		return nil, err
	}
	return c.meetingOf(r), nil
}

// administer is read for a call that needs the room's own grant.
func (c *call) administer(name string) (*meeting, error) {
	if err := twirp.Needs(c.Claims.Video.RoomAdmin && c.Claims.Video.Room == name, "roomAdmin for this room"); err != nil {
		return nil, err
	}
	return c.read(name)
}

// path returns one under the room's route. It cannot reach a later meeting, in which ids would mean something else.
func (m *meeting) path(route ...string) string {
	return admin.PathWith(url.Values{"life": {fmt.Sprint(m.MeetingID)}}, append([]string{"rooms", m.Name}, route...)...)
}

func (m *meeting) change(method string, body proto.Message, route ...string) error {
	return m.call.Ask(method, m.path(route...), body, new(signalpb.Event))
}

func (m *meeting) room() *livekitpb.Room {
	return model.Dated(m.Room(m.described.GetRoster()), m.described.GetStarted().AsTime())
}

func (m *meeting) people() []*signalpb.Participant {
	all := slices.Concat(m.described.GetRoster().GetParticipants(), m.described.GetHidden())
	return slices.DeleteFunc(all, func(p *signalpb.Participant) bool { return model.IsMachinery(p.GetIdentity()) })
}

func (m *meeting) describe(p *signalpb.Participant) *livekitpb.ParticipantInfo {
	return m.Participant(p, m.described.GetRoster().GetTracks())
}

// find is administer for a call about somebody.
func (c *call) find(name, identity string) (*meeting, *signalpb.Participant, error) {
	m, err := c.administer(name)
	if err != nil {
		return nil, nil, err
	}
	for _, p := range m.people() {
		if p.GetIdentity() == identity {
			return m, p, nil
		}
	}
	return nil, nil, twirp.Refuse("not_found", "nobody in the room has the identity %.300q", identity)
}
