package admin

import (
	"strconv"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/restoring"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func end() *signalpb.Change {
	return &signalpb.Change{Kind: &signalpb.Change_End{End: &signalpb.End{}}}
}

func (c *call) endMeeting() (*signalpb.Event, error) { return c.change(end()) }

func (c *call) deleteRoom() (*signalpb.Event, error) {
	return c.submit(&clusterpb.Command{Change: end(), Delete: true, RememberDeletion: restoring.MayCome(c.heartbeats())})
}

func (c *call) setMetadata() (*signalpb.Event, error) {
	var m signalpb.Metadata
	if err := c.decodeSettings(&m); err != nil {
		return nil, err
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &m}})
}

func (c *call) sendMessage() (*signalpb.Event, error) {
	var m adminpb.SendMessage
	if err := c.decode(&m); err != nil {
		return nil, err
	}
	message := func(to uint32) *signalpb.Change {
		data := append([]byte(m.GetText()), m.GetData()...)
		return &signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Topic: m.GetTopic(), Data: data, To: to}}}
	}
	switch {
	case m.GetTo() != "":
		return c.changePerson(m.GetTo(), message)
	case c.bodyHas("to"):
		return nil, refusal(signalpb.Error_CODE_INVALID, `"to" is empty: name a recipient, or leave it out to address the whole room`)
	}
	return c.change(message(0))
}

func (c *call) mute() (*signalpb.Event, error) {
	track, err := strconv.ParseUint(c.PathValue("track"), 10, 32)
	if err != nil {
		return nil, refusal(signalpb.Error_CODE_INVALID, "%q is not a track id", c.PathValue("track"))
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: uint32(track), Muted: true}}})
}

func (c *call) remove() (*signalpb.Event, error) {
	return c.changePerson(c.PathValue("identity"), func(id uint32) *signalpb.Change {
		return &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{Participant: id}}}
	})
}

func (c *call) readmit() (*signalpb.Event, error) {
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Readmit{Readmit: &signalpb.Readmit{Identity: c.PathValue("identity")}}})
}

// setAttributes takes a JSON merge patch, where null deletes a key.
func (c *call) setAttributes() (*signalpb.Event, error) {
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
	return c.changePerson(c.PathValue("identity"), func(id uint32) *signalpb.Change {
		return &signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Participant: id, Values: values}}}
	})
}

func (c *call) setGrants() (*signalpb.Event, error) {
	var m signalpb.GrantsChange
	if err := c.decodePatch(&m); err != nil {
		return nil, err
	}
	if c.bodyHas("participant") {
		return nil, refusal(signalpb.Error_CODE_INVALID, "the path names the participant, and the body only grants")
	}
	return c.submit(&clusterpb.Command{Identity: c.PathValue("identity"), Change: &signalpb.Change{Kind: &signalpb.Change_Grants{Grants: &m}}})
}

func (c *call) setPolicy() (*signalpb.Event, error) {
	var m signalpb.Policy
	if err := c.decodePatch(&m); err != nil {
		return nil, err
	}
	if refused := room.CheckPolicy(&m); refused != nil {
		return nil, rejection(refused)
	}
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Policy{Policy: &m}})
}

func (c *call) admit() (*signalpb.Event, error) { return c.decideGuest(false) }
func (c *call) deny() (*signalpb.Event, error)  { return c.decideGuest(true) }

func (c *call) decideGuest(deny bool) (*signalpb.Event, error) {
	return c.change(&signalpb.Change{Kind: &signalpb.Change_Admit{Admit: &signalpb.Admit{Identity: c.PathValue("identity"), Deny: deny}}})
}
