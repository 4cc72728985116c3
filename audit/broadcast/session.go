package broadcast

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
)

const (
	opus, ssrc = 111, 1
	ufrag      = "audit"
	// offerText takes a direction and a fingerprint.
	offerText = `v=0
o=- 1 1 IN IP4 0.0.0.0
s=-
t=0 0
a=group:BUNDLE 0
m=audio 9 UDP/TLS/RTP/SAVPF 111
c=IN IP4 0.0.0.0
a=mid:0
a=%s
a=rtcp-mux
a=ice-ufrag:` + ufrag + `
a=ice-pwd:nobodychecksthisclient
a=fingerprint:sha-256 %s
a=setup:active
a=rtpmap:111 opus/48000/2
a=ssrc:1 cname:audit
`
)

var (
	answeredUfrag     = regexp.MustCompile(`a=ice-ufrag:(\S+)`)
	answeredPassword  = regexp.MustCompile(`a=ice-pwd:(\S+)`)
	answeredCandidate = regexp.MustCompile(`(?i)a=candidate:\S+ 1 udp \d+ (\S+) (\d+)`)

	// direct ignores any proxy in the environment.
	direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
)

// session is a WHIP or WHEP client's connection. Like ffmpeg, it sends no ICE check once it is connected.
type session struct {
	conn    *net.UDPConn
	relay   *net.UDPAddr
	in, out *srtp.Context
}

// dial makes an offer, and connects a socket to the answer's candidate.
func dial(ctx context.Context, conn *net.UDPConn, url, token, direction string) (*session, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, err
	}
	fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate.Certificate[0])), " ", ":")
	answer, err := post(ctx, url, token, strings.ReplaceAll(fmt.Sprintf(offerText, direction, fingerprint), "\n", "\r\n"))
	if err != nil {
		return nil, err
	}
	name, password, candidate := answeredUfrag.FindStringSubmatch(answer), answeredPassword.FindStringSubmatch(answer), answeredCandidate.FindStringSubmatch(answer)
	if name == nil || password == nil || candidate == nil {
		return nil, fmt.Errorf("the answer lacks ICE credentials or a candidate: %q", answer)
	}
	s := &session{conn: conn}
	if s.relay, err = net.ResolveUDPAddr("udp", net.JoinHostPort(candidate[1], candidate[2])); err != nil {
		return nil, err
	}
	if err := errors.Join(s.nominate(name[1], password[1]), conn.SetDeadline(time.Time{})); err != nil {
		return nil, err
	}
	return s, s.shakeHands(ctx, certificate)
}

func post(ctx context.Context, url, token, offer string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(offer))
	if err != nil {
		return "", err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/sdp"}}
	response, err := direct.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusCreated {
		return "", fmt.Errorf("%s answered %s: %s", url, response.Status, answer)
	}
	return string(answer), err
}

func (s *session) nominate(name, password string) (err error) {
	check := stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(name+":"+ufrag),
		stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.RawAttribute{Type: stun.AttrICEControlling, Value: make([]byte, 8)},
		stun.NewShortTermIntegrity(password), stun.Fingerprint)
	for range 50 {
		s.send(check.Raw, s.conn.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		if _, err = s.conn.Read(make([]byte, 1500)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("no check was answered: %w", err)
}

func (s *session) shakeHands(ctx context.Context, certificate tls.Certificate) error {
	lent := &loan{PacketConn: s.conn}
	conn, err := dtls.ClientWithOptions(lent, s.relay,
		dtls.WithCertificates(certificate), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM), dtls.WithInsecureSkipVerify(true))
	if err != nil {
		return err
	}
	defer conn.Close()
	defer lent.over.Store(true)
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	if err := config.ExtractSessionKeysFromDTLS(&state, true); err != nil {
		return err
	}
	if s.out, err = srtp.CreateContext(config.Keys.LocalMasterKey, config.Keys.LocalMasterSalt, config.Profile); err == nil {
		s.in, err = srtp.CreateContext(config.Keys.RemoteMasterKey, config.Keys.RemoteMasterSalt, config.Profile)
	}
	return err
}

// send takes a datagram and the error of making it. What cannot be sent is lost, and shows as a silence.
func (s *session) send(datagram []byte, err error) {
	if err == nil {
		_, _ = s.conn.WriteToUDP(datagram, s.relay)
	}
}

// loan lends a socket to DTLS, which must leave it as it was, and send no alert when it is done. Its last read takes one packet.
type loan struct {
	net.PacketConn
	over atomic.Bool
}

func (l *loan) WriteTo(datagram []byte, to net.Addr) (int, error) {
	if l.over.Load() {
		return len(datagram), nil
	}
	return l.PacketConn.WriteTo(datagram, to)
}

func (*loan) Close() error { return nil }

func (*loan) SetReadDeadline(time.Time) error { return nil }
