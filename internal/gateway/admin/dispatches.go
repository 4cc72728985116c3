package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (c *call) createDispatch() (*adminpb.Dispatch, error) {
	var asked adminpb.NewDispatch
	if err := c.decode(&asked); err != nil {
		return nil, err
	}
	wish, err := c.dispatching(&asked)
	if err != nil {
		return nil, err
	}
	if _, err := c.submit(&clusterpb.Command{Dispatching: wish}); err != nil {
		return nil, err
	}
	return cmp.Or(c.findDispatch(wish.Add[0].GetId()), wish.Add[0]), nil // The change has committed, whether or not it can now be read.
}

// dispatching gives dispatches their ids, which are the same for each try of a call with a key. It returns nil for none.
func (c *call) dispatching(all ...*adminpb.NewDispatch) (*clusterpb.Dispatching, error) {
	if len(all) == 0 {
		return nil, nil
	}
	if err := agents.Check(all...); err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "%v", err)
	}
	wish, call := new(clusterpb.Dispatching), c.commandID()
	for i, asked := range all {
		wish.Add = append(wish.Add, &adminpb.Dispatch{Id: fmt.Sprintf("AD_%016x", hash(fmt.Sprint(call, i))), Asked: asked})
	}
	return wish, nil
}

// deleteDispatch answers with the dispatch as it was.
func (c *call) deleteDispatch() (*adminpb.Dispatch, error) {
	id := c.PathValue("dispatch")
	before := c.findDispatch(id)
	if _, err := c.submit(&clusterpb.Command{Dispatching: &clusterpb.Dispatching{Delete: id}}); err != nil {
		return nil, err
	}
	return cmp.Or(before, &adminpb.Dispatch{Id: id}), nil
}

// findDispatch returns nil if the meeting has no such dispatch, or cannot be read.
func (c *call) findDispatch(id string) *adminpb.Dispatch {
	r, _ := c.rooms.describe(c.Context(), c.room)
	if i := slices.IndexFunc(r.GetDispatches(), func(d *adminpb.Dispatch) bool { return d.GetId() == id }); i >= 0 {
		return r.GetDispatches()[i]
	}
	return nil
}
