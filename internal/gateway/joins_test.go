package gateway_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// retry repeats a join to room r, of which m has all but the secret and the transport.
func (r *rig) retry(c *caller, m *signalpb.Join) *caller {
	if m.Token == "" {
		m.Token = r.sign(token.Claims{Room: "r", Identity: "ada"})
	}
	m.AgeMs = new(m.GetAgeMs())
	m.Secret, m.Transport, m.Retry = c.secret, &signalpb.Transport{Fingerprint: make([]byte, 32)}, true
	c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Join{Join: m}})
	return c
}

func (s session) hold() {
	s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_WaitingRoom{WaitingRoom: &signalpb.WaitingRoom{}}})
}

func (r *rig) wantNoRoom() {
	r.t.Helper()
	time.Sleep(5 * time.Second)
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	if len(r.store.rooms) > 0 {
		r.t.Errorf("the store has made %v", r.store.rooms)
	}
}

func TestNoDelayMakesAJoinLookYounger(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		for name, age := range map[string]*uint32{"a new join": new(uint32(0)), "an old join": new(uint32(4000))} {
			c, m := r.dial(), &signalpb.Join{AgeMs: age}
			want := time.Now().Add(-time.Duration(m.GetAgeMs()) * time.Millisecond)
			time.Sleep(3 * time.Second)
			r.retry(c, m)
			first := r.workers[0].next()
			time.Sleep(3 * time.Second)
			first.detach()
			for _, s := range []session{first, r.workers[0].next()} {
				got := s.GetAttach().GetAdmission()
				if off := time.UnixMicro(got.GetAskedUs()).Sub(want); off.Abs() > 10*time.Millisecond || !got.GetTakesMissed() {
					t.Errorf("for %s, the time is off by %v in %v", name, off, got)
				}
			}
		}
	})
}

func TestAResumeNamesItsMeeting(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.store.move([]string{"r"}, r.workers[1])
		want := func(from string) {
			if got := r.workers[1].next().GetAttach(); got.GetMeetingId() != firstEpoch {
				t.Errorf("from %s, the owner gets %v", from, got)
			}
		}
		want("the gateway's own memory")
		c.resume(r.url)
		want("a ticket")
		c.resume(r.url, func(m *signalpb.Resume) { m.Ticket, m.Life = nil, firstEpoch })
		want("the client")
	})
}

func TestAGuestOrAnOldJoinStartsNoMeeting(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		guest := r.join("lobby", false)
		r.workers[0].next().hold()
		guest.next()
		r.store.delete("lobby")
		guest.closed(signalpb.Error_CODE_GONE)
		r.retry(r.dial(), &signalpb.Join{Life: firstEpoch}).closed(signalpb.Error_CODE_GONE)
		r.retry(r.dial(), &signalpb.Join{AgeMs: new(uint32(25_000))}).closed(signalpb.Error_CODE_REJOIN)
		r.wantNoRoom()
	})
}

func TestOnlyAGuestWhoseConnectionHoldsKeepsHerPlaceInANewEra(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		guest := r.dial()
		guest.join(r.sign(token.Claims{Room: "r", Identity: "ada", Expires: time.Now().Add(2 * time.Second)}), false)
		r.workers[0].next().hold()
		meetingID := guest.next().GetEpoch()
		for range 5 {
			time.Sleep(5 * time.Second)
			guest.quiet()
		}
		r.store.newEra()
		next := r.workers[0].next()
		if join := next.GetAttach(); !join.GetAdmission().GetCarriedOver() || join.GetMeetingId() != 0 || join.GetEpoch() <= meetingID {
			t.Fatalf("the next owner gets %v", join)
		}
		next.hold()
		if m := guest.next(); m.GetWaitingRoom() == nil {
			t.Errorf("the guest gets %v", m)
		}
		sleeper := r.retry(r.dial(), &signalpb.Join{Life: meetingID})
		r.workers[0].nextAttach().sendToJoinAgain(t)
		sleeper.closed(signalpb.Error_CODE_REJOIN)
	})
}

func (w *fakeWorker) nextAttach() session {
	for {
		if s := w.next(); s.GetAttach() != nil {
			return s
		}
	}
}

// sendToJoinAgain answers as an owner does, which must be able to tell that the session is of the first era.
func (s session) sendToJoinAgain(t *testing.T) {
	t.Helper()
	if a := s.GetAttach(); a.GetMeetingId()>>32 != 1 || a.GetEpoch()>>32 != 2 || a.GetAdmission().GetCarriedOver() {
		t.Errorf("the owner gets %v", a)
	}
	s.tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: &signalpb.Error{Code: signalpb.Error_CODE_REJOIN}}})
}

// recover is sendToJoinAgain for a resume that the gateway must speak for.
func (s session) recover(t *testing.T) {
	t.Helper()
	s.sendToJoinAgain(t)
	if !s.GetAttach().GetRecoverable() {
		t.Errorf("the gateway does not speak for %v", s.GetAttach())
	}
}

// A session is recovered before its client is invited, so a rejoin that finds no room has none to continue.
func TestARejoinMakesNoRoom(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		for range 2 {
			r.retry(r.dial(), &signalpb.Join{Previous: &signalpb.PreviousStay{Life: firstEpoch + 1, Participant: 1}}).closed(signalpb.Error_CODE_GONE)
			r.wantNoRoom()
			r.store.newEra()
			time.Sleep(time.Second)
		}
	})
}

// Her own gateway has advised her to try others, and is the only one that can speak for her.
func TestAProbeIsNotToldThatItsSessionIsLostWhileAnEraIsNew(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c, _ := r.enter("r", 1)
		r.store.delete("r")
		time.Sleep(3 * time.Second)
		r.store.newEra()
		time.Sleep(time.Second)
		probe := func(m *signalpb.Resume) { m.Probe = true }
		c.resume(r.url, probe).closed(signalpb.Error_CODE_RESUME)
		// The rig's clock begins long before eras count.
		r.store.skewUs.Store((time.Until(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)) + time.Minute).Microseconds())
		time.Sleep(time.Second)
		c.resume(r.url, probe).lost(t)
	})
}

func TestANewEraRecoversASleeperOnlyIfNothingSurvived(t *testing.T) {
	for name, c := range map[string]struct {
		founded, newGateway bool
		wait                time.Duration
		recovered           bool
	}{
		"a gateway survived":    {true, false, 0, false},
		"a disk survived":       {false, true, 0, false},
		"nothing survived":      {true, true, 0, true},
		"that was too long ago": {true, true, joining.RecoveryTime + time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, 1, func(t *testing.T, r *rig) {
				sleeper, _ := r.enter("r", 1)
				r.store.delete("r")
				// The rig's clock begins long before eras count, so each is young until the clock has passed it.
				time.Sleep(3 * time.Second)
				if c.wait > 0 {
					r.store.skewUs.Store((time.Until(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)) + c.wait).Microseconds())
				}
				r.store.newEra()
				if c.founded {
					r.store.founded.Store(2)
				}
				if c.newGateway {
					r.startGateway()
				}
				time.Sleep(time.Second)
				if back := sleeper.resume(r.url); c.recovered {
					r.workers[0].nextAttach().recover(t)
					back.closed(signalpb.Error_CODE_REJOIN)
				} else {
					back.lost(t)
					if len(r.store.rooms) > 0 {
						t.Error("a room is made for her")
					}
				}
			})
		})
	}
}

// reshard starts a gateway whose list has a second shard, in some era, and returns a client whose room hashes to that.
func (r *rig) reshard(era uint32, firstIsLost bool) *caller {
	name := "r"
	for shardlist.Position(name, 2) == 0 {
		name += "r"
	}
	c, _ := r.enter(name, 1)
	set, err := credentials.Load(filepath.Join(r.secrets, string(credentials.Store)))
	must(r.t, err)
	stores := []*fakeStore{r.store, startStore(r.t, r.network.Listen(), set, r.store.workers)}
	if firstIsLost {
		stores[0] = startStore(r.t, r.network.Listen(), set, r.store.workers)
	}
	first, second := stores[0].list.Load(), stores[1].list.Load()
	for _, s := range stores {
		s.list.Store(shardlist.Next(first, slices.Concat(first.GetShards(), second.GetShards()), 0))
	}
	for range era - 1 {
		stores[1].newEra()
	}
	stores[1].founded.Store(era)
	r.startGateway(func(cfg *gateway.Config) { cfg.Shards = [][]string{{stores[0].address}, {stores[1].address}} })
	time.Sleep(time.Second)
	return c
}

// The room's new shard was founded just now, as one is that has lost every disk.
func TestAChangeOfShardsInvitesNobody(t *testing.T) {
	// Without the first store, or any list that had it, this is another cluster.
	for firstIsLost, want := range map[bool]signalpb.Error_Code{false: signalpb.Error_CODE_GONE, true: signalpb.Error_CODE_RESUME} {
		t.Run(fmt.Sprint("the first is lost: ", firstIsLost), func(t *testing.T) {
			inRig(t, 1, func(_ *testing.T, r *rig) { r.reshard(2, firstIsLost).resume(r.url).closed(want) })
		})
	}
}

// The name's next meeting begins in the added shard, whose log cannot know what became of hers.
func TestAMeetingThatItsShardHasLostIsNotSaidToHaveEnded(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c := r.reshard(2, false)
		r.store.delete(c.last.GetRoom())
		r.store.newEra()
		time.Sleep(time.Second)
		r.join(c.last.GetRoom(), false)
		r.workers[0].nextAttach()
		back := c.resume(r.url)
		r.workers[0].nextAttach().tell(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: joining.MeetingEnded()}})
		back.lost(t)
	})
}

func TestARejoinMakesNoRoomInAShardThatWasJustAdded(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		c := r.reshard(2, false)
		signed := r.sign(token.Claims{Room: c.last.GetRoom(), Identity: "ada"})
		for len(r.workers[0].inbox) > 0 {
			<-r.workers[0].inbox
		}
		r.retry(r.dial(), &signalpb.Join{Token: signed, Previous: &signalpb.PreviousStay{Life: firstEpoch, Participant: 1}})
		time.Sleep(time.Second)
		if len(r.workers[0].inbox) > 0 {
			t.Error("it reaches an owner")
		}
	})
}

func TestARepeatedJoinWithAnExpiredTokenIsLeftToTheOwnerAndMakesNoRoom(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		brief := r.sign(token.Claims{Room: "r", Identity: "ada", Expires: time.Now().Add(2 * time.Second)})
		time.Sleep(3 * time.Second)
		r.retry(r.dial(), &signalpb.Join{Token: brief}).closed(signalpb.Error_CODE_UNAUTHENTICATED)
		r.wantNoRoom()
		r.enter("r", 1)
		r.retry(r.dial(), &signalpb.Join{Token: brief + "x"})
		if got := r.workers[0].next().GetAttach(); got.GetAdmission() != nil || !got.GetUnverified() {
			t.Errorf("for a wrong signature the owner gets %v", got)
		}
		r.retry(r.dial(), &signalpb.Join{Token: brief})
		if got := r.workers[0].next().GetAttach(); got.GetAdmission() != nil || got.GetExpired().GetParticipant().GetIdentity() != "ada" {
			t.Errorf("the owner gets %v", got)
		}
	})
}

func TestEachOwnerHearsOfAClientThatIsBehind(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		c, s := r.enter("r", 1)
		read := func(position uint64) {
			time.Sleep(5 * time.Second)
			c.send(&signalpb.ClientMessage{Position: position, Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{}}})
			synctest.Wait() // Or the worker's next event could reach the gateway first.
		}
		want := func(w *fakeWorker, position uint64) {
			if got := w.next(); got.GetKind() == nil || got.GetDetach() != nil || got.GetReadThrough() != position {
				t.Errorf("the owner gets %v, want that the client has read through %d", got, position)
			}
		}
		read(10)
		s.deliver(11, "first")
		s.deliver(12, "second")
		read(11)
		want(r.workers[0], 11)
		r.store.move([]string{"r"}, r.workers[1])
		r.workers[1].next().accept(1)
		want(r.workers[1], 11)
		read(12)
		want(r.workers[1], 0)
	})
}

func TestAJoinAnnouncesItsSizeToARoomThatExistsOnce(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.enter("r", 1)
		before := r.store.locates.Load()
		for range 3 {
			r.dial().join(r.sign(token.Claims{Room: "r", Identity: "ada", ExpectedSize: 500}), false)
			r.workers[0].next().accept(2)
			time.Sleep(time.Second)
		}
		if asked, size := r.store.locates.Load()-before, r.store.expected.Load(); asked != 1 || size != 500 {
			t.Errorf("the store was asked %d times, last with a size of %d", asked, size)
		}
	})
}

func TestAGuestsLeaveReachesTheOwner(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		guest := r.join("r", false)
		r.workers[0].next().hold()
		guest.next()
		guest.request(&signalpb.Request{Counter: 1, Change: &signalpb.Change{Kind: &signalpb.Change_End{End: &signalpb.End{}}}})
		guest.request(&signalpb.Request{Counter: 2, Change: &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}}})
		if got := r.workers[0].next(); got.GetRequest().GetChange().GetLeave() == nil {
			t.Errorf("the owner gets %v", got)
		}
	})
}

func TestATransferTokenWithAnInvitationMakesNoRoom(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		set, err := credentials.Load(filepath.Join(r.secrets, string(credentials.Gateway)))
		must(t, err)
		transferToken, err := proto.Marshal(&logpb.TransferToken{From: "a", To: "r", Invited: true, UntilUs: 1, Participant: &signalpb.Participant{Identity: "ada"}})
		must(t, err)
		r.retry(r.dial(), &signalpb.Join{Pass: set.Seal(transferToken, []byte("\x00pass"))}).closed(signalpb.Error_CODE_FORBIDDEN)
		r.wantNoRoom()
	})
}
