package client

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// Meeting makes requests that are meant for one meeting of the room.
type Meeting struct{ requester }

// In binds requests to a meeting, as Session and Roster give it. They are refused
// with CODE_REJOIN once the client is in another, where their ids would name
// other people. Use it where ids are kept outside the callbacks.
func (c *Client) In(meetingID uint64) Meeting {
	return Meeting{requester{client: c, bound: true, meetingID: meetingID}}
}

// requester has the methods that Client and Meeting share.
type requester struct {
	client    *Client
	bound     bool
	meetingID uint64
}

// Subscribe points a video slot at a track, or changes its layer. The worker
// may send a lower layer than the one asked for. Track 0 clears the slot.
// The three loudest talkers are heard with no subscription.
func (q requester) Subscribe(slot int, track uint32, layer int) *Request {
	if own := q.client.cfg.VideoSlots; slot >= own {
		slot = q.client.addedSlot(signalpb.SlotKind_SLOT_KIND_VIDEO, slot-own)
	}
	return q.subscribe(slot, track, layer)
}

func (q requester) subscribe(slot int, track uint32, layer int) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Subscribe{
		Subscribe: &signalpb.Subscription{Slot: uint32(slot), Track: track, Layer: uint32(layer)},
	}})
}

// SubscribeAudio points an audio slot, counted from 0, at an audio track. That
// then arrives there however quiet it is, and not among the talkers. Track 0 clears the slot.
func (q requester) SubscribeAudio(slot int, track uint32) *Request {
	if slot < 0 {
		return q.client.turnDown(&signalpb.Change{}, signalpb.Error_CODE_INVALID, "audio slots start at 0")
	}
	if own := q.client.cfg.AudioSlots; slot >= own {
		return q.subscribe(q.client.addedSlot(signalpb.SlotKind_SLOT_KIND_AUDIO, slot-own), track, 0)
	}
	return q.subscribe(q.client.cfg.VideoSlots+slot, track, 0)
}

// SetAttributes merges values into the participant's own. An empty value deletes its key.
func (q requester) SetAttributes(values map[string]string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: maps.Clone(values)}}})
}

// SendMessage sends data to one participant, or to the room if to is 0, in order with the room's changes.
func (q requester) SendMessage(to uint32, topic string, data []byte) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Topic: topic, Data: slices.Clone(data), To: to}}})
}

// Leave stops the participant's tracks at once. When it is acknowledged, the client ends with ErrLeft.
// If that takes too long, as in a handoff or an outage, call Close.
func (c *Client) Leave() *Request {
	c.mu.Lock()
	defer c.unlock()
	for len(c.tracks) > 0 {
		c.tracks[0].stop()
	}
	c.leaving = true
	c.session.freezes.watch(c, nil, clock())
	leave := c.submit(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}}, nil, clock())
	c.leaveWaitingRoom(clock())
	return leave
}

// Remove puts another participant out of the room. It needs the moderate grant.
func (q requester) Remove(participant uint32) *Request {
	change := &signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{Participant: participant}}}
	if participant == 0 { // which on the wire means oneself
		return q.client.turnDown(change, signalpb.Error_CODE_INVALID, "participant ids start at 1")
	}
	return q.Submit(change)
}

// Mute mutes another participant's track. It needs the moderate grant.
func (q requester) Mute(track uint32) *Request {
	return q.Submit(muteChange(track, true))
}

func muteChange(track uint32, muted bool) *signalpb.Change {
	return &signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: track, Muted: muted}}}
}

// SetMetadata replaces the room's metadata. It needs the moderate grant.
func (q requester) SetMetadata(value string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: value}}})
}

// SetGrants changes those of a participant's grants that are set in change. It needs the moderate grant.
func (q requester) SetGrants(change *signalpb.GrantsChange) *Request {
	wish := &signalpb.Change{Kind: &signalpb.Change_Grants{Grants: proto.CloneOf(change)}}
	if change.GetParticipant() == 0 { // which on the wire means oneself
		return q.client.turnDown(wish, signalpb.Error_CODE_INVALID, "participant ids start at 1")
	}
	return q.Submit(wish)
}

// SetPolicy changes the parts of the room's policy that are set in change. It needs the moderate grant.
func (q requester) SetPolicy(change *signalpb.Policy) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Policy{Policy: proto.CloneOf(change)}})
}

// Admit lets a guest in from the waiting room. It needs the moderate grant.
func (q requester) Admit(identity string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Admit{Admit: &signalpb.Admit{Identity: identity}}})
}

// Deny turns a guest away, and keeps its present tokens out. It needs the moderate grant.
func (q requester) Deny(identity string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_Admit{Admit: &signalpb.Admit{Identity: identity, Deny: true}}})
}

// StartRecording has the meeting recorded as "mp4", "hls", "m4a", "ogg" or "tracks". It needs the moderate grant.
// The event that answers it has the recording's id.
func (q requester) StartRecording(format string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_StartRecording{StartRecording: &signalpb.StartRecording{Format: format}}})
}

// SetRecordingLayout changes one of the roster's recordings to "speaker", "grid" or "single". It needs the moderate grant.
func (q requester) SetRecordingLayout(id, layout string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_RecordingLayout{RecordingLayout: &signalpb.RecordingLayout{Id: id, Layout: layout}}})
}

// StopRecording stops one of the roster's recordings. It needs the moderate grant.
func (q requester) StopRecording(id string) *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_StopRecording{StopRecording: &signalpb.StopRecording{Id: id}}})
}

// EndRoom ends the room for everybody. It needs the moderate grant.
func (q requester) EndRoom() *Request {
	return q.Submit(&signalpb.Change{Kind: &signalpb.Change_End{End: &signalpb.End{}}})
}
