// Package judge holds a record against lantern's promises. Of lantern it knows
// the documents and the generated message types, and nothing else.
package judge

import (
	"maps"
	"slices"
	"sync"

	"github.com/lanternwork/lantern/audit/record"
)

type (
	moment = record.Time
	span   = record.Span
)

// trial is one record, and what has been worked out from it.
type trial struct {
	*record.Record
	*Verdict
	sessions []*session
	rooms    map[string]*room
	holes
}

// Judge checks everything.
func Judge(r *record.Record) *Verdict {
	t := &trial{Record: r, Verdict: newVerdict(r), rooms: map[string]*room{}, sessions: make([]*session, len(r.People))}
	t.eachPerson(func(i int) { t.sessions[i] = t.readSession(r.People[i]) })
	for _, s := range t.sessions {
		if t.rooms[s.Room] == nil {
			t.rooms[s.Room] = &room{name: s.Room, seen: []moment{0}, log: map[uint64]entry{}}
		}
		t.rooms[s.Room].admit(s)
	}
	t.findOutages()
	for _, name := range slices.Sorted(maps.Keys(t.rooms)) {
		room := t.rooms[name]
		t.readLog(room)
		t.checkEpochSpans(room)
		t.checkRosters(room)
		t.checkEffects(room)
		t.checkNotices(room)
	}
	t.eachPerson(func(i int) { t.findKeyless(t.sessions[i]) })
	t.eachPerson(func(i int) {
		s := t.sessions[i]
		t.checkFeed(s)
		t.checkRequests(s)
		t.checkJoin(s)
		t.checkRekeys(s)
		t.checkMedia(s)
		t.checkNominations(s)
	})
	t.checkHoles()
	t.checkRecovery()
	t.checkTakeoversWithoutGateways()
	t.checkSecrets()
	t.checkWebhooks()
	t.checkNameReuse()
	for _, listening := range r.Listenings {
		t.checkListening(listening)
	}
	for _, lapse := range r.Lapses {
		t.count("lapses: "+lapse, 1)
	}
	for _, breach := range r.Breaches {
		t.fail(Roles, breach.From, "%s", breach.Text)
	}
	t.count("packets of LiveKit's clients", r.CallPackets)
	for _, breach := range r.CallBreaches {
		t.fail(LiveKit, breach.From, "%s", breach.Text)
	}
	for _, incident := range r.Incidents {
		if incident.Late {
			t.late(ServersUp, incident.Span, incident.Length()/2, "%s", incident.Text)
		} else {
			t.fail(ServersUp, incident.From, "%s", incident.Text)
		}
	}
	return t.Verdict
}

func (t *trial) eachPerson(f func(i int)) {
	const ways = 4
	var group sync.WaitGroup
	for way := range ways {
		group.Go(func() {
			for i := way; i < len(t.People); i += ways {
				f(i)
			}
		})
	}
	group.Wait()
}
