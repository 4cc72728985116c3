package gateway_test

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/token"
)

// startShard starts a second store, which puts new rooms on the last worker.
func (r *rig) startShard() *fakeStore {
	set, err := credentials.Load(filepath.Join(r.secrets, string(credentials.Store)))
	must(r.t, err)
	r.store.version.Store(version.Current)
	time.Sleep(time.Second) // The gateway gives the first its list.
	added := startStore(r.t, r.network.Listen(), set, []*logpb.Worker{r.workers[len(r.workers)-1].who})
	added.version.Store(version.Current)
	return added
}

// pend returns the next list, in which a store is pending at an address.
func (r *rig) pend(added *fakeStore, address string) *logpb.ShardList {
	list := r.store.list.Load()
	return shardlist.Extend(list, []*logpb.ShardList_Shard{list.GetShards()[0], {Store: added.id, Addresses: []string{address}}})
}

// activate adds a store, and returns a name that passes to it.
func (r *rig) activate(added *fakeStore) string {
	list, name := shardlist.Activate(r.pend(added, added.address)), "r"
	for len(shardlist.LayoutOf(list).Chain(name)) < 2 {
		name += "r"
	}
	giveList(list, added, r.store)
	return name
}

func giveList(list *logpb.ShardList, stores ...*fakeStore) {
	for _, s := range stores {
		s.list.Store(list)
	}
	time.Sleep(time.Second)
}

// keepUnlisted has a store answer for a room that is in no directory, as for a saved room between its meetings.
func (s *fakeStore) keepUnlisted(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claim(name, s.workers[0])
}

func (s *fakeStore) has(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rooms[name] != nil
}

func TestARestoredShardHidesNoRoomThatALaterOneHasSaved(t *testing.T) {
	for _, restored := range []string{"a meeting", "a saved room"} {
		t.Run(restored, func(t *testing.T) {
			inRig(t, 2, func(t *testing.T, r *rig) {
				later := r.startShard()
				name := r.activate(later)
				later.keepUnlisted(name)
				if restored == "a meeting" {
					r.store.move([]string{name}, r.workers[0])
				} else {
					r.store.keepUnlisted(name)
				}
				time.Sleep(time.Second)

				r.join(name, false)
				r.workers[1].next().accept(1)
				time.Sleep(time.Second)
				if r.store.has(name) {
					t.Error("the restored shard still has the name, and would serve it once the room is deleted")
				}
			})
		})
	}
}

func TestADirectoryAloneTakesNoRoomFromAnEarlierShard(t *testing.T) {
	for restored, bothRestored := range map[string]bool{"the earlier is restored": false, "both are": true} {
		t.Run(restored, func(t *testing.T) {
			inRig(t, 2, func(t *testing.T, r *rig) {
				later := r.startShard()
				name := r.activate(later)
				later.move([]string{name}, r.workers[1])
				time.Sleep(time.Second)
				if bothRestored { // The gateway has yet to hear of that.
					later.mu.Lock()
					delete(later.rooms, name)
					later.mu.Unlock()
				}
				r.store.move([]string{name}, r.workers[0])
				time.Sleep(time.Second)
				if r.store.has(name) != bothRestored {
					t.Errorf("the later shard has the room: %t, and so does the earlier: %t", later.has(name), r.store.has(name))
				}
			})
		})
	}
}

func TestASavedRoomThatTwoShardsHaveIsListedOnce(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		later := r.startShard()
		name := r.activate(later)
		for s, pages := range map[*fakeStore][][]string{r.store: {{"kept"}, {name}, nil}, later: {nil, {name}, {"new"}}} {
			s.mu.Lock()
			s.saved = pages
			s.mu.Unlock()
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.url+"/v1/saved-rooms", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+r.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
		request.Close = true
		response, err := r.http.Do(request)
		must(t, err)
		defer response.Body.Close()
		type listed struct{ Name, Metadata string }
		var got struct{ Rooms []listed }
		must(t, json.NewDecoder(response.Body).Decode(&got))
		if want := []listed{{"kept", r.store.address}, {name, later.address}, {"new", later.address}}; !slices.Equal(got.Rooms, want) {
			t.Errorf("the list is %v, want %v", got.Rooms, want)
		}
	})
}

func TestAPendingShardsCorrectedAddressIsDialled(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		added, closed := r.startShard(), r.network.Listen()
		must(t, closed.Close())
		giveList(r.pend(added, closed.Addr().String()), added, r.store)
		giveList(r.pend(added, added.address), added, r.store)
		added.mu.Lock()
		defer added.mu.Unlock()
		if len(added.greeted) == 0 {
			t.Error("the gateway keeps to the first address")
		}
	})
}

func TestAShardThatHasLostItsPlaceKeepsNobodyFromAnothersRooms(t *testing.T) {
	inRig(t, 2, func(t *testing.T, r *rig) {
		later := r.startShard()
		name := r.activate(later)
		r.store.keepUnlisted(name)
		later.keepsList.Store(true)
		giveList(&logpb.ShardList{Version: 1, Shards: []*logpb.ShardList_Shard{{Store: later.id}}}, later)
		within(t, time.Second, "the join", func() { r.enter(name, 1) })
	})
}
