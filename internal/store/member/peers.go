package member

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
)

const (
	statusPath     = "/lantern/member/status"
	membershipPath = "/lantern/member/membership"
	copyPath       = "/lantern/member/copy"
	sumsPath       = "/lantern/member/sums"
	reachPath      = "/lantern/member/reach"
	keepPath       = "/lantern/member/keep"
	redeemPath     = "/lantern/member/redeem"
	scrubPath      = "/lantern/member/scrub"
	movedPath      = "/lantern/member/moved"
	rulingPath     = "/lantern/member/ruling"

	// answerTimeout is how long a peer has to give its status.
	answerTimeout = time.Second
	// idleTimeout is how long the peer port keeps a connection that brings no request.
	idleTimeout = 4 * time.Second
	// stallTimeout ends a copy whose source has stopped sending.
	stallTimeout = 3 * time.Second
)

// peers is the client side of what nodes say to each other.
type peers struct {
	addresses map[string]string
	// more, if set, gives nodes that addresses may lack.
	more func() map[string]string
	// moved, if set, gives nodes that run somewhere else than addresses says.
	moved  func() map[string]string
	client *http.Client
	// distances is shared with the clients for other addresses.
	distances *distances
}

// distances has, by address, the round trip that the last dial showed.
type distances struct{ sync.Map }

// maxDistance bounds what is believed of a dial, whose peer may only have been paused.
const maxDistance = 500 * time.Millisecond

// within adds to a peer's time to answer what the way to the furthest takes. A request on a new connection makes three round trips.
// Every address that was ever dialled counts, since the one that is asked may be new.
func (p *peers) within(timeout time.Duration) time.Duration {
	var furthest time.Duration
	for _, roundTrip := range p.distances.Range {
		furthest = max(furthest, roundTrip.(time.Duration))
	}
	way := 3 * min(furthest, maxDistance) //mutant:peer-distance
	return timeout + way
}

// newPeers returns a client on the network of ctx, which it may outlive.
func newPeers(ctx context.Context, addresses map[string]string, set *credentials.Set) *peers {
	dialer, config := link.DialerOrTCP(ctx), set.ClientTLS(credentials.Store)
	measured := &distances{}
	return &peers{addresses: addresses, distances: measured, client: &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return measured.dial(ctx, dialer, address, config)
		},
		IdleConnTimeout: idleTimeout / 2,
	}}}
}

func (d *distances) dial(ctx context.Context, dialer link.Dialer, address string, config *tls.Config) (net.Conn, error) {
	dialling, cancel := context.WithTimeout(ctx, 2*answerTimeout)
	defer cancel()
	began := time.Now()
	raw, err := dialer.DialContext(dialling, "tcp", address)
	if err != nil {
		return nil, err
	}
	connected := time.Now()
	shaking, cancel := context.WithTimeout(ctx, 2*answerTimeout)
	defer cancel()
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(shaking); err != nil {
		_ = raw.Close()
		return nil, err
	}
	d.Store(address, min(connected.Sub(began), time.Since(connected))) // Each step takes a round trip, and may wait for more.
	link.CloseWhenRetired(conn, config)
	return conn, nil
}

// known returns every node's address, by name.
func (p *peers) known() map[string]string {
	all := map[string]string{}
	if p.more != nil {
		maps.Copy(all, p.more())
	}
	maps.Copy(all, p.addresses)
	if p.moved != nil {
		maps.Copy(all, p.moved())
	}
	return all
}

// refusalError is a peer's own answer. After any other error, the request may have taken effect.
type refusalError struct{ error }

// post returns the body of a successful answer.
func (p *peers) post(ctx context.Context, name, path string, body any) (io.ReadCloser, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+p.known()[name]+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return nil, refusalError{fmt.Errorf("%s: %s", name, bytes.TrimSpace(text))}
	}
	return response.Body, nil
}

// at returns a client that dials other addresses.
func (p *peers) at(addresses map[string]string) *peers {
	return &peers{addresses: addresses, client: p.client, distances: p.distances}
}

func (p *peers) call(ctx context.Context, timeout time.Duration, name, path string, body, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, p.within(timeout))
	defer cancel()
	answer, err := p.post(ctx, name, path, body)
	if err != nil {
		return err
	}
	defer answer.Close()
	return json.NewDecoder(answer).Decode(reply)
}

// ask makes a request that is answered with the peer's status.
func (p *peers) ask(ctx context.Context, timeout time.Duration, name, path string, body any) (status, error) {
	var answer struct {
		status
		// Every build that may run beside this one states this.
		DiskID *uint64
	}
	if err := p.call(ctx, timeout, name, path, body, &answer); err != nil {
		return status{}, err
	}
	if answer.DiskID == nil {
		return status{}, errEarlierBuild
	}
	s := answer.status
	s.DiskID = *answer.DiskID
	if s.Name != name {
		return status{}, fmt.Errorf("%s is the address of %s, not of %s", p.known()[name], s.Name, name)
	}
	return s, nil
}

// survey asks all nodes but one at once, and leaves out those that do not answer.
// It returns early on an answer that is enough, so that a paused peer delays nothing.
func (p *peers) survey(ctx context.Context, except string, enough func(status) bool) view {
	known := p.known()
	answers := make(chan status, len(known))
	asked := 0
	for name := range known {
		if name != except {
			asked++
			go func() {
				s, _ := p.ask(ctx, answerTimeout, name, statusPath, nil)
				answers <- s
			}()
		}
	}
	v := view{}
	for range asked {
		if s := <-answers; s.Name != "" {
			v[s.Name] = s
			if enough != nil && enough(s) {
				break
			}
		}
	}
	return v
}

// scrub has a node verify its own copy, and fails unless it is whole.
func (p *peers) scrub(ctx context.Context, timeout time.Duration, name string) (status, error) {
	return p.ask(ctx, timeout, name, scrubPath, nil)
}

// download opens a copy of a node's log.
func (p *peers) download(ctx context.Context, name string, request copyRequest) (*download, error) {
	ctx, cancel := context.WithCancel(ctx)
	stall := time.AfterFunc(stallTimeout, cancel)
	body, err := p.post(ctx, name, copyPath, request)
	if err != nil {
		cancel()
		return nil, err
	}
	return &download{ReadCloser: body, stall: stall}, nil
}

// download fails if its source stalls. Its timer runs while a read waits, and not while the reader's disk does.
type download struct {
	io.ReadCloser
	stall *time.Timer
	bytes int64
}

func (d *download) Read(p []byte) (int, error) {
	d.stall.Reset(stallTimeout)
	defer d.stall.Stop()
	n, err := d.ReadCloser.Read(p)
	d.bytes += int64(n)
	return n, err
}

// survey includes this node and, while Raft runs, the voters that --peers lacks.
func (m *Member) survey(ctx context.Context, enough func(status) bool) view {
	v := m.peers.survey(ctx, m.cfg.Name, enough)
	v[m.cfg.Name] = m.status()
	return v
}

// glance is a survey that takes slow peers for absent.
func (m *Member) glance(ctx context.Context, enough func(status) bool) view {
	ctx, cancel := context.WithTimeout(ctx, m.peers.within(quickSurvey))
	defer cancel()
	return m.survey(ctx, enough)
}

func (m *Member) askForMembership(ctx context.Context, leader status, caughtUp bool) error {
	self := m.status()
	request := membershipRequest{ID: self.ID, Name: self.Name, Address: m.cfg.Peers[self.Name], Disk: self.DiskID, Store: self.store(), CaughtUp: caughtUp}
	_, err := m.peers.ask(ctx, reconfigureTimeout, leader.Name, membershipPath, request)
	return err
}
