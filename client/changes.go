package client

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// Subscribe points a video slot at a track, or changes its layer. The worker
// may send a lower layer than the one asked for. Track 0 clears the slot.
// Audio needs no subscription.
func (c *Client) Subscribe(slot int, track uint32, layer int) *Request {
	return c.Submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{
		Subscribe: &signalpb.Subscription{Slot: uint32(slot), Track: track, Layer: uint32(layer)},
	}})
}

// SetAttributes merges values into the participant's own. An empty value deletes its key.
func (c *Client) SetAttributes(values map[string]string) *Request {
	return c.Submit(&signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: maps.Clone(values)}}})
}

// SendMessage sends data to one participant, or to the room if to is 0, in order with the room's changes.
func (c *Client) SendMessage(to uint32, topic string, data []byte) *Request {
	return c.Submit(&signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Topic: topic, Data: slices.Clone(data), To: to}}})
}

// Leave stops the participant's tracks at once. When it is acknowledged, the client ends with ErrLeft.
func (c *Client) Leave() *Request {
	c.mu.Lock()
	defer c.unlock()
	for len(c.tracks) > 0 {
		c.tracks[0].stop()
	}
	return c.submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}}, nil, clock())
}

// Remove puts another participant out of the room. It needs the moderate grant.
func (c *Client) Remove(participant uint32) *Request {
	return c.Submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{Participant: participant}}})
}

// Mute mutes another participant's track. It needs the moderate grant.
func (c *Client) Mute(track uint32) *Request {
	return c.Submit(muteChange(track, true))
}

func muteChange(track uint32, muted bool) *signalpb.Change {
	return &signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: track, Muted: muted}}}
}

// SetMetadata replaces the room's metadata. It needs the moderate grant.
func (c *Client) SetMetadata(value string) *Request {
	return c.Submit(&signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: value}}})
}

// EndRoom ends the room for everybody. It needs the moderate grant.
func (c *Client) EndRoom() *Request {
	return c.Submit(&signalpb.Change{Kind: &signalpb.Change_End{End: &signalpb.End{}}})
}
