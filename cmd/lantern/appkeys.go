package main

import (
	"fmt"
	"os"

	"github.com/lanternwork/lantern/internal/credentials"
)

type addKeyCommand struct {
	Dir   string `arg:"" help:"The folder from 'lantern credentials init'."`
	Rooms string `required:"" placeholder:"PREFIX*" help:"The rooms that the key is for, such as 'acme/*', or '*' for the whole cluster."`
}

func (c *addKeyCommand) Run() error {
	key, err := credentials.AddAppKey(c.Dir, c.Rooms)
	if err != nil {
		return err
	}
	fmt.Printf("Key:     %s\nSecret:  %s\nRooms:   %s\nCopy the gateway folder to its machines.\n", key.ID, key.Secret, c.Rooms)
	nameBadLines(c.Dir)
	return nil
}

type removeKeyCommand struct {
	Dir string `arg:"" help:"The folder from 'lantern credentials init'."`
	Key string `arg:"" help:"The key's name, which begins its line in gateway/app.keys."`
}

func (c *removeKeyCommand) Run() error {
	if err := credentials.RemoveAppKey(c.Dir, c.Key); err != nil {
		return err
	}
	fmt.Println("Removed. Copy the gateway folder to its machines. Calls in progress go on.")
	nameBadLines(c.Dir)
	return nil
}

func nameBadLines(dir string) {
	bad, err := credentials.BadLines(dir)
	if err != nil {
		fmt.Fprintln(os.Stderr, "Gateways cannot use all of this folder:", err)
	}
	for _, line := range bad {
		fmt.Fprintln(os.Stderr, "Gateways leave out this line:", line)
	}
}
