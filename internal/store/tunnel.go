package store

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A worker or gateway that cannot reach the leader asks a follower for a tunnel.
// The follower passes bytes to the leader's peer port, which Raft shows to be within
// its reach. The link inside has its own TLS, so the leader checks the role as ever.

const (
	tunnelProtocol = "lantern-link"
	// tunnelBody keeps the HTTP server from reading ahead while the handler runs. Hijack
	// stops such a read with a deadline, which the peer port's listener would override.
	tunnelBody      = "link"
	tunnelDialLimit = time.Second
)

// tunnels is both ends of that, on one node.
type tunnels struct {
	// ctx ends the links that other nodes carry here.
	ctx   context.Context
	cfg   member.Config
	links *links
}

// carry answers a Hello that asks for a tunnel, and returns when that has ended.
func (t *tunnels) carry(conn *link.Conn) error {
	leader := t.links.nodeState.leader()
	if leader == "" || leader == t.cfg.Name {
		return errors.New("this node follows no leader")
	}
	far, err := t.dial(leader)
	if err != nil {
		return err
	}
	defer func() { _ = far.Close() }()
	tunnelsCarried.Inc()
	defer tunnelsCarried.Dec()
	conn.Send(&clusterpb.FromStore{})
	near := conn.Stream()
	go func() {
		_, _ = io.Copy(near, far)
		conn.Close()
	}()
	_, _ = io.Copy(far, near) // Either end sees for itself that its link is gone.
	return nil
}

// dial returns a connection to another node, on which that serves a link.
func (t *tunnels) dial(node string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, tunnelDialLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+t.cfg.Peers[node]+member.TunnelPath, strings.NewReader(tunnelBody))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", tunnelProtocol)
	raw, err := link.DialerOrTCP(ctx).DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn := tls.Client(raw, t.cfg.Credentials.ClientTLS(credentials.Store))
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	// Nothing follows the answer until the link's first message, so the buffer takes none of the link.
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	if err != nil {
		return nil, err
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols || !keep() {
		return nil, fmt.Errorf("%s answered %s", node, response.Status)
	}
	return conn, nil
}

// ServeHTTP serves a link that another node carries.
func (t *tunnels) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	raw, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	_, _ = buffered.Discard(len(tunnelBody))
	// If that or this fails, so does the handshake.
	_, _ = io.WriteString(raw, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+tunnelProtocol+"\r\n\r\n")
	link.ServeConn(t.ctx, raw, t.cfg.Credentials.ServerTLS(), t.links.serve)
}
