package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const handshakeTimeout = 5 * time.Second

// Dial connects to a server and completes the handshake.
func Dial(ctx context.Context, address string, config *tls.Config) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := DialerOrTCP(ctx).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return Open(ctx, raw, config)
}

// Open is Dial over a connection that the caller has made. It closes that if it fails.
func Open(ctx context.Context, raw net.Conn, config *tls.Config) (*Conn, error) {
	return handshake(ctx, tls.Client, raw, &trust{config: config})
}

func handshake(ctx context.Context, secure func(net.Conn, *tls.Config) *tls.Conn, raw net.Conn, t *trust) (*Conn, error) {
	if own := t.identity(); own != nil {
		t.shown = own.Leaf
	}
	config := t.config.Clone()
	config.NextProtos = []string{renewalProtocol}
	conn := secure(raw, config)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	began := time.Now()
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = conn.NetConn().Close()
		return nil, err
	}
	c := start(conn, t)
	c.RoundTrip = time.Since(began)
	return c, nil
}

// Serve runs handle on its own goroutine for each peer that passes the
// handshake, and closes the link when handle returns. When ctx ends it closes
// the listener and every link, and waits for the handlers.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, handle func(*Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	accepting, stop := context.WithCancel(ctx)
	defer stop()
	// Accept can fail before Close has freed the port, so Close is waited for too.
	handlers.Go(func() {
		<-accepting.Done()
		_ = listener.Close()
	})
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(10 * time.Millisecond) // Out of descriptors, most likely.
			continue
		}
		handlers.Go(func() { ServeConn(ctx, raw, config, handle) })
	}
}

// ServeConn is Serve for one connection, which it closes before it returns.
func ServeConn(ctx context.Context, raw net.Conn, config *tls.Config, handle func(*Conn)) {
	c, err := handshake(ctx, tls.Server, raw, &trust{config: config, server: true})
	if err != nil {
		return
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	handle(c)
}
