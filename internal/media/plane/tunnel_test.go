package plane

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/relay/announce"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// drainedTunnel is the successor of a drain, with one relayed client that no relay has answered for.
type drainedTunnel struct {
	stubSocket
	loop *Loop
	peer *peer
	now  time.Duration
	// These have what went to the port, and to the old owner.
	sent, passedBack [][]byte
}

func (d *drainedTunnel) Queue(_ udp.Path, datagram []byte) {
	d.sent = append(d.sent, bytes.Clone(datagram))
}

func (d *drainedTunnel) Send(m proto.Message) {
	for _, datagram := range m.(*clusterpb.Handoff).GetRelay().Datagrams {
		d.passedBack = append(d.passedBack, datagram.Data)
	}
}

func newDrainedTunnel() *drainedTunnel { return takeOverTunnel(Takeover{}, func(*peer) {}) }

func takeOverTunnel(takeover Takeover, restore func(*peer)) *drainedTunnel {
	d := &drainedTunnel{now: time.Hour}
	plane := New(func() time.Duration { return d.now }, nil, testKeys{})
	plane.UseRelays(announce.Config{Pools: []announce.Pool{{}}})
	d.loop = addLoop(plane, d)
	room, part := bareRoom(plane)
	h := &Peer{Transport: newTransport()}
	h.Transport.Relayed, h.ufrag = true, h.Transport.ID.Ufrag(0)
	h.passwords = ice.Passwords(testKeys{}, h.ufrag)
	part.open(h)
	d.peer, part.toPrevious.link = part.peers[0], d
	restore(d.peer)
	room.Start()
	plane.directory.addTransport(h.Transport.ID, part)
	room.Nominate(takeover)
	d.loop.Pass()
	return d
}

type say string

func (s say) apply(part *partition) { part.peers[0].sendCopy([]byte(s)) }

func (d *drainedTunnel) say(text say) {
	d.peer.partition.post(text)
	d.loop.Pass()
}

func (d *drainedTunnel) receive(datagram []byte) {
	d.now += time.Millisecond
	d.input = []udp.Datagram{{Data: datagram, From: netip.MustParseAddrPort("10.0.0.1:7301")}}
	d.loop.Pass()
}

func (d *drainedTunnel) header() []byte {
	return tunnel.Header{Flow: d.peer.tunnel.flow.ID, Client: tunnel.Client{Address: netip.MustParseAddrPort("192.0.2.1:1")}}.Append(nil)
}

func TestADrainsSuccessorKeepsItsPacketsUntilARelayAnswers(t *testing.T) {
	d := newDrainedTunnel()
	d.say("one")
	d.receive(d.header())
	d.say("two")
	if got, want := string(bytes.Join(d.sent, nil)), string(d.header())+"one"+string(d.header())+"two"; got != want {
		t.Errorf("the relay got %q, want %q", got, want)
	}
}

func TestAClientThatNoRelayHasIsReachedThroughTheOldOwner(t *testing.T) {
	d := newDrainedTunnel()
	d.say("one")
	d.now += seekLimit
	d.say("two")
	if string(bytes.Join(d.passedBack, nil)) != "onetwo" {
		t.Errorf("the old owner got %q", d.passedBack)
	}
}

func TestARelayedTransportTakesOnlyItsOwnFlow(t *testing.T) {
	d := newDrainedTunnel()
	h, guessed := d.peer.handle, d.header()
	check := stun.MustBuild(stun.BindingRequest, stun.NewUsername(h.ufrag+":x"), stun.NewShortTermIntegrity(h.passwords[0])).Raw
	guessed[1]++
	for _, datagram := range [][]byte{check, guessed, append(guessed, check...)} {
		d.receive(datagram)
		if h.Reached() || len(d.sent) > 0 {
			t.Fatalf("%x was taken", datagram)
		}
	}
	d.receive(append(d.header(), check...))
	if !h.Reached() || len(d.sent) != 1 {
		t.Errorf("its own check got %d answers", len(d.sent))
	}
}

func TestACheckMovesARelayedClientOnlyUntilItHasSentMedia(t *testing.T) {
	d := newDrainedTunnel()
	h := d.peer.handle
	nomination := stun.MustBuild(stun.BindingRequest, stun.NewUsername(h.ufrag+":x"),
		stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.NewShortTermIntegrity(h.passwords[0])).Raw
	for i, want := range []uint16{1, 2, 2} {
		header := d.header()
		header[tunnel.HeaderSize-1] += byte(i)
		if i == 2 {
			d.peer.mediaAt = d.now
		}
		d.receive(append(header, nomination...))
		if d.peer.address().Port() != want {
			t.Errorf("after a nomination from port %d, media goes to %v", i+1, d.peer.address())
		}
	}
}

// restoreKeys gives a peer the keys that it had under an earlier owner.
func restoreKeys(p *peer) {
	p.key(&logpb.Member{
		Participant: &signalpb.Participant{}, Credentials: &logpb.Credentials{Transport: &signalpb.Transport{}}, Claims: 1,
		Progress: &logpb.Progress{KeyedAt: 1, Slots: index.Initial(index.DefaultSettings(), 0, 0)},
	}, new(index.Keys).Derive(), p.partition.now())
}

func TestAfterAnOutageOnlyAClientThatWasHandedOverNeedsNoResume(t *testing.T) {
	for _, handedOver := range []bool{true, false} {
		d := takeOverTunnel(Takeover{AfterOutage: true}, func(p *peer) {
			restoreKeys(p)
			p.partition.media.Import(&clusterpb.HandoffState{Members: []*clusterpb.MemberState{{KeyedAt: 1, Live: handedOver}}}, p.partition.now())
		})
		d.receive(d.header())
		if d.peer.handle.Reached() != handedOver {
			t.Errorf("the old owner served the client: %v, and its successor does: %v", handedOver, d.peer.handle.Reached())
		}
	}
}

func TestAReplayedCheckDoesNotOvertakeTheRelaysAnswerAtATakeover(t *testing.T) {
	for _, answered := range []bool{true, false} {
		d := takeOverTunnel(Takeover{}, restoreKeys)
		h, elsewhere := d.peer.handle, d.header()
		elsewhere[tunnel.HeaderSize-1]++
		elsewhere = append(elsewhere, stun.MustBuild(stun.BindingRequest, stun.NewUsername(h.ufrag+":x"), stun.NewShortTermIntegrity(h.passwords[0])).Raw...)
		want := uint16(2) // With no relay to say where the client is, a check is all that there is to go by.
		d.receive(bytes.Clone(elsewhere))
		if answered {
			want = 1
			d.receive(d.header())
		}
		d.now += seekLimit
		d.receive(elsewhere)
		if d.peer.address().Port() != want {
			t.Errorf("a relay has answered: %v, and media goes to %v", answered, d.peer.address())
		}
	}
}

func TestAPacketThatARelayHasCutShortIsReported(t *testing.T) {
	const ssrc = 7
	d := takeOverTunnel(Takeover{}, func(p *peer) {
		p.partition.media.Publish(&signalpb.Track{Id: 1, Mid: "0", Codec: signalpb.Codec_CODEC_VP8, Layers: []*signalpb.Layer{{Ssrc: ssrc}}})
		restoreKeys(p)
	})
	for _, named := range []byte{ssrc + 1, ssrc} {
		d.receive(append(d.header(), 0x80, 96, 0, 0, 0, 0, 0, 0, 0, 0, 0, named))
		if got := d.peer.member.Quality().Flaws.Oversize; got != (named == ssrc) {
			t.Errorf("after the stub of SSRC %d, the flaw is noted: %v", named, got)
		}
	}
}

// Firefox leaves its old connection at once, and a listener may send no SRTCP for seconds.
func TestAnICERestartThatConfirmsSSRCsMovesARelayedClientOnce(t *testing.T) {
	d := takeOverTunnel(Takeover{AfterOutage: true}, restoreKeys)
	h := d.peer.handle
	d.peer.partition.post(toPeer{h.transport(), renewAll{}})
	d.loop.Pass()
	d.receive(d.header())
	d.now += seekLimit
	ssrcs, _ := d.peer.member.SSRCs()
	for _, step := range []struct {
		what       string
		after      time.Duration
		ssrcs      []uint32
		from, want byte
	}{
		{"a confirmation of other SSRCs", 0, []uint32{1}, 2, 1},
		{"the one that is awaited", 0, ssrcs, 3, 3},
		{"a late copy of that", restartWindow, ssrcs, 4, 3},
	} {
		check := stun.MustBuild(stun.BindingRequest, stun.NewUsername(h.ufrag+":x"), stun.RawAttribute{Type: stun.AttrUseCandidate},
			ice.Confirm{SSRCs: step.ssrcs}, stun.NewShortTermIntegrity(h.passwords[0])).Raw
		header := d.header()
		header[tunnel.HeaderSize-1] = step.from
		d.now += step.after
		d.receive(append(header, check...))
		if d.peer.address().Port() != uint16(step.want) {
			t.Errorf("after %s, media goes to %v", step.what, d.peer.address())
		}
	}
}

func TestAReportThatAnICERestartOvertookKeepsNobodyOnHerOldConnection(t *testing.T) {
	for _, nominatesAtOnce := range []bool{true, false} {
		d := takeOverTunnel(Takeover{AfterOutage: true}, restoreKeys)
		h := d.peer.handle
		d.peer.partition.post(toPeer{h.transport(), renewAll{}})
		d.loop.Pass()
		d.receive(d.header())
		d.now += seekLimit
		ssrcs, _ := d.peer.member.SSRCs()
		check := func(nominates bool) {
			parts := []stun.Setter{stun.BindingRequest, stun.NewUsername(h.ufrag + ":x"), ice.Confirm{SSRCs: ssrcs}}
			if nominates {
				parts = append(parts, stun.RawAttribute{Type: stun.AttrUseCandidate})
			}
			header := d.header()
			header[tunnel.HeaderSize-1] = 2
			d.receive(append(header, stun.MustBuild(append(parts, stun.NewShortTermIntegrity(h.passwords[0]))...).Raw...))
		}
		keys, err := srtp.CreateContext(make([]byte, 16), make([]byte, 12), srtp.ProtectionProfileAeadAes128Gcm)
		if err != nil {
			t.Fatal(err)
		}
		reportOnTheOld := func() {
			report, err := keys.EncryptRTCP(nil, []byte{0x80, 201, 0, 1, 0, 0, 0, 1}, nil)
			if err != nil {
				t.Fatal(err)
			}
			d.receive(append(d.header(), report...))
		}

		check(nominatesAtOnce)
		reportOnTheOld()
		check(!nominatesAtOnce)
		if d.peer.address().Port() != 2 {
			t.Errorf("if her first check nominates (%v), media goes to %v", nominatesAtOnce, d.peer.address())
		}
		for end := d.now + nominationQuiet; d.now < end; {
			reportOnTheOld()
		}
		if d.peer.address().Port() != 1 {
			t.Errorf("she has stayed on her old connection, and media goes to %v", d.peer.address())
		}
	}
}

func TestAConfirmationOfAnEarlierOwnersSSRCRenewsItsSlot(t *testing.T) {
	d := takeOverTunnel(Takeover{}, restoreKeys)
	known, _ := d.peer.member.SSRCs()
	known[0] = slices.Max(known) + 2
	d.peer.confirm(known)
	if renewed := d.peer.member.ChangedSSRCs(); renewed == nil || renewed[0] <= known[0] || !slices.Equal(renewed[1:], known[1:]) {
		t.Errorf("she has named %v, and the slots wait for %v", known, renewed)
	}
}

func TestAWorkerThatIsTooNewToKnowOfAnOutageWaitsForAResume(t *testing.T) {
	d := takeOverTunnel(Takeover{Proof: []byte("proof"), Uninformed: true}, restoreKeys)
	d.receive(d.header())
	if d.peer.handle.Reached() {
		t.Error("the client is served before her resume")
	}
	d.peer.resumeSequence(0)
	d.receive(d.header())
	if !d.peer.handle.Reached() {
		t.Error("the client is not served after her resume")
	}
}
