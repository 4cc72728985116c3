package admin

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// upgradeOf adds up what the shards that have answered say of versions.
func upgradeOf(shards []*clusterpb.Shard) *adminpb.Upgrade {
	upgrade := &adminpb.Upgrade{Target: version.Current}
	for _, shard := range shards {
		if shard == nil {
			continue
		}
		if committed := shard.GetVersion(); upgrade.Version == 0 || committed < upgrade.Version {
			upgrade.Version = committed
		}
		upgrade.Older = append(upgrade.Older, shard.GetOlder()...)
	}
	slices.Sort(upgrade.Older)
	upgrade.Older = slices.Compact(upgrade.Older)
	return upgrade
}

// UpgradeAdvice says what to do with the servers that hold up an upgrade. A member of the store does so while it is stopped too.
func UpgradeAdvice(older []string) string {
	var members, others, steps []string
	for _, server := range older {
		if strings.HasPrefix(server, "store node ") {
			members = append(members, server)
		} else {
			others = append(others, server)
		}
	}
	if len(others) > 0 {
		steps = append(steps, "upgrade or stop "+strings.Join(others, ", "))
	}
	if len(members) > 0 {
		steps = append(steps, "upgrade "+strings.Join(members, ", "))
	}
	return strings.Join(steps, ", and ")
}

// finishUpgrade commits this build's version in every shard. It first asks them all, so that an older
// server which only one of them knows of leaves every shard as it was, and a rollback stays possible.
func (c *call) finishUpgrade() (*adminpb.Upgrade, error) {
	shards, err := c.inspect(false)
	if err != nil {
		return nil, err
	}
	if older := upgradeOf(shards).GetOlder(); len(older) > 0 {
		return nil, &Error{Status: http.StatusConflict, Code: "conflict", Message: "nothing was changed: first " + UpgradeAdvice(older)}
	}
	replies, err := c.askAll(&clusterpb.ToStore{Kind: &clusterpb.ToStore_FinishUpgrade{FinishUpgrade: &clusterpb.FinishUpgrade{}}})
	for i, reply := range replies {
		shards[i] = reply.GetShard()
		if reply.GetObstacle() != "" {
			err = errors.Join(err, errors.New(reply.GetObstacle()))
		} else if reply != nil && reply.GetShard() == nil {
			err = errors.Join(err, errors.New("a store node of the older build has taken the lead"))
		}
	}
	if err != nil {
		return nil, pending("some shards may have finished the upgrade, so do not roll back, and repeat this call", err)
	}
	return upgradeOf(shards), nil
}
