// Package datachannel is a server's end of a client's WebRTC data channels (RFC 8831).
package datachannel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/pion/datachannel"
	"github.com/pion/logging"
	"github.com/pion/sctp"
)

const (
	// maxChannels counts all that a client ever opens.
	maxChannels = 16
	// window is how many bytes a client may send that have yet to be read.
	window = 256 << 10
	// usualMessage is the size of a channel's buffer until a larger message has come.
	usualMessage = 4 << 10
	// Most losses are those of a handoff, which is over in a moment, so a retransmission does not wait long. These are in ms.
	minTimeout, maxTimeout = 200, 2000
)

var quiet = &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}

// Channel is one that the server opens.
type Channel struct {
	Label string
	// Lossy messages are sent once, and arrive in any order.
	Lossy bool
}

// Config describes an Association. Its functions are called from any goroutine.
type Config struct {
	// Own are opened by the server, which must have been the DTLS server.
	Own []Channel
	// MaxMessage bounds what the client may send. A larger message ends the association.
	MaxMessage int
	// Opened says that another channel can be sent on.
	Opened func()
	// Receive takes a message, which is valid only during the call. Its channel waits meanwhile.
	Receive func(label string, message []byte)
}

// Association is all of a client's channels. Its zero value has none yet, and any goroutine may call its methods.
type Association struct {
	mu      sync.Mutex
	sctp    *sctp.Association
	sent    int
	byLabel map[string]*datachannel.DataChannel
}

// Serve runs the association over a DTLS connection, until that or ctx ends. It returns once all that had arrived has been received.
func (a *Association) Serve(ctx context.Context, conn net.Conn, cfg Config) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	tooLarge := fmt.Errorf("the client has sent a data packet of over %d bytes", cfg.MaxMessage)
	watch := &jamWatch{Conn: conn, jammed: func() { fail(tooLarge) }}
	read := func(channel *datachannel.DataChannel) {
		if err := a.read(channel, cfg, watch); errors.Is(err, io.ErrShortBuffer) {
			fail(tooLarge)
		} else if !errors.Is(err, io.EOF) {
			fail(err)
		}
	}
	// Both ends begin, as RFC 8841 section 9.3 asks.
	association, err := sctp.ClientContext(ctx, sctp.WithNetConn(watch), sctp.WithLoggerFactory(quiet), sctp.WithMaxMessageSize(window),
		sctp.WithMaxReceiveBufferSize(window), sctp.WithRTOMin(minTimeout), sctp.WithRTOMax(maxTimeout), sctp.WithEnableInterleaving(false))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = association.Close() })
	a.mu.Lock()
	a.sctp, a.byLabel = association, map[string]*datachannel.DataChannel{}
	a.mu.Unlock()
	for i, own := range cfg.Own {
		// The DTLS server has the odd streams (RFC 8832 section 6).
		stream, settings := uint16(2*i+1), &datachannel.Config{Label: own.Label, LoggerFactory: quiet}
		if own.Lossy {
			settings.ChannelType = datachannel.ChannelTypePartialReliableRexmitUnordered
		}
		channel, err := datachannel.Dial(association, stream, settings)
		if err != nil {
			return err
		}
		readers.Go(func() { read(channel) })
	}
	for range maxChannels {
		channel, err := datachannel.Accept(association, &datachannel.Config{LoggerFactory: quiet})
		if err != nil {
			fail(err)
			return context.Cause(ctx)
		}
		readers.Go(func() { read(channel) })
	}
	return fmt.Errorf("the client has opened %d data channels", maxChannels)
}

// read serves a channel, which replaces any earlier one of its label.
func (a *Association) read(channel *datachannel.DataChannel, cfg Config, watch *jamWatch) error {
	a.mu.Lock()
	a.byLabel[channel.Label] = channel
	a.mu.Unlock()
	defer a.forget(channel)
	cfg.Opened()
	for buffer := make([]byte, min(usualMessage, cfg.MaxMessage)); ; {
		n, err := channel.Read(buffer)
		if errors.Is(err, io.ErrShortBuffer) && len(buffer) < cfg.MaxMessage {
			buffer = make([]byte, cfg.MaxMessage) // The message is still there.
			continue
		} else if err != nil {
			return err
		}
		watch.addBusy(1)
		cfg.Receive(channel.Label, buffer[:n])
		watch.addBusy(-1)
	}
}

func (a *Association) forget(channel *datachannel.DataChannel) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byLabel[channel.Label] == channel {
		delete(a.byLabel, channel.Label)
	}
}

// Send queues a message, and reports whether a channel of that label is open.
func (a *Association) Send(label string, message []byte) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	channel := a.byLabel[label]
	if channel == nil {
		return false
	}
	n, err := channel.Write(message)
	a.sent += n
	return err == nil
}

// Progress returns how many of the bytes that were sent the client has acknowledged, and how many it has not.
func (a *Association) Progress() (acknowledged, pending int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.sctp != nil {
		pending = a.sctp.BufferedAmount()
	}
	return a.sent - pending, pending
}
