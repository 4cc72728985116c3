package main

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/version"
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
	if err := c.call(ctx, http.MethodPost, admin.Path("upgrade", "finish"), nil, &upgrade); err != nil {
		return err
	}
	if upgrade.GetVersion() < version.Current { // An older gateway knows of no upgrade.
		return fmt.Errorf("the cluster is still at version %d: first upgrade the gateway at %s, and every other server", upgrade.GetVersion(), c.Gateway)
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
		next = admin.UpgradeAdvice(older) + ", and then " + next
	}
	return fmt.Sprintf("%d; the upgrade to %d is unfinished: %s", upgrade.GetVersion(), upgrade.GetTarget(), next)
}
