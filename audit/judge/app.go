package judge

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// checkNotices holds the messages sent through the admin API to P1.
func (t *trial) checkNotices(r *room) {
	positions := map[string]uint64{}
	for position := uint64(1); position <= r.last; position++ {
		if e := r.event(position); e.GetMessage() != nil && e.Actor == 0 {
			body := fmt.Sprintf(`{"text": %q}`, e.GetMessage().Data)
			if positions[body] != 0 {
				t.fail(Once, r.seenAt(position), "%s has the admin's %s twice", r.name, body)
			}
			positions[body] = position
		}
	}
	answers(t, http.MethodPost, r.name, "/messages", func(call record.Call, e *signalpb.Event) {
		t.count("admin changes acknowledged", 1)
		if at := positions[string(call.Body)]; at == 0 || at != e.Position {
			t.fail(Durable, call.From, "the admin's %s was acknowledged at %d of %s, and the log has it at %d", call.Body, e.Position, r.name, at)
		}
	})
	for _, call := range t.Calls {
		if call.Room != r.name {
			continue
		}
		if call.Status/100 == 4 || call.Status == http.StatusInternalServerError {
			t.fail(Available, call.From, "%s %s%s got %d %s", call.Method, r.name, call.Path, call.Status, call.Answer)
		}
		if call.Status == http.StatusServiceUnavailable && positions[string(call.Body)] != 0 {
			t.fail(Refusal, call.From, "the admin's %s to %s got %s, and took effect", call.Body, r.name, call.Answer)
		}
	}
}

// checkNameReuse follows the room that is made and ended again and again: its epochs never repeat.
func (t *trial) checkNameReuse() {
	var highest, ended uint64
	for _, call := range t.Calls {
		if call.Room == "" || t.rooms[call.Room] != nil || call.Status/100 != 2 {
			continue
		}
		var made adminpb.Room
		if call.Method == http.MethodDelete {
			ended = highest
		} else if err := protojson.Unmarshal(call.Answer, &made); err != nil || made.Epoch <= ended {
			t.fail(Epochs, call.From, "%s was ended in epoch %d or later, and made again as %s", call.Room, ended, call.Answer)
		} else {
			t.count("rooms made under a used name", 1)
			highest = max(highest, made.Epoch)
		}
	}
}

// checkWebhooks is the receiver that docs/api.md describes. It must end up with the log's events, in order.
func (t *trial) checkWebhooks() {
	lastID, got, told := map[string]string{}, map[string][]*signalpb.Event{}, map[string][]string{}
	for _, hook := range t.Webhooks {
		var body adminpb.Webhook
		if err := protojson.Unmarshal(hook.Body, &body); err != nil || !t.signed(hook) {
			t.fail(Webhooks, hook.At, "a webhook is malformed or wrongly signed: %.200s", hook.Body)
		}
		for _, notice := range body.Events {
			if notice.Id > lastID[body.Room] {
				lastID[body.Room], got[body.Room] = notice.Id, append(got[body.Room], notice.Event)
				t.count("webhook events", 1)
				e := notice.Event
				told[body.Room] = append(told[body.Room], strings.TrimSpace(notice.Type+" "+e.GetJoined().GetIdentity()+e.GetLeft().GetIdentity()+e.GetGuest().GetIdentity()))
			}
		}
	}
	t.checkOwed(told)
	for _, r := range t.rooms {
		events, last := got[r.name], r.seenBy(t.End-recoveryLimit)
		start := startOfMeeting(r.event, last)
		for position := start; position <= last; position++ {
			e := r.event(position)
			if position > start && e.GetJoined() == nil && e.GetLeft() == nil && e.GetPublished() == nil && e.GetUnpublished() == nil {
				continue
			}
			if len(events) == 0 || !proto.Equal(events[0], e) {
				t.fail(Webhooks, r.seenAt(position), "the app should have got {%v} of %s next, and got %v", e, r.name, events[:min(1, len(events))])
				break
			}
			events = events[1:]
		}
	}
}

// startOfMeeting returns the position of the event that a log's first room.started carries.
// That is its first, unless a later one starts the meeting before anybody has joined.
func startOfMeeting(event func(position uint64) *signalpb.Event, last uint64) uint64 {
	for position := uint64(1); position <= last && event(position).GetJoined() == nil; position++ {
		if event(position).GetMoved().GetStarted() {
			return position
		}
	}
	return 1
}

// checkOwed wants each scripted meeting's webhooks in order. Others may come between, but none of another meeting.
func (t *trial) checkOwed(told map[string][]string) {
	failed := map[string]bool{}
	for _, owed := range t.Owed {
		rest := told[owed.Room]
		// A join that reaches no worker for 30 s leaves a meeting that nobody was in.
		for len(rest) > 1 && rest[0] == "room.started" && rest[1] == "room.ended" {
			rest = rest[2:]
		}
		i := slices.IndexFunc(rest, func(what string) bool { return what == owed.What || strings.HasPrefix(what, "room.") })
		if i >= 0 && rest[i] == owed.What {
			told[owed.Room] = rest[i+1:]
			if owed.What == "room.ended" {
				t.count("scripted meetings", 1)
			}
		} else if !failed[owed.Room] {
			failed[owed.Room] = true
			t.fail(Webhooks, owed.At, "the app should have got %q of %s, and got %q", owed.What, owed.Room, rest[:min(8, len(rest))])
		}
	}
}

func (t *trial) signed(hook record.Webhook) bool {
	seconds, signature, _ := strings.Cut(strings.TrimPrefix(hook.Signature, "t="), ",v1=")
	mac := hmac.New(sha256.New, []byte(t.WebhookSecret))
	mac.Write(append([]byte(seconds+"."), hook.Body...))
	return signature == hex.EncodeToString(mac.Sum(nil))
}

// checkSecrets looks for every SRTP key and resume secret in all that the servers said. No two keys may be alike.
func (t *trial) checkSecrets() {
	secrets := map[[keySize]byte]*session{}
	for _, s := range t.sessions {
		for _, keys := range s.keys {
			for _, key := range [][]byte{keys, keys[keySize+saltSize:]} {
				if other := secrets[[keySize]byte(key)]; other != nil {
					t.fail(Index, s.joinedAt, "%v has a key that %v has too", s, other)
				}
				secrets[[keySize]byte(key)] = s
			}
		}
		for _, m := range s.messages {
			if secret := m.out.GetJoin().GetSecret(); len(secret) >= keySize {
				secrets[[keySize]byte(secret)] = s
			}
		}
	}
	search := func(at moment, where string, text []byte) {
		for ; len(text) >= keySize; text = text[1:] {
			if owner := secrets[[keySize]byte(text)]; owner != nil {
				t.fail(Secrets, at, "a secret of %v was sent to %s", owner, where)
			}
		}
	}
	t.eachPerson(func(i int) {
		for _, m := range t.sessions[i].messages {
			if m.in != nil {
				search(m.at, t.People[i].Identity, m.raw)
			}
		}
	})
	for _, r := range t.rooms {
		for position, e := range r.log {
			encoded, _ := proto.Marshal(e) // It has just been decoded.
			search(r.seenAt(position), "the admin API", encoded)
		}
	}
}
