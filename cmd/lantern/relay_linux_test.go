package main

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

const (
	relaySecret = "a secret that the gateways have too"
	// inNamespace is set in the copy of the test that has a network of its own.
	inNamespace = "TEST_IN_NETWORK_NAMESPACE"
)

// The test runs in a network namespace that has only loopback, so the firewall
// rules and the fixed ports are its own.
func TestTheShippedRelayReachesOnlyMediaPorts(t *testing.T) {
	if os.Getenv(inNamespace) == "" {
		rerunInNamespace(t)
		return
	}
	mustRun(t, "ip", "link", "set", "lo", "up")
	mustRun(t, "nft", "-f", "../../deploy/coturn/firewall.nft")
	startCoturn(t, "127.0.0.2")

	for _, c := range []struct {
		what, peer string
		reached    bool
	}{
		{"a worker's first media port", "127.0.0.2:20000", true},
		{"a worker's last media port", "127.0.0.2:20255", true},
		{"another port of a worker", "127.0.0.2:7109", false},
		{"another machine", "127.0.0.3:20000", false},
		{"the relay's own machine", "127.0.0.1:20001", false},
	} {
		peer := netip.MustParseAddrPort(c.peer)
		listener, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(peer))
		if err != nil {
			t.Fatal(err)
		}
		relay := dialRelay(t)
		if !relay.allocate(syscall.IPPROTO_UDP) {
			t.Fatal("no UDP relay was given")
		}
		relay.sendTo(peer)
		wait := 300 * time.Millisecond
		if c.reached {
			wait = 10 * time.Second
		}
		_ = listener.SetReadDeadline(time.Now().Add(wait))
		if _, err := listener.Read(make([]byte, 100)); (err == nil) != c.reached {
			t.Errorf("%s: reading gave %v", c.what, err)
		}
		_ = listener.Close()
	}
	if dialRelay(t).allocate(syscall.IPPROTO_TCP) {
		t.Error("a TCP relay was given, which could reach a worker's --ops port")
	}
}

func rerunInNamespace(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"turnserver", "nft", "ip"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("this needs coturn, nftables and iproute2: %v", err)
		}
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inNamespace+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func mustRun(t *testing.T, name string, args ...string) {
	if out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
}

// startCoturn fills in the shipped file as an operator would, with one worker.
func startCoturn(t *testing.T, worker string) {
	shipped, err := os.ReadFile("../../deploy/coturn/turnserver.conf")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	filled := strings.NewReplacer("CHANGE-ME", relaySecret, "203.0.113.10-203.0.113.19", worker).Replace(string(shipped))
	if err := os.WriteFile(filepath.Join(dir, "conf"), []byte(filled), 0o600); err != nil {
		t.Fatal(err)
	}
	// Loopback stands in for the network here, so coturn's own rule against it is lifted.
	coturn := exec.CommandContext(t.Context(), "turnserver", "-c", filepath.Join(dir, "conf"), "--allow-loopback-peers", "--no-tls",
		"--listening-ip=127.0.0.1", "--relay-ip=127.0.0.1", "--relay-threads=1", "--pidfile=pid", "--db=db", "--log-file=stdout")
	coturn.Dir, coturn.Stdout, coturn.Stderr = dir, os.Stdout, os.Stderr
	if err := coturn.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = coturn.Wait() })
}

// relayClient speaks as much of RFC 8656 as the test needs, over TCP.
type relayClient struct {
	t           *testing.T
	conn        net.Conn
	credentials []stun.Setter
}

func dialRelay(t *testing.T) *relayClient {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial("tcp", "127.0.0.1:3478")
		if err == nil {
			t.Cleanup(func() { _ = conn.Close() })
			_ = conn.SetDeadline(deadline)
			return &relayClient{t: t, conn: conn}
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func (c *relayClient) write(kind stun.MessageType, attributes ...stun.Setter) {
	if _, err := c.conn.Write(stun.MustBuild(append([]stun.Setter{stun.TransactionID, kind}, attributes...)...).Raw); err != nil {
		c.t.Fatal(err)
	}
}

func (c *relayClient) request(method stun.Method, attribute stun.Setter) *stun.Message {
	c.write(stun.NewType(method, stun.ClassRequest), append([]stun.Setter{attribute}, c.credentials...)...)
	answer := &stun.Message{Raw: make([]byte, 0, 1500)}
	if _, err := answer.ReadFrom(c.conn); err != nil {
		c.t.Fatal(err)
	}
	return answer
}

// allocate asks for a relay, with credentials such as a gateway issues.
func (c *relayClient) allocate(protocol byte) bool {
	transport := stun.RawAttribute{Type: stun.AttrRequestedTransport, Value: []byte{protocol, 0, 0, 0}}
	var realm stun.Realm
	var nonce stun.Nonce
	if err := c.request(stun.MethodAllocate, transport).Parse(&realm, &nonce); err != nil {
		c.t.Fatal(err)
	}
	user, mac := fmt.Sprintf("%d:ada", time.Now().Add(time.Hour).Unix()), hmac.New(sha1.New, []byte(relaySecret))
	mac.Write([]byte(user))
	integrity := stun.NewLongTermIntegrity(user, realm.String(), base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	c.credentials = []stun.Setter{stun.NewUsername(user), realm, nonce, integrity}
	return c.request(stun.MethodAllocate, transport).Type.Class == stun.ClassSuccessResponse
}

// sendTo sends a datagram, whether or not the relay gives its permission.
func (c *relayClient) sendTo(peer netip.AddrPort) {
	c.request(stun.MethodCreatePermission, peerAddress(peer))
	c.write(stun.NewType(stun.MethodSend, stun.ClassIndication), peerAddress(peer), stun.RawAttribute{Type: stun.AttrData, Value: []byte("ping")})
}

type peerAddress netip.AddrPort

func (p peerAddress) AddTo(m *stun.Message) error {
	peer := netip.AddrPort(p)
	return stun.XORMappedAddress{IP: peer.Addr().AsSlice(), Port: int(peer.Port())}.AddToAs(m, stun.AttrXORPeerAddress)
}
