package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	keyHeader      = "Idempotency-Key"
	inspectTimeout = time.Second
)

// change returns the event of a committed change.
func (c *call) change(change *signalpb.Change) (*signalpb.Event, error) {
	return c.submit(&clusterpb.Command{Change: change})
}

// changePerson makes a change about somebody, whom the room's owner looks up.
func (c *call) changePerson(identity string, change func(participant uint32) *signalpb.Change) (*signalpb.Event, error) {
	// In a rolling upgrade the owner may be too old to know of identities. It must
	// then find nobody, rather than take 0 for everybody.
	const nobody = math.MaxUint32
	foundNobody := func(err error) bool {
		return err != nil && err.Error() == fmt.Sprint("there is no participant ", uint32(nobody))
	}
	event, err := c.submit(&clusterpb.Command{Identity: identity, Change: change(nobody)})
	if !foundNobody(err) {
		return event, err
	}
	// It is asked even if the person has gone, since this may repeat a call that took effect.
	person, absent := c.lookUp(identity)
	if absent != nil && explain(absent).Status != http.StatusNotFound {
		return nil, absent
	}
	id := person.GetParticipant().GetId()
	if id != 0 && c.Header.Get(keyHeader) != "" {
		// A gateway of the second version would have made the call under this part. Ask what became of that.
		if event, err = c.submit(&clusterpb.Command{Change: change(nobody)}, id); !foundNobody(err) {
			return event, err
		}
	}
	event, err = c.submit(&clusterpb.Command{Change: change(cmp.Or(id, nobody))}, "by id")
	if foundNobody(err) {
		return nil, absent
	}
	return event, err
}

// submit has the room's owner decide a command. A call that submits several gives each other parts, and so another id.
func (c *call) submit(command *clusterpb.Command, parts ...any) (_ *signalpb.Event, err error) {
	var life uint64
	if c.query.Has("life") {
		if life, err = strconv.ParseUint(c.query.Get("life"), 10, 64); err != nil || life == 0 || command.Create {
			return nil, refusal(signalpb.Error_CODE_INVALID, "life must be that of a room's roster, and is not for making a room")
		}
		command.Life = life
	}
	key := c.Header.Get(keyHeader)
	if len(c.Header.Values(keyHeader)) > 0 && key == "" {
		return nil, refusal(signalpb.Error_CODE_INVALID, "the %s header is empty", keyHeader)
	}
	if key != "" {
		// A call with a key may be the repeat of one that is still pending, so it is never refused.
		command.Retry, command.Attempt = true, hash(rand.Text())
		body, err := proto.MarshalOptions{Deterministic: true}.Marshal(c.body)
		if err != nil {
			return nil, err
		}
		command.Digest = hash(fmt.Sprintf("%q %d %x", key, life, body))
	}
	command.Room, command.Id = c.room, c.commandID(parts...)

	reply, err := c.Command(c.Context(), command)
	if rejected := reply.GetOutcome().GetRejected(); rejected != nil {
		return nil, rejection(rejected)
	}
	return reply.GetOutcome(), err
}

// commandID is the same for each try of a call with a key, on gateways of every version, and else random.
func (c *call) commandID(parts ...any) uint64 {
	return hash(fmt.Sprintf("%q %q %q", c.Method, c.target(), cmp.Or(c.Header.Get(keyHeader), rand.Text())) + fmt.Sprint(parts...))
}

// connections asks the room's owner what it has measured: of one identity, or of everybody for "".
// It returns none if no owner answers soon, since the rest of a read is most needed just then.
func (c *call) connections(ctx context.Context, identity string) []*signalpb.Connection {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	reply, _ := c.Command(ctx, &clusterpb.Command{Room: c.room, Identity: identity, Inspect: true})
	return reply.GetConnections().GetConnections()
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

// tooOldToCreate recognises an older owner's answer to a command with no change. The room is there all the same.
func tooOldToCreate(err error) bool { return strings.HasPrefix(err.Error(), "the change is empty") }
