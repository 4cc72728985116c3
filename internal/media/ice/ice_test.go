package ice

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

type ring []string

func (r ring) MACs(message []byte) (codes [][sha256.Size]byte) {
	for _, key := range r {
		codes = append(codes, sha256.Sum256(append([]byte(key), message...)))
	}
	return codes
}

var (
	keys   = ring{"key"}
	ada    = NewID("room", 1, "ada", 0, []byte{1})
	client = Credentials{"abcd", "0123456789+/abcdefghijKL"}

	direct, turn, spoofed = pathFrom(1), pathFrom(2), pathFrom(3)
)

func pathFrom(port uint16) Path {
	return Path{Remote: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)}
}

func workerCredentials(id ID, epoch uint64) Credentials {
	return Credentials{id.Ufrag(epoch), Passwords(keys, id.Ufrag(epoch))[0]}
}

// checkOf returns a controlled client's check, whose priority falls with its path's port.
func checkOf(id ID, epoch uint64, generation uint32, from Path, role stun.AttrType) []byte {
	worker := workerCredentials(id, epoch)
	return stun.MustBuild(
		stun.BindingRequest, stun.TransactionID, stun.NewUsername(ControlledUfrag(worker, client, Suffix{Generation: generation})+":"+client.Ufrag),
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, 1<<20-uint32(from.Remote.Port()))},
		stun.RawAttribute{Type: role, Value: make([]byte, 8)}, stun.NewShortTermIntegrity(worker.Password), stun.Fingerprint,
	).Raw
}

// bench is a worker that stands by until it is told to take ada over.
type bench struct {
	*testing.T
	now     time.Duration
	standby *Standby
	owner   *Agent
	sent    []sent
	// flowing says that the owner's present pair brings media.
	flowing bool
}

type sent struct {
	*stun.Message
	to Path
}

func (s sent) nomination() uint32 {
	if b, _ := s.Get(AttrNomination); s.Contains(stun.AttrUseCandidate) {
		return binary.BigEndian.Uint32(b)
	}
	return 0
}

func newBench(t *testing.T) *bench {
	b := &bench{T: t, now: time.Hour, standby: NewStandby(rand.Uint64)}
	b.standby.Appoint("room")
	return b
}

func (b *bench) send(to Path, datagram []byte) {
	m := &stun.Message{Raw: bytes.Clone(datagram)}
	if err := m.Decode(); err != nil || stun.Fingerprint.Check(m) != nil {
		b.Fatalf("sent % x", datagram)
	}
	b.sent = append(b.sent, sent{m, to})
}

func (b *bench) receive(datagram []byte, from Path) {
	var m Message
	switch {
	case !m.Parse(datagram) || m.IsCheck() && !m.Verify(Passwords(keys, m.Ufrag())...):
		b.Fatal("a good message was refused")
	case m.IsAnswer() && b.owner != nil:
		b.owner.Answered(&m, from, !b.flowing, b.now, b.send)
	case m.IsAnswer():
		b.standby.Answered(&m, from, b.now, b.send)
	case b.owner != nil:
		b.owner.Checked(&m, from, b.now, b.send)
	default:
		b.standby.Checked(&m, from, b.now, b.send)
	}
}

func (b *bench) check(generation uint32, from Path) {
	b.receive(checkOf(ada, 1, generation, from, stun.AttrICEControlled), from)
}

// checks returns those that the worker has sent since the last call.
func (b *bench) checks() []sent {
	all := b.sent
	b.sent = nil
	return slices.DeleteFunc(all, func(s sent) bool { return s.Type != stun.BindingRequest })
}

// answer has the client answer each check that reaches it on some paths, until no more come. It returns all checks.
func (b *bench) answer(paths ...Path) (all []sent) {
	password := stun.NewShortTermIntegrity(client.Password)
	for len(b.sent) > 0 {
		for _, s := range b.checks() {
			if username, _ := s.Get(stun.AttrUsername); password.Check(s.Message) != nil || !bytes.HasPrefix(username, []byte(client.Ufrag+":")) {
				b.Fatalf("the client would refuse a check by %s", username)
			}
			all = append(all, s)
			if slices.Contains(paths, s.to) {
				b.receive(stun.MustBuild(s.Message, stun.BindingSuccess, password, stun.Fingerprint).Raw, s.to)
			}
		}
	}
	return all
}

// pass lets time go by, in which the client answers on some paths.
func (b *bench) pass(span time.Duration, paths ...Path) (all []sent) {
	for end := b.now + span; b.now < end; b.now += 10 * time.Millisecond {
		b.standby.Tick(b.now, b.send)
		if b.owner != nil && b.owner.Due() != 0 && b.owner.Due() <= b.now {
			b.owner.Tick(b.now, b.send)
		}
		all = append(all, b.answer(paths...)...)
	}
	return all
}

func (b *bench) takeOver(claim Claim) {
	b.owner = b.standby.Take(ada, claim.Epoch)
	if b.owner == nil {
		b.owner = NewAgent(rand.Uint64())
	}
	b.owner.Own(claim, b.now, b.send)
}

func (b *bench) expectPath(want Path) {
	b.Helper()
	if path, _ := b.owner.Path(); path != want {
		b.Fatalf("the path is %v, not %v", path, want)
	}
}

func TestCredentialsOutlastOwnersAndAKeyRotation(t *testing.T) {
	var m Message
	if !m.Parse(checkOf(ada, 7<<32|5, 3, direct, stun.AttrICEControlled)) || m.ID != ada || m.Epoch != 7<<32|5 {
		t.Fatalf("read the transport %x and the epoch %x", m.ID, m.Epoch)
	}
	if !m.Verify(Passwords(ring{"new", "key"}, m.Ufrag())...) || m.suffix.Generation != 3 || m.password != client.Password {
		t.Errorf("read generation %d and the password %q", m.suffix.Generation, m.password)
	}
	if m.Verify(Passwords(ring{"another cluster's"}, m.Ufrag())...) {
		t.Error("another key verified the check")
	}
	if bytes.Contains(m.Raw, []byte(client.Password[:6])) {
		t.Error("the client's password can be read in its check")
	}
}

// sdk/js/src/ice.test.ts has the same values.
func TestTheSuffixIsAsTheProtocolSays(t *testing.T) {
	if got := ControlledUfrag(Credentials{"worker", "secret"}, client, Suffix{Generation: 4097}); got != "workerBABl6e4SD42XOWPhVm+/0mi1Bd1u7" {
		t.Error(got)
	}
	// Commit 614bbe3f writes and reads only the first of these.
	for sequence, want := range map[uint32]string{0: "workerBABl6e4SD42XOWPhVm+/0mi1Bd1xwFsaj", 70_000: "workerBABl6e4SD42XOWPhVm+/0mi1Bd1xwFsahE1budU"} {
		confirming := Suffix{Generation: 4097, Confirmation: &Confirmation{Digest: Digest([]uint32{1, 2}), Sequence: sequence}}
		if got := ControlledUfrag(Credentials{"worker", "secret"}, client, confirming); got != want {
			t.Error(got)
		}
		s, password, ok := parseSuffix([]byte(want[len("worker"):]), "secret", []byte(client.Ufrag))
		if !ok || password != client.Password || *s.Confirmation != *confirming.Confirmation {
			t.Errorf("read %v and the password %q", s.Confirmation, password)
		}
	}
}

func TestEachTransportHasItsOwnID(t *testing.T) {
	for _, other := range []ID{
		NewID("rooma", 1, "da", 0, []byte{1}), NewID("room", 2, "ada", 0, []byte{1}), NewID("room", 1, "bob", 0, []byte{1}),
		NewID("room", 1, "ada", 1, []byte{1}), NewID("room", 1, "ada", 0, []byte{2}),
	} {
		if other == ada {
			t.Error("two transports share an ID")
		}
	}
}

func TestACheckFromTheMiddleOfARestartIsIgnored(t *testing.T) {
	worker := workerCredentials(ada, 1)
	username := stun.NewUsername(ControlledUfrag(worker, client, Suffix{Generation: 1}) + ":next")
	var m Message
	if !m.Parse(stun.MustBuild(stun.BindingRequest, username, stun.NewShortTermIntegrity(worker.Password)).Raw) || m.Verify(worker.Password) {
		t.Error("the old suffix was taken with a new ufrag")
	}
}

func TestAStandbyKeepsItsBestPairAliveAndNominatesNothing(t *testing.T) {
	b := newBench(t)
	b.check(1, turn)
	b.check(1, direct)
	first := b.answer(direct, turn)
	later := b.pass(10*KeepAlive+time.Second, direct, turn)
	if len(later) != 10 || slices.ContainsFunc(later, func(s sent) bool { return s.to != direct }) {
		t.Errorf("sent %d checks in ten periods, or some by the worse path", len(later))
	}
	fallback := b.pass(3*KeepAlive, turn)
	if fallback[len(fallback)-1].to != turn || b.standby.Len() != 1 {
		t.Error("the other pair did not take the place of one that fell silent")
	}
	if slices.ContainsFunc(slices.Concat(first, later, fallback), func(s sent) bool { return s.nomination() != 0 || s.Contains(AttrEpoch) }) {
		t.Error("a standby nominated")
	}
	b.pass(2 * KeepAlive)
	if b.standby.Len() != 0 || len(b.standby.bySeed)+len(b.standby.counts)+len(b.standby.order) > 0 {
		t.Error("a silent client is still remembered")
	}
}

func TestAStandbyRepeatsItsRoutineCheckSeldom(t *testing.T) {
	b := newBench(t)
	b.check(1, direct)
	b.answer(direct)
	if checks := b.pass(KeepAlive + 3*time.Second); len(checks) != 2 {
		t.Errorf("a stall of 3 s brought %d checks", len(checks))
	}
}

// A client counts on its standby from the first check that it reads, however late that is.
func TestAStandbyTakesAFirstAnswerThatAStallHasHeldUp(t *testing.T) {
	for _, stall := range []time.Duration{700 * time.Millisecond, 5 * time.Second} {
		b := newBench(t)
		b.check(1, direct)
		first := b.checks()
		b.pass(stall)
		b.sent = first
		b.answer(direct)
		b.pass(KeepAlive+time.Second, direct)
		b.takeOver(Claim{Epoch: 2, Rank: 1})
		b.expectPath(direct)
		if repeats := len(b.pass(150*time.Millisecond)) - 1; repeats < 1 {
			t.Errorf("after a stall of %v, a lost nomination was not repeated within 150 ms", stall)
		}
	}
}

func TestAClientThatClaimsControlIsCheckedBeforeItIsAnswered(t *testing.T) {
	b := newBench(t)
	kinds := func() (all []stun.MessageType) {
		b.sent = nil
		b.receive(checkOf(ada, 1, 1, direct, stun.AttrICEControlling), direct)
		for _, s := range b.sent {
			all = append(all, s.Type)
		}
		return all
	}
	if got := kinds(); !slices.Equal(got, []stun.MessageType{stun.BindingRequest}) {
		t.Errorf("a standby sent %v", got)
	}
	b.takeOver(Claim{Epoch: 2})
	if got := kinds(); !slices.Equal(got, []stun.MessageType{stun.BindingRequest, stun.BindingSuccess}) {
		t.Errorf("an owner sent %v", got)
	}
}

func TestANominationIsRepeatedUntilItIsAnswered(t *testing.T) {
	b := newBench(t)
	b.check(1, direct)
	b.now += 80 * time.Millisecond
	b.answer(direct)
	b.takeOver(Claim{Epoch: 2, Rank: 1, Proof: []byte("proof")})
	b.expectPath(direct)
	first := b.checks()
	if proof, _ := first[0].Get(AttrSuccession); len(first) != 2 || first[0].nomination() == 0 || string(proof) != "proof" {
		t.Fatalf("the first flight is %v", first)
	}
	if again := b.pass(110*time.Millisecond, direct); len(again) != 1 || again[0].nomination() != first[0].nomination() {
		t.Fatalf("repeated %v within a round trip and 30 ms", again)
	}
	if more := b.pass(time.Minute, direct); len(more) > 0 {
		t.Errorf("sent %d more checks", len(more))
	}
}

func TestARoundTripThatALostCheckHasLengthenedIsPutRight(t *testing.T) {
	b := newBench(t)
	b.check(1, direct)
	b.pass(200 * time.Millisecond)
	b.pass(KeepAlive+time.Second, direct)
	b.takeOver(Claim{Epoch: 2, Rank: 1})
	if got := b.owner.RoundTrip(); got > 10*time.Millisecond {
		t.Errorf("the round trip is %v", got)
	}
}

func TestNoOwnerOutranksItsSuccessor(t *testing.T) {
	zombie, successor := newBench(t), newBench(t)
	zombie.takeOver(Claim{Epoch: 9<<32 | 7, Rank: 1})
	var highest uint32
	for generation := range uint32(1<<countBits + 10) {
		zombie.check(generation, pathFrom(uint16(generation+1)))
		for _, s := range zombie.answer(pathFrom(uint16(generation + 1))) {
			highest = max(highest, s.nomination())
		}
		zombie.expectPath(pathFrom(uint16(generation + 1)))
	}
	successor.takeOver(Claim{Epoch: 10<<32 | 8, Rank: 2})
	successor.check(1, direct)
	if first := successor.checks()[0].nomination(); first <= highest {
		t.Errorf("the successor nominates with %d, and the zombie with %d", first, highest)
	}
}

func TestAnOwnerThatWasReplacedBeforeItStartedTakesNoPair(t *testing.T) {
	b := newBench(t)
	b.receive(checkOf(ada, 3, 1, direct, stun.AttrICEControlled), direct)
	b.answer(direct)
	if b.standby.Take(ada, 2) != nil || b.standby.Take(ada, 4) == nil {
		t.Error("the pair went to the wrong epoch")
	}
}

func TestAnOwnerMovesOnlyToABetterPairThatHasAnswered(t *testing.T) {
	b := newBench(t)
	b.takeOver(Claim{Epoch: 1})
	b.check(1, turn)
	b.expectPath(turn)
	b.answer(turn)
	b.check(1, direct)
	b.expectPath(turn)
	b.answer(direct)
	b.expectPath(direct)

	b.owner.Follow(turn, false, b.now, b.send)
	b.expectPath(direct)
	b.owner.Follow(turn, true, b.now, b.send)
	b.expectPath(turn)
	b.answer(turn)

	restarted := pathFrom(100)
	b.check(2, restarted)
	b.answer(restarted)
	b.check(1, direct)
	b.answer(direct)
	b.expectPath(restarted)
}

// Bug 4800.
func TestMediaLeavesAWorkingPairBeforeARestartIsNominated(t *testing.T) {
	nominations := func(checks []sent) []sent {
		return slices.DeleteFunc(checks, func(s sent) bool { return s.nomination() == 0 })
	}
	b := newBench(t)
	b.takeOver(Claim{Epoch: 1})
	b.check(1, direct)
	first := nominations(b.answer(direct))[0].nomination()

	b.flowing = true
	restarted, worse := pathFrom(100), pathFrom(101)
	b.check(2, worse)
	early := b.answer(worse)
	b.check(2, restarted)
	early = append(early, b.answer(restarted)...)
	b.expectPath(restarted)
	b.owner.Follow(direct, false, b.now, b.send)
	b.check(2, restarted)
	early = append(early, b.pass(nominationDelay, restarted)...)
	if len(nominations(early)) > 0 {
		t.Error("the nomination could overtake media on the old pair")
	}
	if late := nominations(b.pass(time.Minute, restarted)); len(late) != 1 || late[0].to != restarted || late[0].nomination() <= first {
		t.Errorf("the nominations were %v", late)
	}

	b.flowing = false
	b.check(3, turn)
	if len(nominations(b.answer(turn))) != 1 {
		t.Error("the way out of a dead pair was held up")
	}
}

// Bug 4132.
func TestACheckOnADetourIsAnsweredWithTheClientsOwnAddress(t *testing.T) {
	for _, own := range []string{"198.51.100.7:4000", "[2001:db8::7]:4000"} {
		b, atStandby := newBench(t), new(Message)
		b.takeOver(Claim{Epoch: 1})
		atStandby.Parse(checkOf(ada, 1, 1, direct, stun.AttrICEControlled))
		b.receive(atStandby.PassedOn(netip.MustParseAddrPort(own)), direct)
		var mapped stun.XORMappedAddress
		if err := mapped.GetFrom(b.sent[0].Message); err != nil || mapped.String() != own {
			t.Errorf("the answer names %v, and not %s: %v", mapped, own, err)
		}
	}
}

// Bug 4802.
func TestAnOwnerPrefersTheDirectPairToADetourThatAnswersLater(t *testing.T) {
	b, atStandby, detour := newBench(t), new(Message), pathFrom(100)
	b.takeOver(Claim{Epoch: 1})
	b.check(1, direct)
	b.answer(direct)
	atStandby.Parse(checkOf(ada, 1, 1, direct, stun.AttrICEControlled))
	b.receive(atStandby.PassedOn(direct.Remote), detour)
	b.answer(direct, detour)
	b.expectPath(direct)
}

func TestReplayedChecksMoveNothing(t *testing.T) {
	b := newBench(t)
	check := checkOf(ada, 1, 1, direct, stun.AttrICEControlled)
	b.receive(check, direct)
	b.answer(direct)
	replay := func() {
		for port := range uint16(100) {
			b.receive(bytes.Clone(check), pathFrom(1000+port))
		}
		b.receive(bytes.Clone(check), spoofed)
		all := b.pass(time.Minute, direct)
		if n := len(slices.DeleteFunc(all, func(s sent) bool { return s.to != spoofed })); n > triesUnproven {
			t.Errorf("an address that never answered was sent %d checks", n)
		}
	}
	replay()
	b.takeOver(Claim{Epoch: 2, Rank: 1})
	replay()
	b.expectPath(direct)
}

func TestAStalePairGivesWayToARestart(t *testing.T) {
	b := newBench(t)
	b.check(1, direct)
	b.answer(direct)
	b.takeOver(Claim{Epoch: 2, Rank: 1})
	b.pass(200 * time.Millisecond)
	b.check(2, turn)
	b.expectPath(turn)
}

func TestADismissedStandbyForgetsClientsThatStillAnswer(t *testing.T) {
	b := newBench(t)
	b.check(1, direct)
	b.standby.Dismiss("room", b.now)
	b.standby.Appoint("room")
	b.pass(time.Minute, direct)
	b.standby.Dismiss("room", b.now)
	b.pass(dismissalGrace, direct)
	if b.standby.Len() != 1 {
		t.Fatal("the pair is gone before a takeover could have it")
	}
	if sent := b.pass(KeepAlive, direct); len(sent)+b.standby.Len()+len(b.standby.rooms) > 0 {
		t.Error("the room is still stood by for")
	}
	b.check(1, direct)
	if len(b.sent) > 0 {
		t.Error("a worker that neither owns the room nor stands by for it has answered")
	}
}

func TestNobodyFillsAStandbyAlone(t *testing.T) {
	b := newBench(t)
	for counter := range uint64(100) {
		b.receive(checkOf(NewID("room", uint32(counter), "eve", counter, nil), 1, 1, spoofed, stun.AttrICEControlled), spoofed)
	}
	b.check(1, direct)
	if b.standby.Len() != maxPerPerson+1 {
		t.Errorf("it stands by for %d transports", b.standby.Len())
	}
}

// A participant can sign anything. It must not panic a standby, or make it send much more than it got.
func FuzzSignedCheck(f *testing.F) {
	worker := workerCredentials(ada, 1)
	f.Add(strings.TrimPrefix(ControlledUfrag(worker, client, Suffix{Generation: 1}), worker.Ufrag)+":"+client.Ufrag, []byte{0, 0, 0, 1})
	f.Add("AAA\xff\x00AA:", []byte{1})
	f.Add(strings.Repeat("A", 200), []byte{})
	f.Fuzz(func(t *testing.T, rest string, priority []byte) {
		var m Message
		m.Parse([]byte(rest))
		signed, err := stun.Build(stun.BindingRequest, stun.NewUsername(worker.Ufrag+rest),
			stun.RawAttribute{Type: stun.AttrPriority, Value: priority}, stun.NewShortTermIntegrity(worker.Password))
		if err != nil || !m.Parse(signed.Raw) || !m.Verify(worker.Password) || !m.Controlled() {
			return
		}
		b := newBench(t)
		b.standby.Checked(&m, direct, b.now, b.send)
		if len(b.sent) != 2 || len(b.sent[1].Raw) > len(signed.Raw)+32 {
			t.Fatalf("sent %v", b.sent)
		}
	})
}

func BenchmarkNominate(b *testing.B) {
	var m Message
	m.Parse(checkOf(ada, 1, 1, direct, stun.AttrICEControlled))
	m.Verify(Passwords(keys, m.Ufrag())...)
	a, send := NewAgent(1), func(Path, []byte) {}
	a.Checked(&m, direct, 1, send)
	for b.Loop() {
		a.Own(Claim{Epoch: 2, Rank: 1, Proof: make([]byte, 64)}, 1, send)
	}
}

func TestOnlyAPathThatHasAnsweredIsLedToTheOwner(t *testing.T) {
	b := newBench(t)
	b.standby.SetOwner("room", 1, []string{"192.0.2.9:7000"})
	b.standby.SetOwner("room", 1, nil)
	b.check(1, direct)
	b.check(1, spoofed)
	b.answer(direct)
	if len(b.standby.Owner(ada, 1, direct)) != 1 {
		t.Error("the client is not led to its owner")
	}
	if b.standby.Owner(ada, 1, spoofed) != nil || b.standby.Owner(ada, 2, direct) != nil {
		t.Error("a silent path, or a client of another epoch, is led there")
	}
	b.standby.SetOwner("room", 2, nil)
	if b.standby.Owner(ada, 2, direct) != nil {
		t.Error("the client is led to an earlier owner")
	}
}

// It reports the memory that a standby keeps for each client.
func BenchmarkStandBy(b *testing.B) {
	const clients = 2000
	var before, after runtime.MemStats
	for b.Loop() {
		runtime.GC()
		runtime.ReadMemStats(&before)
		s, m := NewStandby(rand.Uint64), new(Message)
		s.Appoint("room")
		for i := range clients {
			m.Parse(checkOf(NewID("room", 1, strconv.Itoa(i), 0, nil), 1, 1, direct, stun.AttrICEControlled))
			m.Verify(Passwords(keys, m.Ufrag())...)
			s.Checked(m, direct, 1, func(Path, []byte) {})
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(s.Len()), "B/client")
	}
}

// Bug 4600.
func TestAStandbyTellsOfATakeoverOnce(t *testing.T) {
	b := newBench(t)
	b.standby.SetOwner("room", 1, nil)
	b.check(1, direct)
	b.answer(direct)
	for range 2 { // A new leader of the store repeats the news.
		b.standby.AnnounceTakeover("room", 2, b.now)
		b.standby.SetOwner("room", 2, nil)
	}
	if early := b.pass(announceAfter, direct); len(early) > 0 {
		t.Errorf("%d checks came while the successor may have been moving the client", len(early))
	}
	checks := b.pass(KeepAlive-time.Second, direct)
	if len(checks) != 1 {
		t.Fatalf("%d checks came", len(checks))
	}
	if epoch, _ := checks[0].Get(AttrTakenOver); !bytes.Equal(epoch, binary.BigEndian.AppendUint64(nil, 2)) || checks[0].nomination() != 0 {
		t.Errorf("the check is %v", checks[0].Message)
	}
}
