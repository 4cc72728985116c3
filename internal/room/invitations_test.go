package room

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func noOverload() *signalpb.Error { return nil }

// class is a room with a name, whose state seems to have some size.
type class struct {
	*crowd
	name string
	size int
}

func newClass(name string, identities ...string) *class {
	c := &class{crowd: newCrowd(), name: name}
	c.MeasureWith(func() Space { return Space{Size: c.size, Refused: func(*signalpb.Error) {}} })
	for _, identity := range identities {
		c.arrive(identity, &signalpb.Grants{Publish: true})
	}
	return c
}

func (c *class) annotate(identity, key string, size int) {
	c.about(identity, fmt.Sprintf(`attributes{values{key:%q value:%q}}`, key, strings.Repeat("x", size)))
}

// send asks another room about somebody. If that invites her, it moves her and returns her transfer token.
func (c *class) send(identity string, to *class) *logpb.TransferToken {
	m := c.Identified(identity)
	question := &clusterpb.Invite{From: c.name, FromMeetingId: uint64(c.MeetingID()), People: []*clusterpb.Invite_Mover{c.Mover(m.Participant.Id, c.name, to.name, c.now)}}
	entry, answer := to.TakeMovers(question, noOverload, c.now)
	to.add(entry)
	if len(answer.Accepted) == 0 {
		return nil
	}
	c.about("", fmt.Sprintf(`move{to:%q identities:%q}`, to.name, identity))
	transferToken := proto.CloneOf(c.TransferTokenFor(m.Credentials.SecretHash))
	transferToken.From = c.name
	return transferToken
}

func (c *class) receive(transferToken *logpb.TransferToken) *signalpb.Error {
	admission := joining.AdmissionBy(transferToken)
	admission.Transport = transport()
	admission.Transport.FollowsMoves = true
	entries, refusal := c.Admit(secretOf(int(c.Position())), admission, c.now)
	c.add(entries...)
	return refusal
}

func TestAnInvitationHoldsHerBytes(t *testing.T) {
	a, b := newClass("a", "ada", "bob", "cy"), newClass("b", "host")
	for _, identity := range []string{"ada", "bob", "cy"} {
		a.annotate(identity, "notes", 4000)
	}
	b.size = MaxState - 20_000
	ada, bob := a.send("ada", b), a.send("bob", b)
	if ada == nil || bob == nil || a.send("cy", b) != nil {
		t.Fatal("a room with space for two did not invite just two")
	}
	if restored := Restore(proto.CloneOf(b.Snapshot())); restored.ReservedSize() != b.ReservedSize() {
		t.Errorf("%d bytes are held, and a snapshot has %d", b.ReservedSize(), restored.ReservedSize())
	}
	b.size += 5000
	if code := b.arrive("newcomer", nil); code != limit {
		t.Errorf("a newcomer who would take their space gets %v", code)
	}
	b.size = MaxState
	if refusal := b.receive(ada); refusal != nil {
		t.Errorf("her arrival gets %v", refusal)
	}
	b.add(b.TransferTokenDeadlines(b.now + joining.TransferTokenMemory))
	if refusal := b.receive(bob); refusal.GetCode() != limit || b.ReservedSize() != 0 {
		t.Errorf("a latecomer gets %v, and %d bytes are held", refusal, b.ReservedSize())
	}
}

func TestSomebodyWhoseJoinFreesMoreThanItTakesReturnsToAFullRoom(t *testing.T) {
	a, b := newClass("a", "ada", "bob"), newClass("b")
	a.annotate("ada", "notes", 4000)
	ada, bob := a.send("ada", b), a.send("bob", b)
	a.size = MaxState
	if refusal := b.receive(ada); refusal != nil {
		t.Fatal(refusal)
	}
	ada = b.send("ada", a)
	if ada == nil || a.receive(ada) != nil {
		t.Error("Ada cannot be moved back")
	}
	bob.To = a.name
	if a.receive(bob) != nil {
		t.Error("Bob cannot turn back")
	}
}

func TestNobodyIsInvitedWhoseAttributesWouldNotFit(t *testing.T) {
	a, b := newClass("a", "ada"), newClass("b", "ada")
	a.annotate("ada", "notes", 3000)
	b.annotate("ada", "marks", 3000)
	if a.send("ada", b) != nil {
		t.Error("she is invited")
	}
}

func TestAnInvitationHoldsAPlaceForSomebodyHidden(t *testing.T) {
	a, b, hidden := newClass("a"), newClass("b"), &signalpb.Grants{Hidden: true}
	a.arrive("ada", hidden)
	ada := a.send("ada", b)
	for i := range MaxParticipants {
		b.arrive(fmt.Sprint(i), hidden)
	}
	if refusal := b.receive(ada); refusal != nil || b.Size() != MaxParticipants {
		t.Errorf("she gets %v, and the room has %d people", refusal, b.Size())
	}
}

func TestTheFirstOfALargeMoveBringsNoMuteThatSheHasHeardOf(t *testing.T) {
	a := newClass("a")
	for i := range 1100 {
		a.arrive(fmt.Sprint(i), &signalpb.Grants{Publish: true})
	}
	first := a.Identified("0")
	first.Silenced = []signalpb.Source{signalpb.Source_SOURCE_SCREEN}
	a.about("", `move{to:"b" everybody:true}`)
	if silenced := a.AfterWholeFeed(a.TransferTokenFor(first.Credentials.SecretHash)).Decided.Silenced; silenced != nil {
		t.Errorf("she brings %v", silenced)
	}
}
