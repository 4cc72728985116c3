package admin

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// savedRoom returns nil for a room that is not saved.
func savedRoom(name string, saved *logpb.Saved) *adminpb.SavedRoom {
	if saved == nil {
		return nil
	}
	return &adminpb.SavedRoom{Name: name, Metadata: saved.GetMetadata(), Policy: saved.GetPolicy(), ExpectedSize: saved.GetExpectedSize()}
}

func storedRoom(stored *clusterpb.SavedRoom) *adminpb.SavedRoom {
	saved := savedRoom(stored.GetRoom(), stored.GetSaved())
	if stored.GetExpiresUs() != 0 {
		saved.Expires = timestamppb.New(time.UnixMicro(stored.GetExpiresUs()))
	}
	return saved
}

// showIdle describes a room in which no meeting was found, if it is saved. Left is what its log still has, or nil.
func (c *call) showIdle(left *adminpb.Room) (*adminpb.Room, error) {
	read := &clusterpb.Read{Room: c.room, From: math.MaxUint64}
	reply, err := c.askRoom(c.Context(), read)
	if reply.GetSaved() == nil {
		return nil, cmp.Or[error](err, ErrNoRoom)
	}
	saved := storedRoom(reply.GetSaved())
	roster := &signalpb.Roster{Metadata: saved.GetMetadata(), Policy: saved.GetPolicy()}
	return &adminpb.Room{Name: c.room, Idle: new(true), Saved: saved, Roster: roster, Removed: left.GetRemoved(), Recordings: left.GetRecordings()}, nil
}

// listSaved returns a part of the list. A page names a shard, and a place in that shard's own list.
func (c *call) listSaved() (*adminpb.SavedRooms, error) {
	const pageFormat = "%d-%d"
	var shard int
	var from uint32
	if page := c.query.Get("page"); page != "" {
		_, err := fmt.Sscanf(page, pageFormat, &shard, &from)
		if err != nil || page != fmt.Sprintf(pageFormat, shard, from) || shard < 0 || shard >= c.Store.Count() {
			return nil, refusal(signalpb.Error_CODE_INVALID, "page must be the next_page of an earlier answer")
		}
	}
	// An answer is short only at the end of the list.
	const enoughRooms, enoughBytes = 1000, 1 << 20
	list := new(adminpb.SavedRooms)
	for size := 0; shard < c.Store.Count() && len(list.GetRooms()) < enoughRooms && size < enoughBytes; {
		reply, err := c.askShard(c.Context(), shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{SavedFrom: new(from)}}})
		if err != nil {
			return nil, err
		}
		for _, stored := range reply.GetShard().GetSaved() {
			list.Rooms, size = append(list.Rooms, storedRoom(stored)), size+proto.Size(stored)
		}
		if from = reply.GetShard().GetSavedNext(); from == 0 {
			shard++
		}
	}
	if shard < c.Store.Count() {
		list.NextPage = fmt.Sprintf(pageFormat, shard, from)
	}
	return list, nil
}
