package main

import (
	"fmt"

	"github.com/lanternwork/lantern/internal/credentials"
)

type credentialsCommand struct {
	Init credentialsInitCommand `cmd:"" help:"Make a new cluster's credentials."`
}

type credentialsInitCommand struct {
	Dir string `arg:"" help:"Where to put a folder for each role."`
}

func (c *credentialsInitCommand) Run() error {
	if err := credentials.Init(c.Dir); err != nil {
		return err
	}
	fmt.Printf("Made store, worker, gateway and admin in %s. Give each machine only its role's folder.\n", c.Dir)
	return nil
}
