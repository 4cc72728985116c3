package roomservice

import (
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// Dispatches has the calls of LiveKit's AgentDispatchService.
var Dispatches = twirp.Service{
	"CreateDispatch": taking((*call).createDispatch),
	"DeleteDispatch": taking((*call).deleteDispatch),
	"ListDispatch":   taking((*call).listDispatches),
}

// createDispatch starts a meeting if none is running.
func (c *call) createDispatch(wish *livekitpb.NewAgentDispatch) (proto.Message, error) {
	m, err := c.administer(wish.Room)
	if twirp.NotFound(err) {
		m, err = c.makeRoom(&livekitpb.NewRoom{Name: wish.Room})
	}
	if err != nil {
		return nil, err
	}
	made := new(adminpb.Dispatch)
	err = c.Ask(http.MethodPost, m.path("dispatches"), model.NewDispatch(wish), made)
	return m.Dispatch(made), err
}

func (c *call) deleteDispatch(wish *livekitpb.AboutDispatch) (proto.Message, error) {
	m, err := c.administer(wish.Room)
	if err != nil {
		return nil, err
	}
	if wish.DispatchId == "" {
		return nil, twirp.Refuse("invalid_argument", "the call needs a dispatch_id")
	}
	deleted := new(adminpb.Dispatch)
	err = c.Ask(http.MethodPost, m.path("dispatches", wish.DispatchId, "cancel"), nil, deleted)
	return m.Dispatch(deleted), err
}

func (c *call) listDispatches(wish *livekitpb.AboutDispatch) (proto.Message, error) {
	m, err := c.administer(wish.Room)
	if err != nil {
		return nil, err
	}
	listed := new(livekitpb.AgentDispatches)
	for _, d := range m.described.GetDispatches() {
		if wish.DispatchId == "" || wish.DispatchId == d.GetId() {
			listed.AgentDispatches = append(listed.AgentDispatches, m.Dispatch(d))
		}
	}
	return listed, nil
}
