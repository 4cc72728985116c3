// Package datachannel is a server's end of a client's WebRTC data channels (RFC 8831), which another process can take over.
//
// It has the parts of SCTP and of DTLS's record layer that this needs, since no library gives their state away. It is pure:
// it takes the time as an argument, and hands packets to a function. journal/moving-calls.md has the reasons.
package datachannel

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

const (
	// maxChannels is above what any client has open, and maxLabel above their labels' sizes.
	maxChannels, maxLabel = 16, 32
	streams               = 1024
	// The payload protocols of RFC 8831 section 8, and the message types of RFC 8832 section 8.2.1.
	protocolControl, protocolBinary = 50, 53
	controlAck, controlOpen         = 2, 3
	// The channel types of section 8.2.2.
	reliableInOrder, sentOnceInAnyOrder = 0, 0x81
)

type channel = livekitpb.Association_Channel

// Config describes an Association.
type Config struct {
	// Own are the labels of the channels that the server opens. It must have been the DTLS server.
	Own []string
	// Lossy is the label of the channel whose messages are sent once, and arrive in any order.
	Lossy string
	// MaxMessage bounds what the client may send. A larger message ends the association.
	MaxMessage int
	// Random draws the association's tag and its first TSN.
	Random func() uint32
	// Write sends a packet, and may keep it.
	Write func(packet []byte)
	// ReceiveLossy takes each lossy message as it comes. All others wait to be read.
	ReceiveLossy func(message []byte)
}

// Association is all of a client's channels. The client begins it.
type Association struct {
	cfg         Config
	ownTag      uint32
	established bool
	channels    []*channel
	in          receiver
	out         sender
	packets     packer

	// leaping says that the client has yet to skip to the TSN and SSNs from which this process sends.
	leaping bool
	// repeats sends in the place of out, until the client has what a predecessor had on its way. It is nil otherwise.
	repeats *repeater
	// promised is the TSN from which the last summary was made, and changed says that its channels are out of date.
	promised uint32
	changed  bool
	answers  int
	// Deaf drops the client's messages unacknowledged.
	Deaf bool
	// Withholds has reliable chunks wait for [Association.Settle] or [Association.Keep]. Otherwise they are acknowledged as they come.
	Withholds bool
}

// New returns an association that waits for its client.
func New(cfg Config) *Association {
	first := cfg.Random()
	return &Association{
		cfg: cfg, ownTag: cfg.Random() | 1, out: newSender(first), promised: first, packets: packer{write: cfg.Write},
		in: receiver{acks: acknowledger{advertised: window}},
	}
}

// Receive takes a packet, which DTLS has authenticated. An error ends the association.
func (a *Association) Receive(now time.Time, packet []byte) error {
	if !a.Owns(packet) && !IsInit(packet) {
		return nil
	}
	a.sending().backoffs = 0 // The path is back, if it was gone.
	var had [256]bool
	for head, value := range items(packet[commonHeader:]) {
		// A second SACK or FORWARD TSN in a packet would only cost another pass over a queue.
		kind := byte(head >> 8)
		if had[kind] && kind != typeData {
			continue
		}
		had[kind] = true
		if err := a.take(now, kind, byte(head), value); err != nil {
			return err
		}
	}
	err := cmp.Or(a.in.watchGap(now), a.advance())
	a.in.keepPace(&a.packets)
	return err
}

func (a *Association) take(now time.Time, kind, flags byte, value []byte) error {
	switch {
	case kind == typeAbort || kind == typeShutdown:
		return ErrClosed
	case kind == typeInit && !a.established:
		a.answerInit(value)
	case kind == typeCookie && a.packets.tag != 0:
		a.establish()
	case !a.established:
	case kind == typeData && len(value) > dataHeader && !a.Deaf:
		return a.takeData(now, &chunk{
			Tsn: be.Uint32(value), Flags: uint32(flags), Stream: uint32(be.Uint16(value[4:])), Ssn: uint32(be.Uint16(value[6:])),
			Protocol: be.Uint32(value[8:]), Data: bytes.Clone(value[dataHeader:]),
		})
	case kind == typeSack:
		return a.takeSack(now, value)
	case kind == typeForward && len(value) >= 4:
		a.in.skipThrough(be.Uint32(value))
		a.in.seeking, a.in.acks.urgent = false, true
	case kind == typeHeartbeat && len(value) < maxFragment:
		a.packets.add(typeHeartbeatAck, 0, value, nil)
	case kind == typeHeartbeatAck:
		a.answers++
	case kind == typeReconfig:
		a.takeResets(value)
	}
	return nil
}

// answerInit needs no real cookie, since DTLS has shown who the client is.
func (a *Association) answerInit(init []byte) {
	const fixed = 16
	if len(init) < fixed {
		return
	}
	a.packets.flush()
	a.packets.tag, a.in.received = be.Uint32(init), be.Uint32(init[12:])-1
	a.in.settled = markAt(a.in.received, 0)
	params := appendItem(nil, paramForward)
	params = appendItem(params, paramExtensions, []byte{typeReconfig, typeForward})
	params = appendItem(params, paramCookie, words(a.ownTag))
	a.packets.add(typeInitAck, 0, words(a.ownTag, window, streams<<16|streams, a.out.next()), params)
	a.packets.flush()
}

func (a *Association) establish() {
	a.packets.add(typeCookieAck, 0, nil, nil)
	if a.established {
		return
	}
	a.established, a.changed = true, true
	for i, label := range a.cfg.Own {
		// The DTLS server has the odd streams (RFC 8832 section 6).
		c, kind := a.open(uint32(2*i+1), label), uint32(reliableInOrder)
		if label == a.cfg.Lossy {
			kind = sentOnceInAnyOrder
		}
		a.queue(c, protocolControl, 0, append(words(controlOpen<<24|kind<<16, 0, uint32(len(label))<<16), label...))
	}
}

// takeSack fails if the client has come beyond the ceilings. Somebody else has then gone on from the same summary, and what follows would pass for copies.
func (a *Association) takeSack(now time.Time, sack []byte) error {
	if a.repeats != nil && a.repeats.takeSack(now, sack) {
		a.repeats = nil
	}
	before := a.out.acked
	if err := a.out.takeSack(now, sack); err != nil || a.out.acked == before {
		return err
	}
	if a.leaping && be.Uint16(sack[8:]) > 0 {
		return errAhead
	}
	a.changed, a.leaping, a.answers = a.changed || a.leaping, false, a.answers+1
	return nil
}

// arrive sorts a chunk by its channel.
func (a *Association) arrive(now time.Time, c *chunk) *arrival {
	reliable := c.Protocol != protocolControl && len(c.Data) > 0 && a.label(c.Stream) != a.cfg.Lossy
	return &arrival{chunk: c, at: now, reliable: reliable, safe: !reliable}
}

func (a *Association) takeData(now time.Time, data *chunk) error {
	r, c := &a.in, a.arrive(now, data)
	if r.has(c.Tsn) || !r.fits(c) {
		r.acks.urgent = true
		return r.takeRepeat(c.Tsn)
	}
	c.safe = c.safe || !a.Withholds //mutant:withhold-sack
	r.acks.fresh = r.acks.fresh || c.safe
	if c.Flags&flagsWhole != flagsWhole {
		r.acks.unpaced++
	} else if !c.reliable && c.Protocol != protocolControl {
		a.cfg.ReceiveLossy(c.Data)
		c.Data = nil
	}
	if !c.reliable && c.Protocol != protocolControl && c.Flags&flagEnd != 0 {
		r.firstLossy = cmp.Or(r.firstLossy, c)
	}
	r.insert(c)
	err := a.advance()
	r.seeking = r.seeking && after(c.Tsn, r.received)
	return err
}

// advance makes messages of the chunks that no gap holds up, and deals with those which are not to wait.
func (a *Association) advance() error {
	r := &a.in
	for c := r.step(); c != nil; c = r.step() {
		if c.reliable && a.label(c.Stream) == a.cfg.Lossy { // It has overtaken the opening of its channel.
			r.release(c)
		}
		m, err := r.assemble(c)
		switch {
		case err != nil:
			return err
		case len(m.GetData()) > a.cfg.MaxMessage:
			return fmt.Errorf("the client has sent a data packet of over %d bytes", a.cfg.MaxMessage)
		case m.GetFlags()&flagEnd == 0:
		case c.reliable:
			r.offer(m)
		case m.Protocol == protocolControl:
			a.takeControl(m)
		default:
			a.cfg.ReceiveLossy(m.Data)
		}
	}
	if len(r.held) == 0 && !r.suspended {
		r.settled = markAt(r.received, r.next)
	}
	return nil
}

func (a *Association) takeControl(m *chunk) {
	const labelAt = 12
	if len(m.Data) < labelAt || m.Data[0] != controlOpen || len(a.channels) == maxChannels {
		return
	}
	if label := m.Data[labelAt:]; int(be.Uint16(m.Data[8:])) <= min(len(label), maxLabel) && a.out.bytes < window {
		c := a.open(m.Stream, string(bytes.ToValidUTF8(label[:be.Uint16(m.Data[8:])], nil)))
		a.queue(c, protocolControl, 0, []byte{controlAck})
		if m.Data[1] == reliableInOrder {
			a.in.next = following(m)
		}
	}
}

func (a *Association) open(stream uint32, label string) *channel {
	a.close(stream)
	c := &channel{Stream: stream, Label: label}
	a.channels = append(a.channels, c)
	return c
}

func (a *Association) close(stream uint32) {
	a.channels, a.changed = slices.DeleteFunc(a.channels, func(c *channel) bool { return c.Stream == stream }), true
}

// takeResets closes the channels whose streams the client has reset (RFC 6525 section 4.1).
func (a *Association) takeResets(params []byte) {
	const streamsAt, performed = 12, 1
	for kind, request := range items(params) {
		if kind != paramReset || len(request) < streamsAt {
			continue
		}
		for list := request[streamsAt:]; len(list) >= 2; list = list[2:] {
			a.close(uint32(be.Uint16(list)))
		}
		a.packets.add(typeReconfig, 0, appendItem(nil, paramResetResult, words(be.Uint32(request), performed)), nil)
	}
}

func (a *Association) label(stream uint32) string {
	if i := slices.IndexFunc(a.channels, func(c *channel) bool { return c.Stream == stream }); i >= 0 {
		return a.channels[i].Label
	}
	return ""
}

// Peek returns the next message that is not lossy, or nil.
func (a *Association) Peek() []byte {
	if len(a.in.whole) == 0 {
		return nil
	}
	return a.in.whole[0].Data
}

// Pop follows a Peek that has returned a message. It returns the place after that.
func (a *Association) Pop() Mark {
	mark := a.in.pop()
	if !a.Withholds {
		a.Settle(mark)
	}
	return mark
}

// Stalled reports that the client has waited for an acknowledgement since some time, and so may be unable to send.
func (a *Association) Stalled(since time.Time) bool {
	c := a.in.firstUnsafe()
	return c != nil && c.at.Before(since)
}

// Receiving reports that some reliable message has yet to be read, or to become whole.
func (a *Association) Receiving() bool {
	return len(a.in.whole) > 0 || a.in.partial != nil || a.in.firstReliable() != nil
}

// Send queues a message for the newest channel of a label, and reports whether there is one that can take it. It keeps the message.
func (a *Association) Send(label string, message []byte) bool {
	c := a.newest(label)
	if c == nil || !a.established || a.leaping {
		return false
	}
	flags := uint32(0)
	if label == a.cfg.Lossy {
		flags = flagUnordered
	}
	a.queue(c, protocolBinary, flags, message)
	return true
}

// newest returns nil if no channel has the label.
func (a *Association) newest(label string) *channel {
	for _, c := range slices.Backward(a.channels) {
		if c.Label == label {
			return c
		}
	}
	return nil
}

func (a *Association) queue(c *channel, protocol, flags uint32, message []byte) {
	a.out.addMessage(Place{Stream: c.Stream, SSN: c.NextSsn}, protocol, flags, message)
	if flags&flagUnordered == 0 {
		c.NextSsn = (c.NextSsn + 1) & 0xffff
	}
}

// Receipt stands for all that has been queued by some moment.
type Receipt uint32

// Receipt returns that of the present.
func (a *Association) Receipt() Receipt { return Receipt(a.out.next() - 1) }

// Receipt returns that of all before the place.
func (p Place) Receipt() Receipt { return Receipt(p.TSN - 1) }

// Delivered reports whether the client has acknowledged all that a receipt stands for.
func (a *Association) Delivered(r Receipt) bool { return !after(uint32(r), a.sending().acked) }

// Sent reports whether all that a receipt stands for has been given to Write, or is in the packet that Write is being given.
func (a *Association) Sent(r Receipt) bool {
	return a.Delivered(r) || !after(uint32(r), a.sending().sent)
}

// Pending returns about how many bytes the client has yet to acknowledge.
func (a *Association) Pending() int { return a.sending().bytes }

// Established reports whether the client has completed SCTP's handshake.
func (a *Association) Established() bool { return a.established }

// Probe has the client answer, if it can.
func (a *Association) Probe() {
	if a.established {
		a.packets.add(typeHeartbeat, 0, appendItem(nil, paramHeartbeat, words(a.ownTag)), nil)
	}
}

// Answers counts the signs that the client hears the server. What it sends by itself proves only the other direction.
func (a *Association) Answers() int { return a.answers }

// Flush sends all that is due, and returns when it must be called again, or zero.
func (a *Association) Flush(now time.Time) (next time.Time) {
	if a.established {
		next = a.in.acknowledge(now, &a.packets)
		a.sending().transmit(now, a.skipped(), &a.packets)
	}
	a.packets.flush()
	return Earliest(next, a.sending().deadline())
}

// sending returns the sender whose turn it is.
func (a *Association) sending() *sender {
	if a.repeats != nil {
		return &a.repeats.sender
	}
	return &a.out
}

// Earliest returns the first of two deadlines, where zero stands for none.
func Earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
