//go:build linux && faults

package main

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/judge"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const ms = time.Millisecond

// doctorings each make a true record show one broken promise.
var doctorings = []struct {
	name   string
	breaks judge.Check
	doctor func(doctor)
}{
	{"the log loses its tail", judge.Durable, func(d doctor) {
		d.lastLogs(func(l *adminpb.Log) {
			asked := requested(l)
			last := asked[len(asked)-1] // Bookkeeping that no client has seen may follow it.
			l.Entries = slices.DeleteFunc(l.Entries, func(e *adminpb.LogEntry) bool { return e.Position >= last.Position })
		})
	}},
	{"an acknowledged entry is replaced", judge.Durable, func(d doctor) {
		d.lastLogs(func(l *adminpb.Log) { requested(l)[3].Kind = &signalpb.Event_Reconnected{} })
	}},
	{"a refused change takes effect", judge.Refusal, func(d doctor) {
		d.tapes(func(e record.Entry) []record.Entry {
			if e.Kind == record.Acknowledged && e.Channel == 5 {
				e.Kind = record.Refused
			}
			return []record.Entry{e}
		})
	}},
	{"a change takes effect twice", judge.Once, func(d doctor) {
		d.lastLogs(func(l *adminpb.Log) {
			last, again := l.Entries[len(l.Entries)-1], proto.CloneOf(requested(l)[3])
			again.Position = last.Position + 1
			l.Entries = append(l.Entries, &adminpb.LogEntry{Position: again.Position, Epoch: last.Epoch, Kind: &adminpb.LogEntry_Event{Event: again}})
		})
	}},
	{"a roster forgets a change", judge.State, func(d doctor) {
		lastAnswers(d, "", func(r *adminpb.Room) { r.Roster.Tracks = nil })
	}},
	{"a feed skips a position", judge.Feed, func(d doctor) {
		d.feeds(func(f *signalpb.Feed) { f.First++ })
	}},
	{"a feed counts an event that it should show", judge.Feed, func(d doctor) {
		d.feeds(func(f *signalpb.Feed) { f.Events = nil })
	}},
	{"the application misses an event", judge.Events, func(d doctor) { d.drop(record.GotEvent, d.calm(), 2*time.Second) }},
	{"the application gets an event twice", judge.Events, func(d doctor) { d.repeatFirst(record.GotEvent) }},
	{"an old epoch's packet is delivered", judge.Gate, func(d doctor) { d.repeatFirst(record.GotPacket) }},
	{"a worker nominates without a claim", judge.Standbys, func(d doctor) { d.changeNominations(func(_, epoch []byte) { epoch[0]++ }) }},
	{"an old owner's nomination outranks its successor's", judge.Standbys, func(d doctor) {
		d.changeNominations(func(value, epoch []byte) {
			value[0]++
			binary.BigEndian.PutUint64(epoch, binary.BigEndian.Uint64(epoch)-1)
		})
	}},
	{"media waits for the gateways after a crash", judge.Recovery, func(d doctor) {
		kill := d.fault(record.Worker, record.Kill).From
		for _, gateway := range []string{"g1", "g2", "g3"} {
			d.add(record.Gateway, record.Pause, gateway, kill-ms, 1100*ms)
		}
		for _, p := range d.People {
			p.IgnoresStandbys = false
		}
		d.drop(record.GotFrame, kill, 1200*ms)
	}},
	{"an old epoch's message is delivered", judge.Gate, func(d doctor) { d.repeatFirst(record.GotControl) }},
	{"an SRTP index protects two payloads", judge.Index, func(d doctor) { d.forge(func(*rtp.Header) {}) }},
	{"an SRTCP index is used twice", judge.Index, func(d doctor) {
		d.tapes(func(e record.Entry) []record.Entry {
			if e.Kind == record.DatagramIn && e.Data[0]>>6 == 2 && e.Data[1] == 201 { // Reports begin with a receiver report.
				return []record.Entry{e, e}
			}
			return []record.Entry{e}
		})
	}},
	{"a successor starts below its predecessor", judge.Sequence, func(d doctor) {
		d.forge(func(h *rtp.Header) { h.CSRC[0]++; h.SequenceNumber-- })
	}},
	{"a jump is too long for a receiver", judge.Sequence, func(d doctor) {
		d.forge(func(h *rtp.Header) { h.PayloadType, h.SequenceNumber = h.PayloadType|0x80, h.SequenceNumber+1 })
	}},
	{"a successor's timestamps go back", judge.Clocks, func(d doctor) {
		d.forge(func(h *rtp.Header) { h.CSRC[0]++; h.SequenceNumber += 20000; h.Timestamp -= 90000 })
	}},
	{"a successor's timestamps leap by an hour", judge.Clocks, func(d doctor) {
		d.forge(func(h *rtp.Header) { h.CSRC[0]++; h.SequenceNumber += 20000; h.Timestamp += 3600 * 48000 })
	}},
	{"sound is played twice", judge.Media, func(d doctor) {
		d.tapes(func(e record.Entry) []record.Entry {
			if e.Kind == record.GotFrame && !record.ParseStamp(e.Data[record.DeliverySize:]).Video {
				return []record.Entry{e, e}
			}
			return []record.Entry{e}
		})
	}},
	{"what is played after a crash is stamped earlier", judge.Clocks, func(d doctor) {
		kill := d.fault(record.Worker, record.Kill).From
		d.tapes(func(e record.Entry) []record.Entry {
			if e.Kind == record.GotFrame && e.At > kill {
				said := record.ParseDelivery(e.Data)
				said.Timestamp -= 200_000
				e.Data = append(said.Append(nil), e.Data[record.DeliverySize:]...)
			}
			return []record.Entry{e}
		})
	}},
	{"a crash takes over 2 s", judge.Recovery, func(d doctor) { d.silence(d.fault(record.Worker, record.Kill).From, 2100*ms) }},
	{"a drain takes 250 ms", judge.Drain, func(d doctor) { d.silence(d.fault(record.Worker, record.Drain).From, 250*ms) }},
	{"a healthy room stops for 250 ms", judge.Bystander, func(d doctor) { d.silence(d.calm(), 250*ms) }},
	{"a tile freezes for 250 ms after its first frame", judge.Bystander, func(d doctor) { d.freezeNewTiles(250 * ms) }},
	{"a healthy worker loses its rooms", judge.Bystander, func(d doctor) { d.forget(record.Worker) }},
	{"a change commits with no quorum", judge.Outage, func(d doctor) {
		for i := range d.Faults {
			d.Faults[i].To += 2 * time.Second
		}
	}},
	{"an outage is not refused", judge.Outage, func(d doctor) {
		d.messages(func(m *signalpb.ServerMessage) {
			if m.GetRefusal() != nil {
				m.Kind = nil
			}
		})
	}},
	{"media stops in an outage", judge.OutageMedia, func(d doctor) { d.silence(d.fault(record.Store, record.Kill).From+200*ms, 250*ms) }},
	{"a client has to join again", judge.CallKept, func(d doctor) {
		d.messages(func(m *signalpb.ServerMessage) {
			if a := m.GetAttached(); a.GetAttachment() > 1 {
				a.Participant += 100
			}
		})
	}},
	{"a client has to make a new handshake", judge.CallKept, func(d doctor) { d.repeatFirst(record.Keys) }},
	{"a crash with the store well costs a handshake", judge.CallKept, func(d doctor) {
		d.rekeyAfter(d.fault(record.Worker, record.Kill).From)
	}},
	{"a crash costs a handshake long after its owner outlived a restart of the store", judge.CallKept, func(d doctor) {
		kill := d.fault(record.Worker, record.Kill)
		d.add(record.Worker, record.Pause, kill.Node, kill.From-2300*ms, 10*ms)
		d.add(record.Store, record.Drain, "s1", kill.From-2200*ms, 10*ms)
		d.add(record.Store, record.Drain, "s2", kill.From-2200*ms, 10*ms)
		d.rekeyAfter(kill.From)
	}},
	{"a crash costs a handshake in a rolling restart of the store", judge.CallKept, func(d doctor) {
		kill := d.fault(record.Worker, record.Kill).From
		d.add(record.Store, record.Drain, "s1", kill-1000*ms, 300*ms)
		d.add(record.Store, record.Drain, "s2", kill-200*ms, 300*ms)
		d.rekeyAfter(kill)
	}},
	{"a crash with most of the store costs a handshake, though the keys were kept", judge.CallKept, func(d doctor) { d.rekeyAfter(d.doubt()) }},
	{"keys that were dropped come back with lower SSRCs", judge.Sequence, func(d doctor) { d.lowerRoutes(d.doubt()) }},
	{"a crash in an outage costs a handshake, though no node restarted", judge.CallKept, func(d doctor) {
		for i, f := range d.Faults {
			if f.Role == record.Store {
				d.Faults[i].Action = record.Pause
			}
		}
		d.rekeyAfter(d.fault(record.Store, record.Pause).To)
	}},
	{"changes are refused in a storm that leaves the store alone", judge.Available, func(d doctor) {
		d.forget(record.Store)
		d.Storms = []record.Span{{To: d.End}}
	}},
	{"changes are refused with the store well", judge.Available, func(d doctor) { d.forget(record.Store) }},
	{"a fenced owner commits", judge.Epochs, func(d doctor) {
		d.lastLogs(func(l *adminpb.Log) { l.Entries[len(l.Entries)-1].Epoch-- })
	}},
	{"a drain loses packets", judge.Seamless, func(d doctor) { d.drop(record.DatagramIn, d.fault(record.Worker, record.Drain).From, 150*ms) }},
	{"a drain loses packets of those who asked to leave, and are still there", judge.Seamless, func(d doctor) {
		drain := d.fault(record.Worker, record.Drain).From
		leave, err := proto.Marshal(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Request{Request: &signalpb.Request{
			Counter: 1000, Change: &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}},
		}}})
		must(d.t, err)
		for _, p := range d.People {
			p.Straggles = true // Only the indexes can show the loss.
			p.Tape.Append(record.Entry{At: drain - time.Second, Kind: record.MessageOut, Data: leave})
		}
		d.drop(record.DatagramIn, drain, 150*ms)
	}},
	{"a drain loses frames and no index", judge.Seamless, func(d doctor) {
		for _, p := range d.People {
			p.Straggles = false // Whichever room moved, its people are owed every frame.
		}
		d.silence(d.fault(record.Worker, record.Drain).From, 100*ms)
	}},
	{"a payload is corrupt", judge.Media, func(d doctor) { d.forge(func(h *rtp.Header) { h.SequenceNumber-- }) }},
	{"a key is in a feed", judge.Secrets, func(d doctor) {
		var key []byte
		d.tapes(func(e record.Entry) []record.Entry {
			if e.Kind == record.Keys {
				key = e.Data
			}
			return []record.Entry{e}
		})
		d.feeds(func(f *signalpb.Feed) {
			f.Events = append(f.Events, &signalpb.Event{Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{Data: key}}})
		})
	}},
	{"the log shows a private message", judge.Secrets, func(d doctor) {
		d.lastLogs(func(l *adminpb.Log) {
			last := l.Entries[len(l.Entries)-1]
			private := &signalpb.Event{Position: last.Position + 1, Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{To: 1, Topic: "whisper"}}}
			l.Entries = append(l.Entries, &adminpb.LogEntry{Position: private.Position, Epoch: last.Epoch, Kind: &adminpb.LogEntry_Event{Event: private}})
		})
	}},
	{"history is dropped early", judge.History, func(d doctor) {
		d.lastLogs(func(l *adminpb.Log) { l.Entries = l.Entries[10:] })
	}},
	{"a webhook is lost", judge.Webhooks, func(d doctor) {
		d.Webhooks = slices.DeleteFunc(d.Webhooks, func(w record.Webhook) bool { return bytes.Contains(w.Body, []byte(`"person-1"`)) })
	}},
	{"the webhook of a meeting's start is lost", judge.Webhooks, func(d doctor) {
		d.starts(func(*adminpb.Notice) []*adminpb.Notice { return nil })
	}},
	{"a meeting is said to start twice", judge.Webhooks, func(d doctor) {
		d.starts(func(n *adminpb.Notice) []*adminpb.Notice {
			again := proto.CloneOf(n)
			again.Id += "0"
			return []*adminpb.Notice{n, again}
		})
	}},
	{"a meeting is said to start at the wrong position", judge.Webhooks, func(d doctor) {
		d.starts(func(n *adminpb.Notice) []*adminpb.Notice {
			n.Event.Position--
			return []*adminpb.Notice{n}
		})
	}},
	{"a meeting's webhook is lost", judge.Webhooks, func(d doctor) {
		d.Webhooks = slices.DeleteFunc(d.Webhooks, func(w record.Webhook) bool { return bytes.Contains(w.Body, []byte("guest.admitted")) })
	}},
	{"a phone loses a packet", judge.LiveKit, func(d doctor) {
		d.CallBreaches = append(d.CallBreaches, record.Incident{Text: "it got 3 in the place of 2"})
	}},
	{"a meeting leaves its script", judge.Roles, func(d doctor) { d.Breaches = append(d.Breaches, record.Incident{Text: "eve got in"}) }},
	{"a healthy room stops in a storm", judge.Bystander, func(d doctor) {
		d.Storms = []record.Span{{From: d.calm() - time.Second, To: d.calm() + time.Second}}
		d.silence(d.calm(), 250*ms)
	}},
	{"a room is silent long after a storm", judge.Recovery, func(d doctor) {
		kill := d.fault(record.Worker, record.Kill).From
		d.Storms = []record.Span{{From: kill, To: kill}}
		d.silence(kill, 4100*ms)
	}},
	{"a room is silent in a storm that has struck only its worker", judge.Recovery, func(d doctor) {
		kill := d.fault(record.Worker, record.Kill).From
		d.Faults = slices.DeleteFunc(d.Faults, func(f record.Fault) bool { return f.From != kill })
		d.Faults[0].To = kill
		d.Storms = []record.Span{{From: kill, To: d.End}}
		d.silence(kill, 2500*ms)
	}},
	{"a server exits", judge.ServersUp, func(d doctor) { d.Incidents = append(d.Incidents, record.Incident{Text: "w1 exited"}) }},
}

// timed are the checks that rest on a limit on time. This test is of the judge, and leaves the
// servers' speed to others. Every other check must hold in the true record.
var timed = []judge.Check{
	judge.Recovery, judge.Drain, judge.Bystander, judge.Outage, judge.OutageMedia, judge.Available, judge.Seamless,
}

func TestTheJudgeCatchesDoctoredRecords(t *testing.T) {
	dir := t.TempDir()
	o := options{Lantern: clustertest.Binary(t), Seed: 1, People: 8, Meetings: 1, Plays: []string{"kill-worker", "drain-worker", "lose-quorum"}}
	truth := perform(t, o)
	truth.Lags, truth.SlowSyncs, truth.Standstills = nil, nil, nil
	path := filepath.Join(dir, "record")
	must(t, truth.Save(path))
	before := judge.Judge(truth)
	requireSafety(t, before)
	// A busy machine may have left gaps in the true record, so a doctoring must bring a finding of its own.
	added := func(v *judge.Verdict, check judge.Check) []judge.Finding {
		return slices.DeleteFunc(slices.Clone(v.Findings), func(f judge.Finding) bool {
			known := func(old judge.Finding) bool { return old.Check == f.Check && old.At == f.At && old.Text == f.Text }
			return f.Check != check || slices.ContainsFunc(before.Findings, known)
		})
	}
	breaks := func(v *judge.Verdict, check judge.Check) bool {
		return slices.ContainsFunc(added(v, check), func(f judge.Finding) bool { return !f.Starved })
	}
	copyOfTruth := func(t *testing.T) doctor {
		r, err := record.Load(path)
		must(t, err)
		return doctor{r, t}
	}

	untried := slices.Clone(judge.Checks)
	for _, c := range doctorings {
		untried = slices.DeleteFunc(untried, func(check judge.Check) bool { return check == c.breaks })
		t.Run(c.name, func(t *testing.T) {
			d := copyOfTruth(t)
			c.doctor(d)
			if after := judge.Judge(d.Record); !breaks(after, c.breaks) {
				t.Errorf("%s held. There were %d findings", c.breaks, len(after.Findings))
			}
		})
	}
	if len(untried) > 0 {
		t.Errorf("nothing breaks %q", untried)
	}

	t.Run("a gap that the clients' own lag explains is in doubt, and a longer one is not", func(t *testing.T) {
		for length, broken := range map[time.Duration]bool{250 * ms: false, 900 * ms: true} {
			d := copyOfTruth(t)
			d.silence(d.calm(), length)
			d.Lags = []record.Span{{From: d.calm(), To: d.calm() + 250*ms}}
			after := judge.Judge(d.Record)
			if len(added(after, judge.Bystander)) == 0 || breaks(after, judge.Bystander) != broken {
				t.Errorf("a gap of %v gave %v", length, after.Findings)
			}
		}
	})
	t.Run("one core's standstill puts a gap in doubt, and those of several cores do not add up", func(t *testing.T) {
		for stood, broken := range map[time.Duration]bool{250 * ms: false, 25 * ms: true} {
			d := copyOfTruth(t)
			d.silence(d.calm(), 300*ms)
			for from := d.calm(); from < d.calm()+250*ms; from += stood {
				d.Standstills = append(d.Standstills, []record.Span{{From: from, To: from + stood}})
			}
			after := judge.Judge(d.Record)
			if len(added(after, judge.Bystander)) == 0 || breaks(after, judge.Bystander) != broken {
				t.Errorf("standstills of %v gave %v", stood, after.Findings)
			}
		}
	})
}

// requireSafety wants every check to hold that no slowness can break.
func requireSafety(t *testing.T, verdict *judge.Verdict) {
	t.Helper()
	for _, f := range verdict.Findings {
		if !slices.Contains(timed, f.Check) {
			t.Errorf("the true record breaks %s: %s", f.Check, f.Text)
		}
	}
}

func perform(t *testing.T, o options) *record.Record {
	servers, err := o.start(t.Context())
	must(t, err)
	defer servers.Close()
	r, err := o.perform(t.Context(), servers)
	must(t, err)
	return r
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
