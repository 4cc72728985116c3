package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/lanternwork/lantern/proto/signalpb"
)

type roomsMoveCommand struct {
	roomArgument `embed:""`
	Identities   []string `arg:"" optional:"" name:"identity" help:"Who is moved."`
	To           string   `required:"" placeholder:"ROOM" help:"The room to move them to."`
	Everybody    bool     `help:"Move everybody who is not hidden."`
}

func (c *roomsMoveCommand) Validate() error {
	if c.Everybody == (len(c.Identities) > 0) {
		return errors.New("give either some identities or --everybody")
	}
	return nil
}

func (c *roomsMoveCommand) Run(ctx context.Context, parent *roomsCommand) error {
	var event signalpb.Event
	if err := parent.call(ctx, http.MethodPost, c.path("move"), &signalpb.Move{To: c.To, Identities: c.Identities, Everybody: c.Everybody}, &event); err != nil {
		return err
	}
	return parent.show(&event, func(row func(...any)) {
		r := event.GetMoveResult()
		row(fmt.Sprint("position ", event.GetPosition()), fmt.Sprint(r.GetMoved(), " moved")+
			when(r.GetStayed() > r.GetRefused(), fmt.Sprintf(", %d stayed since their clients cannot follow", r.GetStayed()-r.GetRefused()))+
			when(r.GetRefused() > 0, fmt.Sprintf(", %d refused by the other room (%s)", r.GetRefused(), r.GetRefusal()))+
			when(r.GetAbsent() > 0, fmt.Sprintf(", %d not in the room", r.GetAbsent())))
	})
}
