package room

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// crowd is a meeting through which thousands of identities pass, in every way that the room remembers.
type crowd struct {
	*State
	random  *rand.Rand
	now     time.Duration
	records []*logpb.Record
}

func newCrowd() *crowd {
	c := &crowd{State: replay(nil), random: rand.New(rand.NewPCG(1, 0)), now: time.Hour}
	c.claim(&logpb.Claim{Epoch: 1})
	c.add(Open(Version))
	return c
}

func (c *crowd) claim(claim *logpb.Claim) {
	c.records = append(c.records, &logpb.Record{Claim: claim})
	c.Claim(claim)
}

func (c *crowd) add(entries ...*logpb.Entry) {
	for _, entry := range entries {
		if entry == nil {
			continue
		}
		if NeedsTime(entry) {
			entry.TimeUs = c.now.Microseconds()
		}
		c.records = append(c.records, &logpb.Record{Entry: must(proto.Marshal(entry))})
		c.Add(entry)
		c.add(c.OwedAfter(entry.Event)...)
	}
}

func (c *crowd) arrive(identity string, grants *signalpb.Grants) signalpb.Error_Code {
	follows := transport()
	follows.FollowsMoves = true
	entries, refusal := c.Admit(secretOf(int(c.Position())), &clusterpb.Admission{
		Participant: &signalpb.Participant{Identity: identity}, Grants: grants, Transport: follows, IssuedUs: c.now.Microseconds(), ExpiresUs: 1,
	}, c.now)
	c.add(entries...)
	return refusal.GetCode()
}

func (c *crowd) about(identity, change string) {
	c.add(c.Command(&clusterpb.Command{Identity: identity, Change: parse(change)}))
}

func (c *crowd) invite(identity string) {
	people := []*clusterpb.Invite_Mover{{Participant: uint32(c.Position()), Identity: identity}}
	entry, _ := c.TakeMovers(&clusterpb.Invite{From: "other", People: people}, noOverload, c.now)
	c.add(entry)
}

func (c *crowd) step() {
	c.now += 50 * time.Millisecond
	identity, members, guests := fmt.Sprint(c.random.IntN(4000)), c.Members(), c.Guests()
	switch n := c.random.IntN(10_000); {
	case n < 2:
		c.claim(&logpb.Claim{Epoch: uint64(epochs.FirstEpoch(c.Epoch().Generation()+1)) + 1, PreviousEpoch: uint64(c.Epoch())})
		c.add(End(signalpb.End_REASON_STORE_RESET), c.Start("w"))
	case n < 20:
		c.add(c.LapsePlaces())
	case n < 100:
		c.add(c.TransferTokenDeadlines(c.now))
	case n < 300:
		c.invite(identity)
	case n < 700:
		c.about(identity, []string{`leave{}`, `grants{microphone:false}`, `grants{hidden:true}`}[n%3])
	case n < 1200 && len(members) > 0:
		present := members[n%len(members)].Participant.Identity
		c.about(present, []string{`leave{}`, `grants{camera:false}`, `grants{hidden:true}`, `grants{hidden:false}`, `attributes{values{key:"k" value:"v"}}`}[n%5])
	case n < 1500 && len(guests) > 0:
		c.about("", fmt.Sprintf(`admit{identity:%q deny:%v}`, guests[n%len(guests)].Identity, n%3 == 0))
	case n < 3000 && len(guests) > 5:
		c.add(joining.GuestLeft(guests[n%len(guests)]))
	case n < 6000 && len(members) > 20:
		c.add(c.Dismiss(members[n%len(members)].Participant.Id, []signalpb.Leave_Reason{signalpb.Leave_REASON_LEFT, signalpb.Leave_REASON_TIMED_OUT}[n%2]))
	default:
		c.arrive(identity, &signalpb.Grants{Hidden: n%7 == 0, Wait: n%2 == 0})
	}
}

func TestASnapshotKeepsEveryPartOfEachIdentitysRecord(t *testing.T) {
	c, restored := newCrowd(), replay(nil)
	for range 20 {
		for range 1000 {
			c.step()
		}
		for _, record := range c.records[restored.Position():] {
			follow(restored, record)
		}
		restored = viaSnapshot(restored)
		if !proto.Equal(restored.Snapshot(), c.Snapshot()) || restored.SeatsHeld("") != c.SeatsHeld("") || sizeOfDecisions(restored) != sizeOfDecisions(c.State) {
			t.Fatalf("at position %d, a state that went through snapshots differs", c.Position())
		}
	}
	all := c.Snapshot()
	for name, size := range map[string]int{
		"formers": len(all.RecentlyDeparted), "decided": len(all.Decided), "sleepers": len(all.EarlierDeparted), "attended": len(all.Attended), "guests": len(all.Guests),
		"guests' exits": len(all.GuestExits), "passes": len(all.TransferTokens), "invitations": len(all.Invitations), "removals": len(all.Removals),
	} {
		if size == 0 {
			t.Errorf("the crowd has left no %s", name)
		}
	}
}

func TestEvictionIsBoundedAndSparesDecisions(t *testing.T) {
	c := newCrowd()
	for _, identity := range []string{"muted", "removed", "plain"} {
		c.arrive(identity, &signalpb.Grants{Publish: true})
	}
	c.about("muted", `grants{microphone:false}`)
	c.about("removed", `leave{}`)
	c.add(c.Dismiss(c.byIdentity["muted"], signalpb.Leave_REASON_LEFT), c.Dismiss(c.byIdentity["plain"], signalpb.Leave_REASON_LEFT))
	c.invite("invited")
	const passers = 21_500
	for i := range passers {
		c.arrive(fmt.Sprint(i), nil)
		c.add(c.Dismiss(c.lastID, signalpb.Leave_REASON_TIMED_OUT))
	}
	c.State = viaSnapshot(c.State)
	if all := c.Snapshot(); len(all.RecentlyDeparted) != 1024 || len(all.EarlierDeparted) != 2*joining.MaxRemovals || len(all.Attended) != passers+1-len(all.RecentlyDeparted)-len(all.EarlierDeparted) {
		t.Errorf("the room keeps %d recent sessions, %d older ones and %d hashes", len(all.RecentlyDeparted), len(all.EarlierDeparted), len(all.Attended))
	}
	c.about("", `policy{locked:true}`)
	for identity, want := range map[string]signalpb.Error_Code{"muted": accepted, "plain": accepted, "0": accepted, "removed": forbidden, "stranger": forbidden} {
		if got := c.arrive(identity, &signalpb.Grants{Publish: true}); got != want {
			t.Errorf("%s gets %v, want %v", identity, got, want)
		}
	}
	if MayPublish(c.Identified("muted").Participant.Grants, signalpb.Source_SOURCE_MICROPHONE) || c.Removal("removed") == nil || c.SeatsHeld("") != 1 {
		t.Error("the mute, the removal or the invitation has gone")
	}
}

func TestAnIdentityHoldsOneSeatForAsLongAsAnyReasonLasts(t *testing.T) {
	c := newCrowd()
	c.invite("ada")
	c.arrive("ada", &signalpb.Grants{Wait: true})
	c.about("", `admit{identity:"ada"}`)
	if seats := c.SeatsHeld(""); seats != 1 {
		t.Errorf("invited and admitted, she holds %d seats", seats)
	}
	c.add(joining.GuestLeft(c.Guests()[0]))
	if seats := c.SeatsHeld(""); seats != 1 {
		t.Errorf("only invited, she holds %d", seats)
	}
	c.add(c.TransferTokenDeadlines(c.now + joining.TransferTokenMemory))
	if seats := c.SeatsHeld(""); seats != 0 {
		t.Errorf("once that has lapsed, she holds %d", seats)
	}
}
