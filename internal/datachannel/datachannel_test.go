package datachannel

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pion "github.com/pion/datachannel"
	"github.com/pion/logging"
	"github.com/pion/sctp"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	reliable, lossy = "reliable", "lossy"
	oneWay          = 20 * time.Millisecond
)

// rig joins an Association to pion's SCTP by a slow and lossy path, in virtual time.
type rig struct {
	*testing.T
	cfg    Config
	server *Association
	// read has the reliable messages that have committed, and lossies counts the others.
	read    []string
	lossies int
	err     error
	// unsafe and full play a log that commits nothing, and a reader that takes nothing. down is a dead server.
	unsafe, full, down bool
	// log has what has committed, asked what is under way, and reached is the last mark that was read.
	log, asked []entry
	reached    Mark

	client          *sctp.Association
	reliable, lossy *pion.DataChannel
	toClient        net.Conn
	toServer        chan []byte

	mu       sync.Mutex
	loss     float64
	received []string
}

// direction is one way of the path. Each has its own draws, so the order of goroutines does not decide which packets are lost.
type direction struct {
	random *rand.Rand
	count  int
}

// entry is a message or some kept chunks, which commit at some time.
type entry struct {
	message string
	mark    Mark
	kept    []*chunk
	at      time.Time
}

func play(t *testing.T, seed uint64, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		r := &rig{T: t, toClient: near, toServer: make(chan []byte, 1<<12)}
		up, down := &direction{random: rand.New(rand.NewPCG(seed, 0))}, &direction{random: rand.New(rand.NewPCG(seed, 2))}
		r.cfg = Config{
			Lossy: lossy, MaxMessage: 64 << 10, ReceiveLossy: func([]byte) { r.lossies++ }, Random: rand.New(rand.NewPCG(seed, 3)).Uint32,
			Write: func(packet []byte) { r.travel(down, func() { _, _ = near.Write(packet) }) },
		}
		r.server = New(r.cfg)
		r.server.Withholds = true
		go r.carry(up)
		r.connect(far)
		defer func() {
			_, _ = r.client.Close(), near.Close()
			time.Sleep(time.Second)
		}()
		test(r)
	})
}

// travel gives each packet a nanosecond of its own, since timers of one time run in any order.
func (r *rig) travel(way *direction, arrive func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	way.count++
	if way.random.Float64() >= r.loss {
		time.AfterFunc(oneWay+time.Duration(way.random.IntN(1000))*time.Microsecond+time.Duration(1+way.count%999), arrive)
	}
}

func (r *rig) lose(share float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loss = share
}

func (r *rig) carry(up *direction) {
	for {
		packet := make([]byte, 1500)
		n, err := r.toClient.Read(packet)
		if err != nil {
			return
		}
		r.travel(up, func() { r.toServer <- packet[:n] })
	}
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) connect(conn net.Conn) {
	quiet, connected := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}, make(chan error, 1)
	go func() {
		var err error
		r.client, err = sctp.ClientContext(r.Context(), sctp.WithNetConn(conn), sctp.WithLoggerFactory(quiet), sctp.WithMaxMessageSize(1<<20), sctp.WithRTOMax(3000))
		connected <- err
	}()
	r.run(time.Second)
	r.check(<-connected)
	var err error
	r.reliable, err = pion.Dial(r.client, 0, &pion.Config{Label: reliable, LoggerFactory: quiet})
	r.check(err)
	synctest.Wait()
	r.lossy, err = pion.Dial(r.client, 2, &pion.Config{Label: lossy, ChannelType: pion.ChannelTypePartialReliableRexmitUnordered, LoggerFactory: quiet})
	r.check(err)
	go r.listen(r.reliable, true)
	go r.listen(r.lossy, false)
	r.run(time.Second)
}

func (r *rig) listen(channel *pion.DataChannel, keep bool) {
	for buffer := make([]byte, 1<<17); ; {
		n, err := channel.Read(buffer)
		if err != nil {
			return
		}
		r.mu.Lock()
		if keep {
			r.received = append(r.received, string(buffer[:n]))
		}
		r.mu.Unlock()
	}
}

func (r *rig) got() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.received)
}

// run serves the client for a while.
func (r *rig) run(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		synctest.Wait()
		for len(r.toServer) > 0 {
			if packet := <-r.toServer; !r.down && r.err == nil {
				r.err = r.server.Receive(time.Now(), packet)
				r.serve()
			}
		}
		r.serve()
	}
}

func (r *rig) serve() {
	if r.down {
		return
	}
	const commitTime = 10 * time.Millisecond
	now := time.Now()
	for !r.unsafe && len(r.asked) > 0 && now.After(r.asked[0].at) {
		r.commit()
		r.tell(r.log[len(r.log)-1])
	}
	for m := r.server.Peek(); m != nil && !r.full; m = r.server.Peek() {
		r.reached = r.server.Pop()
		r.asked = append(r.asked, entry{message: string(m), mark: r.reached, at: now.Add(commitTime)})
	}
	if len(r.asked) == 0 && r.server.Peek() == nil {
		if kept, _ := r.server.Unkept(now, r.reached, 32<<10); kept != nil {
			r.asked = append(r.asked, entry{kept: kept, at: now.Add(commitTime)})
		}
	}
	r.server.Flush(now)
}

func (r *rig) commit() {
	e := r.asked[0]
	r.log, r.asked = append(r.log, e), r.asked[1:]
	if e.message != "" {
		r.read = append(r.read, e.message)
	}
}

func (r *rig) tell(e entry) {
	r.server.Settle(e.mark)
	r.server.Keep(time.Now(), e.kept)
}

// succeed goes on in another Association, by way of the state's encoding. Half of what was under way commits first.
func (r *rig) succeed(state *livekitpb.Association) {
	encoded, err := proto.Marshal(state)
	r.check(err)
	state = new(livekitpb.Association)
	r.check(proto.Unmarshal(encoded, state))
	for range len(r.asked) / 2 {
		r.commit()
	}
	r.server, r.down, r.asked, r.reached = Restore(time.Now(), r.cfg, state), false, nil, 0
	r.server.Withholds = true
	for _, e := range r.log {
		r.tell(e)
	}
	r.check(r.server.Resume())
}

func numbered(n, size int) string { return fmt.Sprint(n, " ", strings.Repeat(fmt.Sprint(n%10), size)) }

func (r *rig) write(channel *pion.DataChannel, text string) {
	_, err := channel.Write([]byte(text))
	r.check(err)
	synctest.Wait() // Otherwise pion's goroutines would decide which messages share a packet.
}

func (r *rig) expect(who string, got, want []string) {
	r.Helper()
	r.check(r.err)
	if !slices.Equal(got, want) {
		r.Fatalf("%s has %d messages, and not the %d that were sent. The last are %.10q", who, len(got), len(want), got[max(len(got)-5, 0):])
	}
}

func TestMessagesArriveOnceAndInOrderThroughLossAndHandovers(t *testing.T) {
	for seed := range uint64(12) {
		play(t, seed, func(r *rig) {
			r.lose(float64(seed%4) * 0.03)
			choices := rand.New(rand.NewPCG(seed, 1))
			var sent []string
			for n := range 150 {
				text := numbered(n, []int{5, 300, 3000, 40_000}[choices.IntN(4)])
				sent = append(sent, text)
				r.write(r.reliable, text)
				r.write(r.lossy, "cursor")
				r.server.Send(reliable, []byte(text))
				r.server.Send(lossy, []byte("cursor"))
				r.full, r.unsafe = choices.IntN(3) == 0, choices.IntN(2) == 0
				r.run(time.Duration(choices.IntN(200)) * time.Millisecond)
				if n%7 == 0 {
					r.succeed(r.server.Export())
				}
			}
			r.full, r.unsafe = false, false
			r.run(2 * time.Minute)
			r.expect("the server", r.read, sent)
			r.expect("the client", r.got(), sent)
			if r.server.Pending() != 0 || r.server.Receiving() || r.lossies < 50 {
				r.Errorf("%d bytes are pending, %d are unread, and %d lossy messages came", r.server.Pending(), r.server.in.bytes, r.lossies)
			}
		})
	}
}

func TestAfterACrashTheClientRepeatsAllThatWasNotSafe(t *testing.T) {
	for _, size := range []int{5, 5000, 60_000} {
		play(t, 1, func(r *rig) {
			var hers, ours []string
			send := func() {
				hers = append(hers, numbered(len(hers), size))
				r.write(r.reliable, hers[len(hers)-1])
				r.write(r.lossy, "cursor")
			}
			for crash := range 6 {
				summary := r.server.Summary()
				for range 10 * crash { // The summary grows old.
					send()
					ours = append(ours, numbered(len(ours), min(size, 5000)))
					r.server.Send(reliable, []byte(ours[len(ours)-1]))
					r.run(300 * time.Millisecond)
				}
				r.run(time.Second)
				r.unsafe = true // It is read, and does not commit.
				send()
				r.run(time.Duration(crash) * time.Second)
				r.unsafe = false
				r.down = true
				send()
				r.run(500 * time.Millisecond)
				r.succeed(summary)
				send()
				r.run(15 * time.Second)
				r.expect("the server", r.read, hers)
				r.expect("the client", r.got(), ours)
			}
		})
	}
}

func TestMessagesCommitOnceAndInOrderThroughLossAndCrashes(t *testing.T) {
	for seed := range uint64(24) {
		play(t, seed, func(r *rig) {
			r.lose(float64(seed%4) * 0.03)
			choices, summary := rand.New(rand.NewPCG(seed, 1)), r.server.Summary()
			var sent []string
			for n := range 100 {
				sent = append(sent, numbered(n, []int{5, 300, 2000, 40_000}[choices.IntN(4)]))
				r.write(r.reliable, sent[n])
				for range choices.IntN(3) {
					r.write(r.lossy, strings.Repeat("x", []int{5, 1500}[choices.IntN(2)]))
				}
				r.unsafe, r.down = choices.IntN(4) == 0, choices.IntN(10) == 0
				r.run(time.Duration(choices.IntN(400)) * time.Millisecond)
				switch crashes := r.down || choices.IntN(5) == 0; {
				case crashes:
					r.succeed(summary)
					summary = r.server.Summary()
				case choices.IntN(5) == 0:
					r.succeed(r.server.Export())
					summary = r.server.Summary()
				}
			}
			r.unsafe = false
			r.run(3 * time.Minute)
			r.expect("the server", r.read, sent)
		})
	}
}

func TestACrashLosesNothingThatHadComeBeyondAGap(t *testing.T) {
	play(t, 1, func(r *rig) {
		summary := r.server.Summary()
		sent := []string{"0 is lost on the way", "1 is acknowledged beyond the gap", "2"}
		r.lose(1)
		r.write(r.reliable, sent[0])
		r.run(time.Millisecond)
		r.lose(0)
		r.write(r.reliable, sent[1])
		r.run(4 * oneWay)
		r.succeed(summary)
		r.write(r.reliable, sent[2])
		r.run(15 * time.Second)
		r.expect("the server", r.read, sent)
	})
}

// The client drops a SACK that is behind one which it has had, and pion gives no lossy message up before it has sent all of it.
func TestALargeLossyMessageAfterACrashHoldsNothingUp(t *testing.T) {
	play(t, 1, func(r *rig) {
		summary := r.server.Summary()
		r.write(r.lossy, "is acknowledged beyond the mark")
		r.run(time.Second)
		r.succeed(summary)
		r.write(r.lossy, strings.Repeat("x", 15_000))
		r.write(r.reliable, "0")
		r.run(15 * time.Second)
		r.expect("the server", r.read, []string{"0"})
	})
}

func fixed() uint32 { return 1 }

// script feeds chunks to a successor whose predecessor had settled through TSN 10, before the reliable message 4.
type script struct {
	*testing.T
	*Association
	now   time.Time
	acked uint32
}

func newScript(t *testing.T) *script {
	s := &script{T: t, now: time.Now()}
	write := func(packet []byte) {
		for head, value := range items(packet[commonHeader:]) {
			if head>>8 == typeSack {
				s.acked = be.Uint32(value)
			}
		}
	}
	state := &livekitpb.Association{OwnTag: 1, Received: 10, Settled: uint64(markAt(10, 4)), Channels: []*channel{{Label: reliable}, {Stream: 2, Label: lossy}}}
	s.Association = Restore(s.now, Config{Lossy: lossy, Random: fixed, MaxMessage: 1 << 16, Write: write, ReceiveLossy: func([]byte) {}}, state)
	s.Withholds = true
	if err := s.Resume(); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *script) gets(kind, flags uint16, parts ...[]byte) error {
	s.now = s.now.Add(50 * time.Millisecond)
	defer s.Flush(s.now)
	return s.Receive(s.now, appendItem(words(0, 1, 0), kind<<8|flags, parts...))
}

func (s *script) data(tsn, stream, ssn uint32, flags uint16) error {
	return s.gets(typeData, flags, words(tsn, stream<<16|ssn, protocolBinary), []byte("x"))
}

// After a timeout, Chromium sends only its oldest open chunk until that is acknowledged.
func TestASuccessorFindsItsPlaceFromOneChunkOfALargeMessage(t *testing.T) {
	s := newScript(t)
	if err := s.data(500, 0, 4, flagBegin); err != nil {
		t.Fatal(err)
	}
	kept, _ := s.Unkept(s.now.Add(keepWait), 0, 1<<10)
	s.Keep(s.now, kept)
	s.Flush(s.now)
	if s.acked != 500 {
		t.Errorf("it acknowledges %d", s.acked)
	}
}

func TestASuccessorWaitsForAReliableMessageAndFailsIfThatNeverComes(t *testing.T) {
	s := newScript(t)
	began, err := s.now, s.data(500, 0, 5, flagsWhole)
	for err == nil && s.now.Sub(began) < 2*stuckWait {
		if err = s.data(500, 0, 5, flagsWhole); s.Peek() != nil || s.acked != 10 {
			t.Fatalf("it has passed a message over, and acknowledges %d", s.acked)
		}
	}
	if waited := s.now.Sub(began); err == nil || waited < stuckWait {
		t.Errorf("after %v the error is %v", waited, err)
	}
}

func TestAGapThatOnlyLossyChunksFollowIsGivenUp(t *testing.T) {
	for ssn, want := range map[uint32]error{4: nil, 5: errLost} {
		s := newScript(t)
		err := s.gets(typeForward, 0, words(20))
		for tsn := uint32(22); tsn <= 200 && err == nil; tsn++ {
			err = s.data(tsn, 2, 0, flagsWhole|flagUnordered)
		}
		if err != nil || s.acked != 200 {
			t.Fatalf("it acknowledges %d (%v)", s.acked, err)
		}
		if err := s.data(201, 0, ssn, flagsWhole); !errors.Is(err, want) {
			t.Errorf("message %d gives the error %v", ssn, err)
		}
	}
}

func TestAGapThatNoPredecessorCanHaveSeenIsNeverGivenUp(t *testing.T) {
	s := newScript(t)
	err := s.data(11, 2, 0, flagsWhole|flagUnordered)
	for tsn := uint32(13); tsn <= 1000 && err == nil; tsn++ {
		err = s.data(tsn, 2, 0, flagsWhole|flagUnordered)
	}
	if err != nil || s.acked != 11 {
		t.Errorf("it acknowledges %d (%v)", s.acked, err)
	}
}

func TestARepeatedChunkPlacesASuccessorUnlessTheGapMayHoldAReliableOne(t *testing.T) {
	for name, c := range map[string]struct {
		before        func(*script) error
		repeats, want uint32
	}{
		"two timeouts and a tail probe": {repeats: 3, want: 20},
		"one fewer":                     {repeats: 2, want: 10},
		"behind a lossy chunk":          {func(s *script) error { return s.data(15, 2, 0, flagsWhole|flagUnordered) }, 3, 20},
		"behind a reliable chunk":       {func(s *script) error { return s.data(15, 0, 5, flagsWhole) }, 9, 10},
		"within a reliable message":     {func(s *script) error { s.Withholds = false; return s.data(11, 0, 4, flagBegin) }, 9, 11},
		"beyond any predecessor":        {func(s *script) error { return s.data(11, 2, 0, flagsWhole|flagUnordered) }, 9, 11},
	} {
		s := newScript(t)
		var err error
		if c.before != nil {
			err = c.before(s)
		}
		for range 1 + c.repeats {
			err = errors.Join(err, s.data(20, 2, 0, flagBegin|flagUnordered))
		}
		if err != nil || s.acked != c.want {
			t.Errorf("%s: it acknowledges %d, and not %d (%v)", name, s.acked, c.want, err)
		}
	}
}

// A successor cannot be resumed while the store is down.
func TestASuspendedSuccessorAcknowledgesOnlyLossyMessages(t *testing.T) {
	play(t, 1, func(r *rig) {
		r.unsafe = true
		r.write(r.reliable, "0")
		r.run(time.Second)
		r.server, r.asked = Restore(time.Now(), r.cfg, r.server.Export()), nil
		r.server.Withholds = true
		for range 200 {
			r.write(r.lossy, strings.Repeat("x", 200))
			r.run(50 * time.Millisecond)
		}
		if r.lossies != 200 || r.reliable.BufferedAmount() != 1 {
			r.Errorf("%d lossy messages have come, and %d reliable bytes are unacknowledged", r.lossies, r.reliable.BufferedAmount())
		}
	})
}

func TestASecondSuccessorFromOneSummaryFailsAndLosesNothingUnnoticed(t *testing.T) {
	play(t, 1, func(r *rig) {
		summary := r.server.Summary()
		r.succeed(summary)
		r.run(time.Second)
		r.server.Send(reliable, []byte("first"))
		r.run(time.Second)
		r.succeed(summary)
		r.run(time.Second)
		if r.err == nil || r.server.Send(reliable, []byte("second")) {
			r.Error("it sends under numbers that the client has had")
		}
	})
}

func TestAReaderThatStopsStopsTheClient(t *testing.T) {
	play(t, 1, func(r *rig) {
		r.full = true
		var sent []string
		for n := range 100 {
			sent = append(sent, numbered(n, 15_000))
			r.write(r.reliable, sent[n])
		}
		r.run(time.Minute)
		if held := r.server.in.bytes; held > 2*window+mtu {
			r.Errorf("the server holds %d bytes", held)
		}
		r.full = false
		r.run(10 * time.Second)
		r.expect("the server", r.read, sent)
	})
}

func TestAMessageOverTheLimitEndsTheAssociation(t *testing.T) {
	for _, size := range []int{64<<10 + 1, 1 << 20} {
		play(t, 1, func(r *rig) {
			r.write(r.reliable, strings.Repeat("x", size))
			r.run(5 * time.Second)
			if r.err == nil || r.read != nil {
				r.Errorf("%d messages were read, and the error is %v", len(r.read), r.err)
			}
		})
	}
}

func TestTheClientAnswersAProbe(t *testing.T) {
	play(t, 1, func(r *rig) {
		before := r.server.Answers()
		r.server.Probe()
		r.run(time.Second)
		if r.server.Answers() != before+1 {
			r.Error("no answer has come")
		}
	})
}

func TestTwoSuccessorsFromOneStateShareNoNonce(t *testing.T) {
	key := bytes.Repeat([]byte{7}, keySize+saltSize)
	open := func() *Records {
		r, err := NewRecords(&livekitpb.Records{WriteKey: key, ReadKey: key, Next: 64})
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	first, second, client, nonces := open(), open(), open(), map[string]bool{}
	for range 1000 {
		for i, r := range []*Records{first, second} {
			record := r.Seal([]byte("data"))
			nonces[string(record[recordHeader:][:explicitSize])] = true
			if data, _ := client.Open(record); len(data) != 1-i {
				t.Fatalf("the client takes %d records from successor %d", len(data), i)
			}
		}
	}
	if len(nonces) != 2000 {
		t.Errorf("2,000 records have %d nonces", len(nonces))
	}
}

// The input is cut into packets at each 0xff.
func FuzzReceive(f *testing.F) {
	f.Add(appendItem(nil, typeData<<8|flagsWhole, words(1, 0, protocolControl, controlOpen<<24, 0, 1<<16), []byte("x")), true)
	f.Add(slices.Concat(appendItem(nil, typeSack<<8, words(9, 100, 1<<16, 2<<16|3)), []byte{0xff}, appendItem(nil, typeForward<<8, words(5))), false)
	f.Add(appendItem(nil, typeReconfig<<8, appendItem(nil, paramReset, words(1, 2, 3, 0))), true)
	f.Fuzz(func(t *testing.T, input []byte, exact bool) {
		cfg := Config{Lossy: lossy, Random: fixed, MaxMessage: 100, Write: func([]byte) {}, ReceiveLossy: func([]byte) {}}
		a := Restore(time.Now(), cfg, &livekitpb.Association{OwnTag: 1, PeerTag: 2, NextTsn: 10, Exact: exact, Channels: []*channel{{Label: reliable}, {Stream: 2, Label: lossy}}})
		now := time.Now()
		for chunks := range bytes.SplitSeq(input, []byte{0xff}) {
			now = now.Add(100 * time.Millisecond)
			a.Send(reliable, []byte("x"))
			a.Withholds = true
			if a.Resume() != nil || a.Receive(now, append(words(0, 1, 0), chunks...)) != nil {
				return
			}
			kept, _ := a.Unkept(now.Add(keepWait), 0, 100)
			a.Keep(now, kept)
			if a.Peek() != nil {
				a.Settle(a.Pop())
			}
			a.Flush(now)
			counted := a.in.bytes + a.in.heldBytes
			for _, c := range slices.Concat(a.in.held, a.in.early) {
				counted -= cost(c.chunk)
			}
			for _, m := range a.in.whole {
				counted -= cost(m)
			}
			if a.in.partial != nil {
				counted -= cost(a.in.partial)
			}
			if counted != 0 {
				t.Fatalf("%d bytes more were counted than are held", counted)
			}
			a = Restore(now, cfg, a.Export())
		}
	})
}

func TestALongOutageAcknowledgesNothingUnsafe(t *testing.T) {
	play(t, 1, func(r *rig) {
		summary, sent := r.server.Summary(), []string{numbered(0, 5), numbered(1, 2000)}
		r.unsafe = true
		for _, text := range sent {
			r.write(r.reliable, text)
		}
		r.run(5 * time.Minute)
		r.asked, r.unsafe = nil, false
		r.succeed(summary)
		r.run(10 * time.Second)
		r.expect("the server", r.read, sent)
	})
}
