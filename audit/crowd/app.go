package crowd

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/token"
)

// A log can be 10 MB of JSON, since it keeps five minutes for somebody who vanished at a crash.
const callTimeout, logTimeout = 1500 * time.Millisecond, 5 * time.Second

// Admin makes one call to the admin API, on any gateway. The status is 0 if no answer came.
func (c *Crowd) Admin(ctx context.Context, method, path, key string, body []byte) (status int, answer []byte) {
	timeout := callTimeout
	if strings.HasSuffix(path, "/log") {
		timeout = logTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.Gateways[rand.IntN(len(c.Gateways))]+path, bytes.NewReader(body))
	if err != nil {
		panic(err) // The paths are fixed.
	}
	request.Header.Set("Authorization", "Bearer "+c.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := direct.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// call records a call about a room, and returns its status.
func (c *Crowd) call(ctx context.Context, call record.Call, key string) int {
	path := "/v1/rooms/" + url.PathEscape(call.Room) + call.Path
	if call.Method == http.MethodPost && call.Path == "" {
		path = "/v1/rooms"
	}
	call.From = c.Recorder.Now()
	call.Status, call.Answer = c.Admin(ctx, call.Method, path, key, call.Body)
	call.To = c.Recorder.Now()
	c.Recorder.Update(func(r *record.Record) { r.Calls = append(r.Calls, call) })
	return call.Status
}

// ReadBack records a room's roster and all the history that the store has, and reports whether it got both.
func (c *Crowd) ReadBack(ctx context.Context, room string) bool {
	return c.call(ctx, record.Call{Method: http.MethodGet, Room: room}, "") == http.StatusOK &&
		c.call(ctx, record.Call{Method: http.MethodGet, Room: room, Path: "/log"}, "") == http.StatusOK
}

// A room is read back every readEvery, and readRetry after a read that failed.
const readEvery, readRetry = 6 * time.Second, 500 * time.Millisecond

// follow reads a room back until ctx ends, so that none of its history is trimmed unread. It waits for no other room.
func (c *Crowd) follow(ctx context.Context, room string, wait time.Duration) {
	for sleep(ctx, wait) {
		wait = readRetry
		if c.ReadBack(ctx, room) {
			wait = readEvery
		}
	}
}

// StartApp acts as the app's server until ctx ends. It reads the rooms back in
// turn, sends them messages, and makes and ends one more room again and again.
func (c *Crowd) StartApp(ctx context.Context, rooms int) {
	every := func(interval time.Duration, step func(i int)) {
		c.people.Go(func() {
			for i := 0; sleep(ctx, interval); i++ {
				step(i)
			}
		})
	}
	for i := range rooms {
		c.people.Go(func() { c.follow(ctx, RoomName(i), readEvery*time.Duration(i+1)/time.Duration(rooms)) })
	}
	every(100*time.Millisecond, func(i int) {
		text := fmt.Sprint("notice-", i)
		call := record.Call{Method: http.MethodPost, Room: RoomName(i % rooms), Path: "/messages", Body: fmt.Appendf(nil, `{"text": %q}`, text)}
		if i%3 == 0 {
			c.call(ctx, call, "")
			return
		}
		// With a key it is sent again whatever the answer, and must take effect once.
		c.call(ctx, call, text)
		c.call(ctx, call, text)
	})
	// This is not recorded. It fills the store's log files, so that they are cut, trimmed and copied amid the faults.
	for i := range 4 {
		room, noise := fmt.Sprint("ballast-", i), make([]byte, 15_000)
		every(70*time.Millisecond, func(int) {
			_, _ = cryptorand.Read(noise) // It never fails.
			body := fmt.Appendf(nil, `{"data": %q}`, base64.StdEncoding.EncodeToString(noise))
			if status, _ := c.Admin(ctx, http.MethodPost, "/v1/rooms/"+room+"/messages", "", body); status == http.StatusNotFound {
				c.Admin(ctx, http.MethodPost, "/v1/rooms", "", fmt.Appendf(nil, `{"name": %q}`, room))
			}
		})
	}
	every(300*time.Millisecond, func(int) {
		c.call(ctx, record.Call{Method: http.MethodPost, Room: "revolving", Body: []byte(`{"name": "revolving"}`)}, "")
		c.call(ctx, record.Call{Method: http.MethodDelete, Room: "revolving"}, "")
	})
}

const meetingPrefix = "meeting-"

// ServeHTTP records a webhook. For the scripted meetings it fails in every seventh second, until the calm at the end.
func (c *Crowd) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if bytes.Contains(body, []byte(meetingPrefix)) && c.Recorder.Now()/time.Second%7 == 6 && c.busy.Err() == nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	c.Recorder.Update(func(r *record.Record) {
		r.Webhooks = append(r.Webhooks, record.Webhook{At: c.Recorder.Now(), Signature: request.Header.Get("Lantern-Signature"), Body: body})
	})
}
