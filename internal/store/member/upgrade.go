package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternwork/lantern/internal/store/etcddata"
	"github.com/lanternwork/lantern/internal/store/logfile"
)

// Nodes of the first two releases cannot share a shard with this build, so a shard's nodes are restarted together.
// They compare their logs as after any outage. If the winner's is from the first release, it imports that, and the others copy that.

const (
	// earlierStatusPath is where the first release answers. It sees no answer from this build, and so waits.
	earlierStatusPath = "/lantern/status"
	sumsTimeout       = 10 * time.Second
)

var errEarlierBuild = errors.New("runs an earlier build that cannot run beside this one; upgrade to the last release first, or stop every server and start them all with this build")

// findEarlierBuild says why one of some nodes gave no answer, if that is its build.
func (p *peers) findEarlierBuild(ctx context.Context, silent []string) error {
	for _, name := range silent {
		for _, path := range []string{statusPath, earlierStatusPath} {
			if _, err := p.ask(ctx, quickSurvey, name, path, nil); errors.Is(err, errEarlierBuild) {
				return fmt.Errorf("%s %w", name, err)
			}
		}
	}
	return nil
}

// checkEarlier compares the winner's replica with the other nodes', since its batches may have no checksums.
// It fails if they outvote it, and reports whether it is beyond doubt.
func (m *Member) checkEarlier(ctx context.Context, earlier *etcddata.Replica) (sound bool, err error) {
	var others []map[int64]uint32
	for _, name := range m.names {
		var sums map[int64]uint32
		if name != m.cfg.Name && m.peers.call(ctx, sumsTimeout, name, sumsPath, nil, &sums) == nil {
			others = append(others, sums)
		}
	}
	outvoted, tied := crossCheck(earlier.Sums, others)
	if outvoted != 0 {
		return false, errors.Join(fmt.Errorf("%w: the other nodes have another batch at revision %d", logfile.ErrDamaged, outvoted), earlier.Condemn())
	}
	if tied != 0 {
		damageFound.Inc()
		m.log.Error("the nodes' copies of a batch differ, and none has a majority", "revision", tied)
	}
	return tied == 0, nil
}

// importLog returns a log that ranks as the replica does.
func (m *Member) importLog(earlier *etcddata.Replica) (*logfile.File, error) {
	m.log.Info("importing the data of an earlier build", "batches", len(earlier.Sums), "bytes", earlier.Size)
	log, err := m.data.newLog(earlier.Size)
	if err != nil {
		return nil, err
	}
	w := appender{log: log, vote: logfile.Vote{Term: earlier.Vote}}
	if err = earlier.Entries(w.add); err == nil {
		err = w.finish()
	}
	if err != nil {
		abandon(log)
		return nil, err
	}
	return log, nil
}

// crossCheck returns a revision at which more copies differ from one's own than match it, and one at which as many do.
func crossCheck(own map[int64]uint32, others []map[int64]uint32) (outvoted, tied int64) {
	for revision, sum := range own {
		copies := map[uint32]int{sum: 1}
		for _, sums := range others {
			if theirs, has := sums[revision]; has {
				copies[theirs]++
			}
		}
		for theirs, count := range copies {
			if count > copies[sum] {
				outvoted = revision
			} else if count == copies[sum] && theirs != sum {
				tied = revision
			}
		}
	}
	return outvoted, tied
}

func (m *Member) serveSums(w http.ResponseWriter, _ *http.Request) {
	m.mu.Lock()
	earlier := m.own.earlier
	m.mu.Unlock()
	var sums map[int64]uint32
	if earlier != nil {
		sums = earlier.Sums
	}
	reply(w, sums)
}
