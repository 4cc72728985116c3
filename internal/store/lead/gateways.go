package lead

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A gateway of another cell is a visitor. If its own cell is jammed it loses every worker, so it
// has no say in this cell's verdicts, unless the shard hears too few gateways of its own.

// gatewayQuiet is two answers to heartbeats and a margin.
const gatewayQuiet = 1200 * time.Millisecond

// fewestOwnGateways keeps one gateway's broken link from failing a worker that visitors reach.
const fewestOwnGateways = 2

func (t *Term) hears(gateway *Peer) bool {
	return !gateway.gone() && t.now.Sub(gateway.heard) < gatewayQuiet
}

func (t *Term) visits(gateway *Peer) bool {
	header := &t.pendingBatch.Header
	return !shardlist.Cell(gateway.Hello.GetCell()).Own(int(header.Shards)).Has(int(header.Shard))
}

func (t *Term) witnesses(gateway *Peer) bool {
	return t.visitorsStandIn || !t.visits(gateway) //mutant:visitors-have-no-say
}

// heardGateways returns, in order, the names of the gateways that could report a lost worker. One whose
// machine is gone has an open link for a while yet, and must not block a verdict.
func (t *Term) heardGateways() []string {
	d := &t.directory
	if slices.ContainsFunc(d.gateways, (*Peer).gone) { // Its people are dialling the others.
		t.Placer.Disturb(t.now)
	}
	d.gateways = slices.DeleteFunc(d.gateways, (*Peer).gone)
	var own, visitors []string
	for _, gateway := range d.gateways {
		switch {
		case !t.hears(gateway):
		case t.visits(gateway):
			visitors = append(visitors, gateway.Hello.GetGateway())
		default:
			own = append(own, gateway.Hello.GetGateway())
		}
	}
	t.visitorsStandIn = len(own) < fewestOwnGateways && t.Placer.Health.Age() >= gatewayQuiet //mutant:visitors-stand-in
	if t.visitorsStandIn {
		own = append(own, visitors...)
	}
	slices.Sort(own)
	return slices.Compact(own) // One that has used a tunnel has two links.
}

// gatewayLate is a little more than the time between a gateway's answers, and less than a planned move waits for its clients.
const gatewayLate = 750 * time.Millisecond

// silentGateway returns when a gateway that is late, and may still have people, was last heard. It is the earliest such time, or zero.
func (t *Term) silentGateway() (heard time.Time) {
	gateways := t.directory.gateways
	if t.Placer.Health.Age() < placement.GatewayLeftWithin { // One that froze before the term has sent no Sync.
		gateways = slices.Concat(gateways, t.cfg.Gateways)
	}
	for _, gateway := range gateways {
		silence := t.now.Sub(gateway.heard)
		mayHavePeople := !gateway.gone() && silence < placement.GatewayLeftWithin
		if silence >= gatewayLate && mayHavePeople && (heard.IsZero() || gateway.heard.Before(heard)) {
			heard = gateway.heard
		}
	}
	return heard
}

// sight passes on a gateway's report. Its clients' word counts wherever they are connected.
func (t *Term) sight(from *Peer, report *clusterpb.ReachReport) {
	report.LinkLost = report.GetLinkLost() && t.witnesses(from)
	t.Placer.Health.Sight(t.now, from.Hello.GetGateway(), report)
	t.round.news = true
}
