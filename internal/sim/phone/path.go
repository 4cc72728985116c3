package phone

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/index"
)

// These are about Chromium's. A path that has just started is checked at each tick.
const (
	checkInterval, recheckInterval = 2500 * time.Millisecond, 500 * time.Millisecond
	pathTimeout                    = 15 * time.Second
	replayWindow                   = 1024
	// maxEarly bounds the datagrams that are kept because they have overtaken the end of the handshake.
	maxEarly = 256
)

// path is a phone's ICE, DTLS and SRTP.
type path struct {
	p           *Phone
	certificate *handshake.Server
	socket      client.Socket
	restarts    int
	// server is what the last start of ICE was answered with. Datagrams go to the address that has last answered a check.
	server   answer
	selected netip.AddrPort
	// starting says that no check has been answered since ICE last started.
	starting bool
	// checks has when each unanswered one was sent, the first of them at unanswered.
	checks                         map[[stun.TransactionIDSize]byte]time.Duration
	checkAt, unanswered, roundTrip time.Duration

	handshake handshake.Session
	// generation counts the times that keys were dropped.
	generation int
	early      [][]byte
	// in and out are nil until the handshake has ended.
	in, out *srtp.Context
}

func (pa *path) ufrag() string { return fmt.Sprint("phone", pa.restarts) }

func (pa *path) follow(a answer, restarts bool) {
	if restarts || !pa.server.address.IsValid() {
		if !bytes.Equal(a.fingerprint, pa.server.fingerprint) { // libwebrtc then starts DTLS and SCTP again.
			pa.dropKeys()
		}
		pa.server, pa.starting, pa.checks = a, true, nil
		pa.check(pa.p.cfg.Now())
	}
}

func (pa *path) check(now time.Duration) {
	m := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(pa.server.ufrag+":"+pa.ufrag()), stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: make([]byte, 8)}, stun.NewShortTermIntegrity(pa.server.password), stun.Fingerprint)
	if pa.checks == nil {
		pa.checks, pa.unanswered = map[[stun.TransactionIDSize]byte]time.Duration{}, now
	}
	pa.checks[m.TransactionID], pa.checkAt = now, now+recheckInterval
	if pa.starting {
		pa.checkAt = now + tick/2
	}
	pa.socket.Send([][]byte{m.Raw}, pa.server.address)
}

func (pa *path) tick(now time.Duration) {
	if pa.checks != nil && now-pa.unanswered > pathTimeout && pa.p.signal.attached {
		pa.unanswered = now
		pa.p.signal.retry(errors.New("ICE has failed"))
	}
	if pa.server.address.IsValid() && now >= pa.checkAt {
		pa.check(now)
	}
}

// receive tells datagrams apart by their first bytes (RFC 7983 and RFC 5761).
func (pa *path) receive(d []byte, from netip.AddrPort) {
	const applicationData, firstRTP, firstRTCPType, lastRTCPType = 23, 128, 192, 223
	switch now := pa.p.cfg.Now(); {
	case len(d) < 12:
	case d[0] < 2:
		pa.takeSTUN(d, from, now)
	case d[0] < applicationData && pa.handshake != nil:
		pa.handshake.Receive(d)
	case pa.in == nil:
		if len(pa.early) < maxEarly {
			pa.early = append(pa.early, bytes.Clone(d))
		}
	case d[0] < firstRTP:
		pa.p.channel.take(d)
	case d[1] < firstRTCPType || d[1] > lastRTCPType:
		pa.p.receiver.takeRTP(d, now)
	default:
		if compound, err := pa.in.DecryptRTCP(d, d, nil); err == nil {
			pa.p.receiver.takeRTCP(compound, now)
			pa.p.sender.takeRTCP(compound, now)
		}
	}
}

func (pa *path) takeSTUN(d []byte, from netip.AddrPort, now time.Duration) {
	m := &stun.Message{Raw: bytes.Clone(d)}
	if m.Decode() != nil || m.Type != stun.BindingSuccess {
		return
	}
	sent, asked := pa.checks[m.TransactionID]
	if !asked || stun.NewShortTermIntegrity(pa.server.password).Check(m) != nil {
		return
	}
	pa.selected, pa.starting, pa.checks = netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), false, nil
	pa.checkAt, pa.roundTrip = now+checkInterval, max(now-sent, 0)
	if pa.in == nil && pa.handshake == nil {
		pa.shakeHands()
	}
}

func (pa *path) shakeHands() {
	p := pa.p
	var lasting handshake.RecordKeys
	generation := pa.generation
	do := func(f func()) {
		p.do(func() {
			if pa.generation == generation {
				f()
			}
		})
	}
	pa.handshake = pa.certificate.Start(handshake.Client{
		Fingerprint: pa.server.fingerprint, Passive: true,
		Send:    func(datagram []byte) { do(func() { pa.send(datagram) }) },
		Lasting: func(keys handshake.RecordKeys) { lasting = keys },
		Agreed:  func(keys index.Material, _ [][]byte) { do(func() { pa.agree(keys.Bytes(), lasting) }) },
		Failed:  func(err error) { do(func() { p.end(fmt.Errorf("its handshake has failed: %w", err)) }) },
	})
}

// agree takes material that has each side's key, and then each side's salt. The phone's are the second.
func (pa *path) agree(material []byte, lasting handshake.RecordKeys) {
	const profile = srtp.ProtectionProfileAeadAes128Gcm
	key, salt := material[:16], material[32:44]
	in, inErr := srtp.CreateContext(key, salt, profile, srtp.SRTPReplayProtection(replayWindow), srtp.SRTCPReplayProtection(replayWindow))
	out, outErr := srtp.CreateContext(material[16:32], material[44:], profile)
	if err := errors.Join(inErr, outErr, pa.p.channel.open(lasting)); err != nil {
		pa.p.end(err)
		return
	}
	pa.handshake, pa.in, pa.out = nil, in, out
	pa.p.cfg.OnKeys(key, salt)
	pa.p.sender.goLive()
	for _, d := range pa.early {
		pa.receive(d, pa.selected)
	}
	pa.early = nil
}

func (pa *path) send(datagrams ...[]byte) { pa.socket.Send(datagrams, pa.selected) }

// sendRTCP takes any number of packets, and sends nothing for none.
func (pa *path) sendRTCP(compound []byte) {
	if len(compound) == 0 || pa.out == nil {
		return
	}
	if sealed, err := pa.out.EncryptRTCP(nil, compound, nil); err == nil {
		pa.send(sealed)
	}
}

func (pa *path) dropKeys() {
	if pa.handshake != nil {
		pa.handshake.Cancel()
	}
	pa.handshake, pa.early, pa.in, pa.out = nil, nil, nil, nil
	pa.generation++
	pa.p.channel.close()
}

func (pa *path) close() {
	pa.dropKeys()
	_ = pa.socket.Close()
}
