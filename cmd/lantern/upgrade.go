package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
)

type upgradeCommand struct {
	Finish upgradeFinishCommand `cmd:"" help:"Commit the cluster to the build that all its servers now run. After that there is no rollback, and older servers are refused."`
}

type upgradeFinishCommand struct {
	adminFlags `embed:""`
}

func (c *upgradeFinishCommand) Run(ctx context.Context) error {
	var upgrade adminpb.Upgrade
	err := c.call(ctx, http.MethodPost, admin.Path("upgrade", "finish"), nil, &upgrade)
	if failed, ok := errors.AsType[*admin.Error](err); ok && failed.Status == http.StatusNotFound {
		return fmt.Errorf("nothing was changed: first upgrade the gateway at %s", c.Gateway)
	} else if err != nil {
		return err
	}
	return c.show(&upgrade, func(row func(...any)) { row("Version", describeVersion(&upgrade)) })
}

// describeVersion gives the cluster's version, and says what is left to do if an upgrade is unfinished.
func describeVersion(upgrade *adminpb.Upgrade) string {
	if upgrade.GetVersion() >= upgrade.GetTarget() {
		return fmt.Sprint(upgrade.GetVersion())
	}
	next := "run 'lantern upgrade finish'"
	if older := upgrade.GetOlder(); len(older) > 0 {
		next = "upgrade " + strings.Join(older, ", ") + ", and then " + next
	}
	return fmt.Sprintf("%d; the upgrade to %d is unfinished: %s", upgrade.GetVersion(), upgrade.GetTarget(), next)
}
