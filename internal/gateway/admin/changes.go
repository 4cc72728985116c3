package admin

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (c *call) endRoom() (proto.Message, error) {
	return c.change(&signalpb.Change{Kind: &signalpb.Change_End{End: &signalpb.End{}}})
}

func (c *call) setMetadata() (proto.Message, error) {
	var m signalpb.Metadata
	if err := c.decode(&m); err != nil {
		return nil, err
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &m}})
}

func (c *call) sendMessage() (proto.Message, error) {
	var m adminpb.SendMessage
	err := c.decode(&m)
	message := &signalpb.AppMessage{Topic: m.GetTopic(), Data: append(m.GetData(), m.GetText()...)}
	if err == nil && m.GetTo() != "" {
		message.To, err = c.participant(m.GetTo())
	}
	if err != nil {
		return nil, err
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Message{Message: message}})
}

func (c *call) mute() (proto.Message, error) {
	track, err := strconv.ParseUint(c.PathValue("track"), 10, 32)
	if err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "%q is not a track id", c.PathValue("track"))
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: uint32(track), Muted: true}}})
}

func (c *call) remove() (proto.Message, error) {
	id, err := c.participant(c.PathValue("identity"))
	if err != nil {
		return nil, err
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{Participant: id}}})
}

// setAttributes takes a JSON merge patch, where null deletes a key.
func (c *call) setAttributes() (proto.Message, error) {
	var patch structpb.Struct
	if err := c.decode(&patch); err != nil {
		return nil, err
	}
	values := map[string]string{}
	for key, value := range patch.AsMap() {
		text, ok := value.(string)
		if !ok && value != nil {
			return nil, refusal(signalpb.Error_CODE_INVALID, "the attribute %q must be a string, or null", key)
		}
		values[key] = text
	}
	id, err := c.participant(c.PathValue("identity"))
	if err != nil {
		return nil, err
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Participant: id, Values: values}}})
}

func (c *call) participant(identity string) (uint32, error) {
	r, err := c.describe()
	if err != nil {
		return 0, err
	}
	for _, p := range r.GetRoster().GetParticipants() {
		if p.GetIdentity() == identity {
			return p.GetId(), nil
		}
	}
	return 0, refusal(signalpb.Error_CODE_NOT_FOUND, "nobody in the room has the identity %q", identity)
}

// change returns the event of a committed change.
func (c *call) change(change *signalpb.Change) (proto.Message, error) {
	key := c.Header.Get("Idempotency-Key")
	id := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", c.Method, c.URL.Path, cmp.Or(key, rand.Text())))
	// A call with a key may be the repeat of one that is still pending, so it is never refused.
	command := &clusterpb.Command{Room: c.room, Change: change, Id: binary.BigEndian.Uint64(id[:]) | 1, Retry: key != ""}
	event, err := c.Command(c.Context(), command)
	if err != nil {
		return nil, err
	}
	if rejected := event.GetRejected(); rejected != nil {
		return nil, refusal(rejected.GetCode(), "%s", rejected.GetMessage())
	}
	return event, nil
}
