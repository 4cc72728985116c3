package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	inspectTimeout = time.Second
	// nobody stands in a change for the participant whom the owner finds by identity. 0 would mean everybody.
	nobody = math.MaxUint32
)

// change returns the event of a committed change.
func (c *call) change(change *signalpb.Change) (*signalpb.Event, error) {
	return c.submit(&clusterpb.Command{Change: change})
}

// changePerson makes a change about somebody, whom the room's owner looks up.
func (c *call) changePerson(identity string, change func(participant uint32) *signalpb.Change) (*signalpb.Event, error) {
	return c.submit(&clusterpb.Command{Identity: identity, Change: change(nobody)})
}

// submit has the room's owner decide a command.
func (c *call) submit(command *clusterpb.Command) (_ *signalpb.Event, err error) {
	if c.body == nil {
		if err := c.decodeNothing(); err != nil {
			return nil, err
		}
	}
	var meetingID uint64
	if c.query.Has("life") {
		if meetingID, err = strconv.ParseUint(c.query.Get("life"), 10, 64); err != nil || meetingID == 0 || command.Create {
			return nil, refusal(signalpb.Error_CODE_INVALID, "life must be that of a room's roster, and is not for making a room")
		}
		command.MeetingId = meetingID
	}
	key, err := c.readTry()
	if err != nil {
		return nil, err
	}
	if key != "" {
		// A call with a key may be the repeat of one that is still pending, so it is never refused.
		command.Retry, command.Attempt = true, hash(rand.Text())
		body, err := proto.MarshalOptions{Deterministic: true}.Marshal(digested(c.body))
		if err != nil {
			return nil, err
		}
		command.Digest = hash(fmt.Sprintf("%q %d %x", key, meetingID, body))
	}
	command.Room, command.Id = c.room, c.commandID()

	reply, err := c.Command(c.Context(), command, c.try)
	if rejected := reply.GetOutcome().GetRejected(); rejected != nil {
		return nil, rejection(rejected)
	}
	c.meetingID = reply.GetMeetingId()
	return reply.GetOutcome(), err
}

// commandID is the same for each try of a call with a key, on gateways of every version, and else random.
func (c *call) commandID() uint64 {
	return hash(fmt.Sprintf("%q %q %q", c.Method, c.target(), cmp.Or(c.Header.Get(keyHeader), rand.Text())))
}

// connections asks the room's owner what it has measured: of one identity, or of everybody for "".
// It returns none if no owner answers soon, since the rest of a read is most needed just then.
func (c *call) connections(ctx context.Context, identity string) *signalpb.Connections {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	reply, _ := c.Command(ctx, &clusterpb.Command{Room: c.room, Identity: identity, Inspect: true}, nil)
	return reply.GetConnections()
}

// hash is never 0, which stands for none.
func hash(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func rejection(rejected *signalpb.Error) *Error {
	wait := time.Duration(rejected.GetRetryAfterMs()) * time.Millisecond
	if rejected.GetCode() == signalpb.Error_CODE_LIMIT && wait > 0 {
		return busy(rejected.GetMessage(), wait)
	}
	return refusal(rejected.GetCode(), "%s", rejected.GetMessage())
}

// digested returns a body as repeats are compared. Stored digests leave out a room's empty settings.
func digested(body proto.Message) proto.Message {
	m, ok := proto.Clone(body).(*adminpb.CreateRoom)
	if !ok {
		return body
	}
	if m.GetMetadata() == "" {
		m.Metadata = nil
	}
	if m.GetExpectedSize() == 0 {
		m.ExpectedSize = nil
	}
	return m
}
