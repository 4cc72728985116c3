package main

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/token"
)

type tokenCommand struct {
	Credentials  string            `required:"" placeholder:"DIR" help:"The admin folder from 'lantern credentials init'."`
	Room         string            `nonempty:"" help:"The room to join. In an admin token, the only room that it may manage."`
	Identity     string            `help:"Who joins. A later join under the same identity replaces the earlier one."`
	DisplayName  string            `placeholder:"NAME" help:"The name that others see."`
	Attribute    map[string]string `placeholder:"KEY=VALUE" mapsep:"none" help:"An attribute that others see, and the holder cannot change. Repeat it for more."`
	Grant        []string          `nonempty:"" enum:"publish,subscribe,message,no-message,no-microphone,no-camera,no-screen,moderate,hidden,wait,full-feed,full_feed,admin" default:"publish,subscribe" help:"What the holder may do, from: ${enum}. Publish, subscribe and moderate bring message along, unless no-message is given."`
	MoveTo       []string          `placeholder:"ROOM" sep:"none" help:"A room to which the holder may move people, as a moderator. Repeat it for more."`
	ExpectedSize uint32            `placeholder:"N" help:"How many people the room should get."`
	ValidFor     time.Duration     `default:"1h" help:"How long the token admits its holder. A call outlives its token."`
}

func (c *tokenCommand) Validate() error {
	switch {
	case c.ValidFor <= 0:
		return errors.New("--valid-for must be above zero")
	case (c.Room == "" || c.Identity == "") && !slices.Contains(c.Grant, "admin"):
		return errors.New("give --room and --identity, or --grant admin")
	case slices.Contains(c.Grant, "message") && slices.Contains(c.Grant, "no-message"):
		return errors.New("--grant has both message and no-message")
	case c.Room != "":
		return room.CheckName(c.Room)
	}
	return nil
}

func (c *tokenCommand) Run() error {
	granted := func(name string) bool { return slices.Contains(c.Grant, name) }
	// stated is for a grant that others imply, unless it or its opposite is given.
	stated := func(name string) *bool {
		if granted(name) || granted("no-"+name) {
			return new(granted(name))
		}
		return nil
	}
	key, err := signingKey(c.Credentials)
	if err != nil {
		return err
	}
	signed, err := token.Sign(key, token.Claims{
		Room: c.Room, AllRooms: c.Room == "", Identity: c.Identity, Name: c.DisplayName, Attributes: c.Attribute,
		Grants: token.Grants{
			Publish: granted("publish"), Subscribe: granted("subscribe"), Message: stated("message"), Moderate: granted("moderate"),
			Microphone: stated("microphone"), Camera: stated("camera"), Screen: stated("screen"), Hidden: granted("hidden"), Wait: granted("wait"),
			FullFeed: granted("full-feed") || granted("full_feed"), Admin: granted("admin"),
		},
		MoveTo: c.MoveTo, ExpectedSize: c.ExpectedSize, Expires: time.Now().Add(c.ValidFor),
	})
	if err != nil {
		return err
	}
	fmt.Println(signed)
	return nil
}

func signingKey(dir string) (token.Key, error) {
	set, err := credentials.Load(dir)
	if err != nil {
		return token.Key{}, err
	}
	keys := set.TokenKeys()
	if len(keys) == 0 {
		return token.Key{}, fmt.Errorf("%s is for the %s role, which cannot sign tokens: use the admin folder", dir, set.Role())
	}
	return keys[0], nil
}

// keyFile checks a flag's file of token keys. The function that it returns reads the first afresh, since keys are rotated.
func keyFile(flag, path string) (func() (token.Key, error), error) {
	var complained sync.Map
	read := func() (token.Key, error) {
		keys, bad, err := credentials.ReadTokenKeys(path)
		if err != nil {
			return token.Key{}, fmt.Errorf("%s: %w", flag, err)
		}
		for _, line := range bad {
			if _, known := complained.LoadOrStore(line.Error(), true); !known {
				slog.Error("a line of a file of keys is left out", "flag", flag, "err", line)
			}
		}
		return keys[0], nil
	}
	_, err := read()
	return read, err
}
