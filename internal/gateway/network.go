package gateway

import (
	"context"
	"errors"
	"net"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/tcp"
	"github.com/lanternwork/lantern/internal/tick"
)

// network makes the gateway's connections, which are all of them a [tick.Stream].
// Clients and links share one poller, so that it can serve the links first.
type network struct {
	listener net.Listener
	dialer   link.Dialer
	backlog  backlog
	task     func(group string, serve func()) (wake func())
}

type backlog func() tick.Backlog

func openNetwork(ctx context.Context, listener net.Listener) (network, error) {
	sockets, ok := listener.(*net.TCPListener)
	if !ok { // A network in memory has no sockets to poll.
		idle := func() tick.Backlog { return tick.Backlog{} }
		return network{tick.Unpolled(listener), tick.UnpolledDialer{Inner: link.DialerOf(ctx)}, idle, tick.UnpolledTask}, nil
	}
	if err := errors.Join(tcp.LimitSegments(sockets), tcp.LimitUnsent(sockets), tcp.AnswerInPlaceOfAcks(sockets)); err != nil {
		return network{}, err
	}
	poller, err := tick.Start(ctx)
	if err != nil {
		return network{}, err
	}
	return network{poller.Listener(sockets), poller, poller.Backlog, poller.Task}, nil
}
