package judge

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// In each story, r is a restart of most store nodes, s one after which they compared no logs, t one in turn that made them
// compare logs all the same, m a move, and k a handshake.
// The last move is the one in question.
func TestKeysWearOutOnlyAtTheDocumentedLimits(t *testing.T) {
	moves := func(n int) string { return strings.Repeat("m", n) }
	for story, want := range map[string]bool{
		moves(20):                         false,
		"rrrm":                            false,
		"rrrrm":                           true,
		"rkrrrm":                          false,
		"rrrmr":                           false,
		"r" + moves(15):                   false,
		"r" + moves(16):                   true,
		"mmr" + moves(15):                 false,
		"rk" + moves(16):                  false,
		"r" + moves(10) + "r" + moves(15): false,
		"r" + moves(10) + "r" + moves(16): true,
		"r" + moves(15) + "rm":            false,
		"r" + moves(16) + "rm":            true,
		"r" + moves(16) + "krm":           false,
		"t" + moves(15):                   false,
		"t" + moves(16):                   true,
		"tk" + moves(16):                  false,
		"s" + moves(20):                   false,
		"r" + moves(10) + "s" + moves(5):  false,
		"r" + moves(10) + "s" + moves(6):  true,
	} {
		var faults []record.Fault
		var keyed moment
		epoch := uint64(100)
		r := &room{epochSpans: []epochSpan{{epoch: epoch}}}
		for i, step := range story {
			switch at := moment(i+1) * 2 * time.Second; step {
			case 'r':
				epoch += 1 << 16
				fallthrough
			case 's':
				for _, node := range []string{"s1", "s2"} {
					faults = append(faults, record.Fault{Span: span{From: at, To: at + time.Second}, Action: record.Kill, Role: record.Store, Node: node})
				}
			case 't':
				epoch += 1 << 16
				for i, node := range []string{"s1", "s2"} {
					from := at + moment(i)*600*time.Millisecond
					faults = append(faults, record.Fault{Span: span{From: from, To: from + 400*time.Millisecond}, Action: record.Kill, Role: record.Store, Node: node})
				}
			case 'm':
				epoch++
				r.epochSpans = append(r.epochSpans, epochSpan{epoch: epoch, claimed: at})
			case 'k':
				keyed = at
			}
		}
		judged := &trial{Verdict: newVerdict(&record.Record{Faults: faults})}
		if got := judged.wornOut(r, keyed, r.epochSpans[len(r.epochSpans)-1]); got != want {
			t.Errorf("after %s the keys are worn out: %v", story, got)
		}
	}
}

// Most store nodes restart at 1 s, and the room then moves once a second from 10 s. Her last route is of its last epoch.
func TestSomebodyNeedsAGatewayFromTheLossOfHerKeysUntilHerHandshake(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	for name, c := range map[string]struct {
		moves     int
		keyed     bool
		handshake []moment
		gap       span
		paired    bool
	}{
		"her handshake ends the gap":       {16, false, []moment{28 * s}, span{From: 24900 * ms, To: 28100 * ms}, false},
		"the stream ends before that":      {16, false, []moment{28 * s}, span{From: 24900 * ms, To: 27 * s}, false},
		"she leaves before that":           {16, false, nil, span{From: 24900 * ms, To: 27 * s}, false},
		"the gap ends before the claim":    {16, false, []moment{28 * s}, span{From: 22 * s, To: 24900 * ms}, true},
		"it begins after her handshake":    {16, false, []moment{28 * s}, span{From: 28100 * ms, To: 31 * s}, true},
		"the claim has kept her worn keys": {16, true, nil, span{From: 24900 * ms, To: 27 * s}, true},
		"it had no right to drop them":     {15, false, []moment{28 * s}, span{From: 23900 * ms, To: 28100 * ms}, true},
	} {
		restart := record.Fault{Span: span{From: s, To: 2 * s}, Action: record.Kill, Role: record.Store, Node: "s1"}
		other := restart
		other.Node = "s2"
		r, epoch := &room{epochSpans: []epochSpan{{epoch: 1}}}, uint64(1<<16)
		for i := range c.moves {
			epoch++
			r.epochSpans = append(r.epochSpans, epochSpan{epoch: epoch, claimed: moment(10+i) * s})
		}
		told := &signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Route{Route: &signalpb.Route{Keyed: c.keyed}}}
		person := &session{Person: &record.Person{}, room: r, until: 40 * s, rekeyed: c.handshake, messages: []message{{in: told}}}
		judged := &trial{Verdict: newVerdict(&record.Record{Faults: []record.Fault{restart, other}})}
		judged.findKeyless(person)
		if person.paired(c.gap) != c.paired {
			t.Errorf("%s: her standby could move her: %v", name, !c.paired)
		}
	}
}

func TestOnlyAHindranceInTheStorePutsOffANodesReturn(t *testing.T) {
	const s = time.Second
	kill := record.Fault{Span: span{From: 10 * s, To: 11 * s}, Action: record.Kill, Role: record.Store, Node: "s1"}
	for _, c := range []struct {
		role   record.Role
		during span
		back   moment
	}{
		{record.Store, span{From: 10 * s, To: 15 * s}, 17 * s},
		{record.Store, span{From: 12 * s, To: 15 * s}, 13 * s},
		{record.Worker, span{From: 10 * s, To: 15 * s}, 13 * s},
	} {
		judged := &trial{Verdict: newVerdict(&record.Record{Faults: []record.Fault{kill, {Span: c.during, Action: record.Hinder, Role: c.role}}})}
		if back := judged.restarting(kill).To; back != c.back {
			t.Errorf("with %+v the node is back at %v", c, back)
		}
	}
}

func TestAStoppedNodeIsBackAtOnceOnlyWithItsOwnDisk(t *testing.T) {
	for disk, want := range map[string]moment{record.KeptDisk: failureTimeout, "with an old disk": recoveryLimit} {
		judged := &trial{Verdict: newVerdict(&record.Record{})}
		if back := judged.restarting(record.Fault{Action: record.Drain, Role: record.Store, Detail: disk}).To; back != want {
			t.Errorf("%s it is back after %v", disk, back)
		}
	}
}
