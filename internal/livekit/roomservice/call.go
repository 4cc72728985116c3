package roomservice

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// call is one request whose token is genuine. Each method must check its grants, since ask has them all.
type call struct {
	Config
	request *http.Request
	claims  access.Claims
}

func needs(granted bool, grant string) error {
	if granted {
		return nil
	}
	return refuse("permission_denied", "the token lacks the grant %s", grant)
}

func checkName(name string) error {
	if err := room.CheckName(name); err != nil {
		return refuse("invalid_argument", "%v", err)
	}
	return nil
}

func (c *call) ask(method, path string, in, out proto.Message) error {
	api := admin.Client{URL: "http://gateway", Transport: admin.Local{API: c.API, For: c.request, By: "LiveKit key " + c.claims.Issuer, RoomPrefix: c.claims.RoomPrefix}}
	return api.Call(c.request.Context(), method, path, in, out)
}

// meeting is one as the admin API has described it.
type meeting struct {
	model.Meeting
	call      *call
	described *adminpb.Room
}

func (c *call) meetingOf(r *adminpb.Room) *meeting {
	return &meeting{model.Meeting{Name: r.GetName(), Life: r.GetRoster().GetLife()}, c, r}
}

// read finds a room's meeting. To LiveKit's apps, a room exists only while one runs.
func (c *call) read(name string) (*meeting, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	r := new(adminpb.Room)
	if err := c.ask(http.MethodGet, admin.Path("rooms", name), nil, r); err != nil {
		return nil, err
	} else if r.GetIdle() {
		return nil, admin.ErrNoRoom
	}
	return c.meetingOf(r), nil
}

// administer is read for a call that needs the room's own grant.
func (c *call) administer(name string) (*meeting, error) {
	if err := needs(c.claims.Video.RoomAdmin && c.claims.Video.Room == name, "roomAdmin for this room"); err != nil {
		return nil, err
	}
	return c.read(name)
}

// path returns one under the room's route. It cannot reach a later meeting, in which ids would mean something else.
func (m *meeting) path(route ...string) string {
	return admin.PathWith(url.Values{"life": {fmt.Sprint(m.Life)}}, append([]string{"rooms", m.Name}, route...)...)
}

func (m *meeting) change(method string, body proto.Message, route ...string) error {
	return m.call.ask(method, m.path(route...), body, new(signalpb.Event))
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
	return nil, nil, refuse("not_found", "nobody in the room has the identity %.300q", identity)
}
