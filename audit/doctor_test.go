//go:build linux && faults

package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

type doctor struct {
	*record.Record
	t *testing.T
}

// calm is a time when the rooms are full and nothing has failed yet.
func (d doctor) calm() record.Time { return d.fault(record.Worker, record.Kill).From - 1200*ms }

func (d doctor) fault(role record.Role, action record.Action) record.Fault {
	return d.Faults[slices.IndexFunc(d.Faults, func(f record.Fault) bool { return f.Role == role && f.Action == action })]
}

func (d doctor) forget(role record.Role) {
	d.Faults = slices.DeleteFunc(d.Faults, func(f record.Fault) bool { return f.Role == role })
}

// tapes replaces each entry of each tape.
func (d doctor) tapes(replace func(record.Entry) []record.Entry) {
	for _, p := range d.People {
		var tape record.Tape
		for old := range p.Tape.All() {
			for _, e := range replace(old) {
				tape.Append(e)
			}
		}
		p.Tape = tape
	}
}

func (d doctor) drop(kind record.Kind, from, length record.Time) {
	d.tapes(func(e record.Entry) []record.Entry {
		if e.Kind == kind && from <= e.At && e.At < from+length {
			return nil
		}
		return []record.Entry{e}
	})
}

// silence keeps audio from every application for a while.
func (d doctor) silence(from, length record.Time) {
	d.tapes(func(e record.Entry) []record.Entry {
		if e.Kind == record.GotFrame && from <= e.At && e.At < from+length && !record.ParseStamp(e.Data[record.DeliverySize:]).Video {
			return nil
		}
		return []record.Entry{e}
	})
}

// freezeNewTiles holds up what follows the first frame of each track on a video slot.
func (d doctor) freezeNewTiles(length record.Time) {
	var tracks [256]uint32
	var thaws [256]record.Time
	d.tapes(func(e record.Entry) []record.Entry {
		switch {
		case e.Kind == record.Keys: // The next person's tape has begun.
			clear(tracks[:])
		case e.Kind == record.GotFrame && record.ParseStamp(e.Data[record.DeliverySize:]).Video:
			if said := record.ParseDelivery(e.Data); said.Track != tracks[said.Slot] {
				tracks[said.Slot], thaws[said.Slot] = said.Track, e.At+length
			} else {
				e.At = max(e.At, thaws[said.Slot])
			}
		}
		return []record.Entry{e}
	})
}

// repeatFirst has each client's first entry of a kind happen again at the end.
func (d doctor) repeatFirst(kind record.Kind) {
	for _, p := range d.People {
		for e := range p.Tape.All() {
			if e.Kind == kind {
				e.At = d.End
				p.Tape.Append(e)
				break
			}
		}
	}
}

// rekeyAfter has all whose room moves soon after a time make another handshake as they hear of it.
func (d doctor) rekeyAfter(from record.Time) {
	for _, p := range d.People {
		var keys record.Entry
		var epoch uint64
		for e := range p.Tape.All() {
			var m signalpb.ServerMessage
			if e.Kind == record.Keys {
				keys = e
			} else if e.Kind == record.MessageIn && proto.Unmarshal(e.Data, &m) == nil && m.GetAttached() != nil {
				if keys.Data != nil && e.At > from && m.Epoch > epoch {
					keys.At = e.At + ms
					if e.At < from+2500*ms {
						p.Tape.Append(keys)
					}
					break
				}
				epoch = m.Epoch
			}
		}
	}
}

// doubt has two store nodes restart as the first worker is killed, which it returns the time of.
func (d doctor) doubt() record.Time {
	kill := d.fault(record.Worker, record.Kill).From
	d.add(record.Store, record.Kill, "s1", kill-10*ms, 20*ms)
	d.add(record.Store, record.Kill, "s2", kill-10*ms, 20*ms)
	return kill
}

// lowerRoutes follows the first Attached of a new epoch after a time with routes whose SSRCs are lower. The first has no keys, and the second has.
func (d doctor) lowerRoutes(from record.Time) {
	var epoch uint64
	d.tapes(func(e record.Entry) []record.Entry {
		var m signalpb.ServerMessage
		entries := []record.Entry{e}
		if e.Kind != record.MessageIn || proto.Unmarshal(e.Data, &m) != nil || m.GetAttached().GetRoute() == nil {
			return entries
		}
		if route := m.GetAttached().Route; route.Keyed && m.Epoch > epoch && from < e.At && e.At < from+2500*ms {
			route.Ssrcs[0]--
			for _, route.Keyed = range []bool{false, true} {
				e.Data, _ = proto.Marshal(&signalpb.ServerMessage{Epoch: m.Epoch, Kind: &signalpb.ServerMessage_Route{Route: route}})
				entries = append(entries, e)
			}
		}
		epoch = m.Epoch
		return entries
	})
}

func (d doctor) add(role record.Role, action record.Action, node string, from, length record.Time) {
	d.Faults = append(d.Faults, record.Fault{Span: record.Span{From: from, To: from + length}, Struck: from, Role: role, Action: action, Node: node})
}

func (d doctor) messages(change func(*signalpb.ServerMessage)) {
	d.tapes(func(e record.Entry) []record.Entry {
		if e.Kind == record.MessageIn {
			var m signalpb.ServerMessage
			must(d.t, proto.Unmarshal(e.Data, &m))
			change(&m)
			e.Data, _ = proto.Marshal(&m)
		}
		return []record.Entry{e}
	})
}

// starts replaces each room.started of the first room, and signs its webhook again.
func (d doctor) starts(replace func(*adminpb.Notice) []*adminpb.Notice) {
	for i, hook := range d.Webhooks {
		var body adminpb.Webhook
		must(d.t, protojson.Unmarshal(hook.Body, &body))
		if j := slices.IndexFunc(body.Events, func(n *adminpb.Notice) bool { return n.Type == "room.started" }); j >= 0 && body.Room == crowd.RoomName(0) {
			body.Events = slices.Replace(body.Events, j, j+1, replace(body.Events[j])...)
			d.Webhooks[i].Body, _ = protojson.Marshal(&body)
			mac := hmac.New(sha256.New, []byte(d.WebhookSecret))
			mac.Write(append([]byte("0."), d.Webhooks[i].Body...))
			d.Webhooks[i].Signature = fmt.Sprintf("t=0,v1=%x", mac.Sum(nil))
		}
	}
}

// feeds changes the Feed that holds one position.
func (d doctor) feeds(change func(*signalpb.Feed)) {
	d.messages(func(m *signalpb.ServerMessage) {
		if f := m.GetFeed(); f != nil && f.First <= 30 && 30 <= f.Last {
			change(f)
		}
	})
}

// forge follows each client's first audio packet with another, changed and then
// encrypted by pion. A payload type with its top bit set asks for the next rollover count.
func (d doctor) forge(change func(*rtp.Header)) {
	var keys []byte
	d.tapes(func(e record.Entry) []record.Entry {
		if e.Kind == record.Keys {
			keys = e.Data
		}
		var header rtp.Header
		if keys == nil || e.Kind != record.DatagramIn || e.Data[0]>>6 != 2 || e.Data[1]&0x7f != opus || binary.BigEndian.Uint32(e.Data[16:]) == 0 {
			return []record.Entry{e}
		}
		_, err := header.Unmarshal(e.Data)
		must(d.t, err)
		change(&header)
		sealer, err := srtp.CreateContext(keys[28:44], keys[44:], srtp.ProtectionProfileAeadAes128Gcm)
		must(d.t, err)
		sealer.SetROC(header.SSRC, uint32(header.PayloadType>>7))
		header.PayloadType &= 0x7f
		plain, err := (&rtp.Packet{Header: header, Payload: []byte("forged")}).Marshal()
		must(d.t, err)
		forged := e
		forged.Data, err = sealer.EncryptRTP(nil, plain, nil)
		must(d.t, err)
		keys = nil
		return []record.Entry{e, forged}
	})
}

// opus is the payload type that the Go client chooses.
const opus = 111

func (d doctor) lastLogs(change func(*adminpb.Log)) { lastAnswers(d, "/log", change) }

// lastAnswers changes what was read back after the calls had ended.
func lastAnswers[M any, P interface {
	*M
	proto.Message
}](d doctor, path string, change func(P)) {
	for i, call := range d.Calls {
		if call.From > d.End && call.Method == http.MethodGet && call.Path == path && call.Status == http.StatusOK {
			answer := P(new(M))
			must(d.t, protojson.Unmarshal(call.Answer, answer))
			change(answer)
			d.Calls[i].Answer, _ = protojson.Marshal(answer)
		}
	}
}

// requested returns the events that answer a participant's request.
func requested(l *adminpb.Log) (events []*signalpb.Event) {
	for _, e := range l.Entries {
		if e.GetEvent().GetCounter() != 0 {
			events = append(events, e.GetEvent())
		}
	}
	return events
}

// changeNominations follows each nomination with a copy that has another value or epoch.
func (d doctor) changeNominations(change func(value, epoch []byte)) {
	d.tapes(func(e record.Entry) []record.Entry {
		if e.Kind != record.DatagramIn || record.STUNAttribute(e.Data, 0xc001) == nil {
			return []record.Entry{e}
		}
		forged := e
		forged.Data = slices.Clone(e.Data)
		change(record.STUNAttribute(forged.Data, 0xc001), record.STUNAttribute(forged.Data, 0xc0e6))
		return []record.Entry{e, forged}
	})
}
