package admin

import "github.com/lanternwork/lantern/proto/signalpb"

func (c *call) move() (*signalpb.Event, error) {
	var m signalpb.Move
	if err := c.decode(&m); err != nil {
		return nil, err
	}
	if m.GetTo() == c.room {
		return nil, refusal(signalpb.Error_CODE_INVALID, `"to" must name another room`)
	}
	if err := c.allow(m.GetTo()); err != nil {
		return nil, err
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Move{Move: &m}})
}
