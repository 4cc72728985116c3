package client

import (
	"math"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// GrowSlots adds slots until there are so many for Subscribe and for SubscribeAudio, at most 64 and 32. Media goes on
// meanwhile. The new slots can be used once it is acknowledged, and last until the next OnJoined.
func (q requester) GrowSlots(video, audio int) *Request {
	change := &signalpb.Change{Kind: &signalpb.Change_GrowSlots{GrowSlots: &signalpb.GrowSlots{
		VideoSlots: uint32(min(video, math.MaxInt32)), AudioSlots: uint32(min(audio, math.MaxInt32)),
	}}}
	if video < 0 || audio < 0 {
		return q.client.turnDown(change, signalpb.Error_CODE_INVALID, "a number of slots is negative")
	}
	return q.Submit(change)
}

// addedSlot returns the number, in a Subscription, of the nth added slot of a kind. If there is
// no such slot, it returns a number that no slot has, so that the room refuses it.
func (c *Client) addedSlot(kind signalpb.SlotKind, n int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	number := c.cfg.VideoSlots + c.cfg.AudioSlots
	for _, added := range c.session.addedSlots {
		if added == kind {
			if n == 0 {
				break
			}
			n--
		}
		number++
	}
	return number + n
}
