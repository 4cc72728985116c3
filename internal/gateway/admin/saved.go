package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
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
	// An answer is short only at the end of the list, or for a key with a prefix.
	const enoughRooms, enoughBytes = 1000, 1 << 20
	list := new(adminpb.SavedRooms)
	for size := 0; shard < c.Store.Count() && len(list.GetRooms()) < enoughRooms && size < enoughBytes; {
		part, err := c.savedFrom(shard, from)
		if err == nil {
			err = c.dropPassedOn(part, shard, from)
		}
		if err != nil {
			return nil, err
		}
		for _, stored := range part.GetSaved() {
			size += proto.Size(stored)
			if listed := storedRoom(stored); c.maySee(listed.GetName()) {
				list.Rooms = append(list.Rooms, listed)
			}
		}
		from = part.GetSavedNext()
		if from == 0 {
			shard++
		}
	}
	if shard < c.Store.Count() {
		list.NextPage = fmt.Sprintf(pageFormat, shard, from)
	}
	return list, nil
}

// savedFrom returns a shard's saved rooms on some of its pages. A name has the same page in every shard.
func (c *call) savedFrom(shard int, page uint32) (*clusterpb.Shard, error) {
	reply, err := c.askShard(c.Context(), shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{SavedFrom: new(page)}}})
	return reply.GetShard(), err
}

// dropPassedOn takes the rooms that a later shard has saved out of a part of a shard's list. Only a restore leaves such old copies.
func (c *call) dropPassedOn(part *clusterpb.Shard, shard int, from uint32) error {
	end := func(part *clusterpb.Shard) uint32 { return cmp.Or(part.GetSavedNext(), math.MaxUint32) }
	for later := shard + 1; later < c.Store.Count(); later++ {
		mayHave := func(r *clusterpb.SavedRoom) bool { return slices.Contains(c.Store.Chain(r.GetRoom()), later) }
		for page := from; page < end(part) && slices.ContainsFunc(part.GetSaved(), mayHave); {
			theirs, err := c.savedFrom(later, page)
			if err != nil {
				return err
			}
			taken := map[string]bool{}
			for _, r := range theirs.GetSaved() {
				taken[r.GetRoom()] = true //mutant:listed-once
			}
			part.Saved = slices.DeleteFunc(part.Saved, func(r *clusterpb.SavedRoom) bool { return taken[r.GetRoom()] })
			page = end(theirs)
		}
	}
	return nil
}
