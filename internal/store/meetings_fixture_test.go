package store

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	roomreplica "github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Each archive in testdata/meetings was written by one release's own programs. It holds a store
// node's data, and rooms' logs at several moments. With each log come the answers that the release
// gave from it: who is in the room, who would get in, and what a repeated call would be told.
// Later builds must give the same answers, however they keep a room's state inside.

// changedOnPurpose lists the answers that a later build has changed deliberately, with the reason.
// Each key is a pattern for "moment: question". Keep it as narrow as the change.
var changedOnPurpose = map[string]string{
	`room old-clients: old client unanswered \(join 10\) repeats the join`:                                               "the room says REJOIN, and the gateway turns that into GONE for such a client",
	`^01 meetings, room crowd: passer \d \(join \d\) resumes`:                                                            "only somebody whose stay the log has is invited; owners never asked this about one who left long ago",
	`^(0[89]|1[012]) .*, room (lost(-late)?: ada \(join 0\)|running: (lost|away|lost late) \(join (17|18|27)\)) resumes`: "a stay that the log lacks is invited only once its gateway has spoken for it",
	`^(09|1[012]) .*, room lost(-late)?: log kept until`:                                                                 "a log is kept for latecomers only once it has recovered a stay",
	`^10 .*, room running: lost late \(join 27\) continues the stay`:                                                     "a stay that the log lacks must be recovered by its resume first",
	`^1[012] .*, room clock: ada \(join 1\) continues the stay`:                                                          "she is still refused, now because the log lacks her stay",
}

// moment is one room's log at one time.
type moment struct {
	Room string
	// Now is the time on the shard's clock.
	Now time.Duration
	// Log is a logpb.Log as the store had it, and Snapshot is one with only a snapshot of its end.
	Log, Snapshot []byte
	// Joins and Calls are what the room had been sent by then.
	Joins []*sentJoin
	Calls []keyedCall
	// Final means that the archive's store data has this same log.
	Final   bool
	Answers map[string]string
}

// sentJoin is a join that a client sent, and what the client then learned of its session.
type sentJoin struct {
	// Name starts with "old client" if the join does not say how old it is.
	Name   string
	Secret []byte
	// Admission is a clusterpb.Admission, as a gateway would make it.
	Admission []byte

	Participant           uint32
	Life, Epoch, Position uint64
}

// keyedCall is an admin call that had an idempotency key.
type keyedCall struct{ ID, Digest uint64 }

func decode[M proto.Message](encoded []byte, into M) M {
	check(proto.Unmarshal(encoded, into))
	return into
}

func TestStoredMeetingsGiveTheAnswersThatTheyGave(t *testing.T) {
	paths := must(filepath.Glob("testdata/meetings/*.zip"))
	if len(paths) == 0 {
		t.Fatal("no fixtures")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive := must(zip.OpenReader(path))
			defer func() { _ = archive.Close() }()
			s, nodes := planLocal(t, 1, time.Minute)
			node := nodes["s1"]
			check(os.CopyFS(node.cfg.Member.Data, must(fs.Sub(archive, "data"))))
			node.start(t)

			finals := 0
			for _, file := range must(fs.ReadDir(archive, "moments")) {
				var m moment
				check(json.Unmarshal(must(fs.ReadFile(archive, "moments/"+file.Name())), &m))
				m.compare(t, file.Name(), "log", decode(m.Log, &logpb.Log{}))
				m.compare(t, file.Name(), "snapshot", decode(m.Snapshot, &logpb.Log{}))
				if whole := decode(m.Log, &logpb.Log{}); whole.First == 1 && whole.Snapshot != nil && !wasHandedBack(whole) {
					whole.Snapshot, whole.SnapshotPosition = nil, 0
					m.compare(t, file.Name(), "log without its snapshot", whole)
				}
				if m.Final {
					finals++
					m.compare(t, file.Name(), "store's data", s.read(m.Room))
				}
			}
			if finals == 0 {
				t.Error("no room was read from the store's data")
			}
		})
	}
}

// wasHandedBack reports that a log's snapshot came from an owner whose store had lost it. Unlike the records, that vouches for no keys.
func wasHandedBack(log *logpb.Log) bool {
	return decode(log.Snapshot, &logpb.State{}).Unvouched
}

func (m *moment) compare(t *testing.T, name, source string, log *logpb.Log) {
	got := m.ask(must(roomreplica.Load(log)))
	for _, question := range slices.Sorted(maps.Keys(m.Answers)) {
		matches := func(pattern string) bool { return regexp.MustCompile(pattern).MatchString(name + ": " + question) }
		if got[question] != m.Answers[question] && !slices.ContainsFunc(slices.Collect(maps.Keys(changedOnPurpose)), matches) {
			t.Errorf("%s: %s (from the %s)\n got %s\nwant %s", name, question, source, got[question], m.Answers[question])
		}
	}
}

// ask returns what users would find in a room, by question.
func (m *moment) ask(s *room.State) map[string]string {
	answers := map[string]string{
		"roster": text(s.Roster()), "guests": texts(s.Guests()), "removed": fmt.Sprint(s.Removed()), "ended": fmt.Sprint(s.Ended()),
		"webhooks delivered through": fmt.Sprint(s.Notified()), "log kept until": fmt.Sprint(s.NeededUntil().Microseconds()),
	}
	for _, member := range s.Members() {
		who := member.GetParticipant().GetIdentity()
		answers[who+"'s subscriptions"] = texts(member.GetSubscriptions())
		answers[who+"'s last request"] = fmt.Sprint(member.GetCounter())
		answers[who+"'s sources that come up muted"] = fmt.Sprint(member.GetSilenced(), member.GetSilencedBefore())
		answers[who+"'s keys and indexes"] = indexes(member)
	}
	for when, now := range map[string]time.Duration{"at once": m.Now, "after 11 minutes": m.Now + 11*time.Minute} {
		for _, join := range m.Joins {
			for question, answer := range join.ask(s, now) {
				answers[fmt.Sprintf("%s %s, %s", join.Name, question, when)] = answer
			}
		}
		for i, call := range m.Calls {
			answers[fmt.Sprintf("call %d is repeated, %s", i, when)] = repeat(s, call.ID, call.Digest, now)
			answers[fmt.Sprintf("call %d is repeated with another body, %s", i, when)] = repeat(s, call.ID, call.Digest+2, now)
		}
	}
	return answers
}

// ask returns what becomes of each way in which a join's sender can come back.
func (j *sentJoin) ask(s *room.State, now time.Duration) map[string]string {
	newSecret := bytes.Repeat([]byte{7}, room.SecretSize)
	admission := decode(j.Admission, &clusterpb.Admission{})
	answers := map[string]string{"repeats the join": enter(s, j.Secret, admission, now)}
	if admission.AskedUs != 0 {
		admission.AskedUs = now.Microseconds()
	}
	answers["reloads"] = enter(s, newSecret, admission, now)
	if j.Participant != 0 {
		resume := &clusterpb.Resumption{Secret: j.Secret, Participant: j.Participant, MeetingId: j.Life, Served: j.Epoch, Position: j.Position}
		answers["resumes"] = resumed(s, resume)
		rejoin := proto.CloneOf(admission)
		rejoin.Previous = &signalpb.PreviousStay{Life: j.Life, Participant: j.Participant}
		answers["continues the stay"] = enter(s, newSecret, rejoin, now)
	}
	admission.IssuedUs = now.Microseconds()
	answers["brings a new token"] = enter(s, newSecret, admission, now)
	admission.Participant.Attributes = map[string]string{"badge": "signed"}
	answers["brings a new token with attributes"] = enter(s, newSecret, admission, now)
	admission.Participant.Identity = "a stranger"
	answers["is followed by a stranger"] = enter(s, newSecret, admission, now)
	return answers
}

// enter asks the room's rules about a join, in the order in which its owner does.
func enter(s *room.State, secret []byte, admission *clusterpb.Admission, now time.Duration) string {
	if id := s.Holder(secret); id != 0 {
		return fmt.Sprint("is participant ", id)
	}
	if refusal := s.Late(secret, 0, admission); refusal != nil {
		return refusal.Code.String()
	}
	if s.Refused(secret, admission) {
		return "is refused as before"
	}
	entries, refusal := s.Admit(secret, admission, now)
	if refusal != nil {
		return refusal.Code.String()
	}
	for _, entry := range entries {
		if joined := entry.GetEvent().GetJoined(); joined != nil {
			return "enters as " + text(joined)
		}
	}
	return "waits"
}

func resumed(s *room.State, resume *clusterpb.Resumption) string {
	switch {
	case !s.Forked(resume) && s.Holder(resume.Secret) != 0:
		return "goes on"
	case s.TimedOut(resume.Secret):
		return "is told that she was away for too long"
	case s.Invites(resume):
		return "is invited to join again"
	}
	return "is turned away"
}

func repeat(s *room.State, id, digest uint64, now time.Duration) string {
	end := &signalpb.Change{Kind: &signalpb.Change_End{End: &signalpb.End{}}}
	command := &clusterpb.Command{Id: id, Digest: digest, Change: end, Retry: true}
	answer := s.Answer(command, now)
	if fresh := s.Decide(command, func([]*logpb.Entry) {})[0].Event; answer == nil && fresh.GetRejected() != nil {
		answer = fresh
	}
	switch {
	case answer == nil:
		return "is decided afresh"
	case answer.GetRejected() != nil:
		return answer.GetRejected().Code.String()
	default:
		return text(answer)
	}
}

// indexes shows where a successor would start each stream to a participant.
func indexes(member *logpb.Member) string {
	shown := fmt.Sprintf("keys %x, range of SSRCs %d", member.GetSealedKeys(), member.GetClaims())
	for _, slot := range member.GetProgress().GetSlots() {
		shown += fmt.Sprintf("; slot %d, SSRC %d", slot.GetNumber(), slot.GetSsrc())
		for _, block := range []*logpb.Block{slot.GetMedia(), slot.GetRtx(), slot.GetRtcp()} {
			shown += fmt.Sprintf(", %d to %d", block.GetFloor(), block.GetCeiling())
		}
	}
	return shown
}

// text is a message's JSON without the spaces that protojson varies.
func text(m proto.Message) string {
	var compact bytes.Buffer
	check(json.Compact(&compact, must(protojson.Marshal(m))))
	return compact.String()
}

func texts[M proto.Message](all []M) (joined string) {
	for _, m := range all {
		joined += text(m)
	}
	return joined
}
