// Package client joins lantern rooms.
package client

import (
	"context"
	"errors"

	"github.com/lanternwork/lantern/proto/signalpb"
)

var errSoon = errors.New("client: not built yet")

// Client is one participant. Callbacks run one at a time, in order, on the
// goroutine that brought the input. They may call any method that takes no context.
type Client struct{}

// New checks cfg. Requests made before Join are sent right after it.
func New(cfg Config) (*Client, error) {
	_, err := cfg.signalURLs()
	_ = errorOf
	return nil, errors.Join(err, errSoon)
}

// Join enters the room, retrying temporary refusals. If ctx ends first, the client is closed.
func (c *Client) Join(ctx context.Context) error { return errSoon }

// WaitMedia waits for ICE and DTLS, or fails with ErrUnreachable.
func (c *Client) WaitMedia(ctx context.Context) error { return errSoon }

// Close ends the client at once, with no goodbye.
func (c *Client) Close() {}

// Done is closed when the client has ended, and Err then says why.
func (c *Client) Done() <-chan struct{} { return nil }
func (c *Client) Err() error            { return nil }

// Session says who and where the participant is.
type Session struct {
	Room            string
	Participant     uint32
	Grants          *signalpb.Grants
	Gateway, Worker string
	// Epoch is the gate's mark, and Position the last one that the feed accounted for.
	Epoch, Position uint64
}

func (c *Client) Session() Session         { return Session{} }
func (c *Client) Roster() *signalpb.Roster { return nil }
func (c *Client) Stats() Stats             { return Stats{} }

// Rebind moves media to a new socket, as after a change of network.
func (c *Client) Rebind() error { return errSoon }

// Outcome is how a request ended: acknowledged (Event set, Err nil), refused (Err is an *Error;
// Event set only if the log rejected it) or pending for good (ErrUndecided).
type Outcome struct {
	Counter uint64
	Event   *signalpb.Event
	Err     error
}

// Request is a change on its way. Refused ones are not repeated: see Backoff.
type Request struct {
	Counter uint64
	Change  *signalpb.Change
}

// Then calls f with the outcome, as a callback, or at once if there is one already.
func (r *Request) Then(f func(Outcome))           {}
func (r *Request) Wait(ctx context.Context) error { return errSoon }

// Submit sends any change but publish and reconnect. None of these block.
func (c *Client) Submit(change *signalpb.Change) *Request { return nil }

// Subscribe also chooses the layer. Track 0 clears the slot.
func (c *Client) Subscribe(slot int, track uint32, layer int) *Request      { return nil }
func (c *Client) SetAttributes(values map[string]string) *Request           { return nil }
func (c *Client) SendMessage(to uint32, topic string, data []byte) *Request { return nil }

// Leave ends the client with ErrLeft once acknowledged.
func (c *Client) Leave() *Request { return nil }

// Publish asks for a track. If the request is refused, the track is dead: publish another.
func (c *Client) Publish(cfg TrackConfig) (*Track, *Request) { return nil, nil }

type Track struct{}

// ID is 0 until the track is acknowledged.
func (t *Track) ID() uint32 { return 0 }

// Write sends a sample as one burst and keeps none of it. It drops it while the track is muted or not live.
func (t *Track) Write(s Sample) error         { return errSoon }
func (t *Track) SetMuted(muted bool) *Request { return nil }
func (t *Track) Unpublish() *Request          { return nil }
