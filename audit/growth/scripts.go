//go:build linux

package growth

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

// lapse is a rest that ends before an ended meeting's log goes, about then, or afterwards.
func (u *users) lapse() bool {
	return u.rest(anyOf(0, logLasts-time.Second, logLasts+5*time.Second) + rand.N(4*time.Second))
}

// meet holds one meeting after another, each with one person at every gateway.
func (u *users) meet(ctx context.Context, name string) {
	var lastMeetingID, lastEpoch uint64
	for again := true; again; again = u.lapse() {
		people := u.gather(ctx, name)
		if slices.Contains(people, nil) {
			return
		}
		u.running.Store(name, time.Now())
		meetingID := people[0].Roster().Life
		// An owner that takes an ended meeting over may tell its people of the end, and begin the next one in the same epoch.
		u.check(meetingID > lastMeetingID && meetingID >= lastEpoch, "epochs rise", "%s: life %d after life %d and epoch %d", name, meetingID, lastMeetingID, lastEpoch)
		for _, p := range people {
			together := p.Roster().Life == meetingID && crowd.Await(ctx, timeout, func() bool { return len(p.Roster().Participants) == len(people) })
			u.check(together, "a name has one meeting", "%s: %v beside life %d", name, p.Roster(), meetingID)
		}
		u.rest(rand.N(3 * time.Second))
		u.running.Delete(name)
		crowd.Await(ctx, timeout, func() bool { return people[0].EndRoom().Wait(ctx) == nil || people[0].Err() != nil })
		for _, p := range people {
			lastMeetingID, lastEpoch = meetingID, max(lastEpoch, p.Session().Epoch)
			p.Close()
		}
	}
}

// gather has somebody join through each gateway, at once or within seconds. Those who failed are nil.
func (u *users) gather(ctx context.Context, name string) []*client.Client {
	people, spread := make([]*client.Client, len(u.gateways)), anyOf(time.Millisecond, 50*time.Millisecond, 4*time.Second)
	var joins sync.WaitGroup
	for i := range people {
		joins.Go(func() {
			u.rest(rand.N(spread))
			p, err := u.join(ctx, token.Claims{Room: name, Identity: strconv.Itoa(i), Grants: token.Grants{Moderate: true}}, client.Config{Gateways: u.gateways[i : i+1]})
			u.check(err == nil, "people get in", "%s: %v", name, err)
			people[i] = p
		})
	}
	joins.Wait()
	return people
}

// save makes, changes and deletes a locked room. It uses no keys, since they would keep the room's log.
func (u *users) save(ctx context.Context, name string) {
	value := ""
	for step, more := 0, true; more; step++ {
		var known bool
		value, known = u.changeSaved(ctx, name, value, strconv.Itoa(step))
		if !known {
			u.saved.Delete(name)
			return
		}
		more = u.lapse()
		var room adminpb.Room
		status := u.ask(ctx, call{method: http.MethodGet, path: "/v1/rooms/" + name, answer: &room})
		if value == "" {
			u.check(status == http.StatusNotFound, "a deleted room stays deleted", "%s: %d %v", name, status, &room)
			continue
		}
		u.check(room.Saved.GetMetadata() == value, "saved settings last", "%s should have %s: %d %v", name, value, status, &room)
		if !more || rand.IntN(3) == 0 {
			u.wantRefusal(ctx, token.Claims{Room: name, Identity: "stranger"}, "locked", "a locked room stays locked")
		}
	}
}

// changeSaved takes a room's saved metadata, which is empty if there is no such room, and returns what it is after a drawn change.
func (u *users) changeSaved(ctx context.Context, name, value, next string) (after string, known bool) {
	path := "/v1/rooms/" + name
	done := func(status int) bool {
		return status != http.StatusGatewayTimeout && u.check(status == http.StatusOK, "changes are made", "%s: %d", name, status)
	}
	switch draw := rand.IntN(4); {
	case value == "":
		if !done(u.ask(ctx, call{method: http.MethodPost, path: "/v1/rooms", body: fmt.Sprintf(`{"name":%q,"metadata":%q,"policy":{"locked":true}}`, name, next)})) {
			return "", false
		}
		u.saved.Store(name, time.Now())
		u.ask(ctx, call{method: http.MethodPost, path: path + "/end"})
		return next, true
	case draw == 0:
		u.saved.Delete(name)
		return "", done(u.ask(ctx, call{method: http.MethodDelete, path: path}))
	case draw == 1:
		return next, done(u.ask(ctx, call{method: http.MethodPut, path: path + "/metadata", body: fmt.Sprintf(`{"value":%q}`, next)}))
	}
	return value, true
}

// remove throws somebody out, who then tries her old token again and again.
func (u *users) remove(ctx context.Context, name string) {
	claims := token.Claims{Room: name, Identity: "eve", Issued: time.Now().Add(-time.Minute)}
	eve, err := u.join(ctx, claims, client.Config{Gateways: u.gateways})
	if !u.check(err == nil, "people get in", "%s: %v", name, err) {
		return
	}
	status := u.ask(ctx, call{method: http.MethodDelete, path: "/v1/rooms/" + name + "/participants/eve", key: "once"})
	u.check(status == http.StatusOK, "changes are made", "%s: %d", name, status)
	eve.Close()
	for more := true; more; {
		more = u.lapse()
		u.wantRefusal(ctx, claims, "remov", "a removal lasts")
	}
}

// repeatKey ends a meeting that does not exist, and repeats that call once one does.
func (u *users) repeatKey(ctx context.Context, name string) {
	end := call{method: http.MethodPost, path: "/v1/rooms/" + name + "/end", key: "once"}
	first := u.ask(ctx, end)
	u.lapse()
	status := u.ask(ctx, call{method: http.MethodPost, path: "/v1/rooms", body: fmt.Sprintf(`{"name":%q,"temporary":true}`, name), key: "once"})
	u.check(status == http.StatusOK, "changes are made", "%s: %d", name, status)
	again := u.ask(ctx, end)
	u.check(first == http.StatusNotFound && again == first, "a keyed answer is final", "%s: %d, and then %d", name, first, again)
}
