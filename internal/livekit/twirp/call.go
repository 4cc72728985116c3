package twirp

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// atOnce is how many admin calls one request may have under way.
const atOnce = 16

// Call is one request whose token is genuine. Each method must check its grants, since Ask has them all.
type Call struct {
	Claims  access.Claims
	api     http.Handler
	request *http.Request
}

// NewCall returns one that asks an admin API on behalf of a request.
func NewCall(api http.Handler, r *http.Request, claims access.Claims) *Call {
	return &Call{Claims: claims, api: api, request: r}
}

// Context is that of the request.
func (c *Call) Context() context.Context { return c.request.Context() }

// Needs refuses a call that lacks a grant.
func Needs(granted bool, grant string) error {
	if granted {
		return nil
	}
	return Refuse("permission_denied", "the token lacks the grant %s", grant)
}

// CheckName refuses what can be no room's name.
func CheckName(name string) error {
	if err := room.CheckName(name); err != nil {
		return Refuse("invalid_argument", "%v", err)
	}
	return nil
}

// Ask calls the admin API, for the rooms that the token's key may reach.
func (c *Call) Ask(method, path string, in, out proto.Message) error {
	api := admin.Client{URL: "http://gateway", Transport: admin.Local{API: c.api, For: c.request, By: "LiveKit key " + c.Claims.Issuer, RoomPrefix: c.Claims.RoomPrefix}}
	return api.Call(c.request.Context(), method, path, in, out)
}

// ReadMeeting finds a room's meeting. To LiveKit's apps, a room exists only while one runs.
func (c *Call) ReadMeeting(name string) (*adminpb.Room, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	r := new(adminpb.Room)
	if err := c.Ask(http.MethodGet, admin.Path("rooms", name), nil, r); err != nil {
		return nil, err
	} else if r.GetIdle() {
		return nil, admin.ErrNoRoom
	}
	return r, nil
}

// RoomNames returns those of the rooms that have a meeting.
func (c *Call) RoomNames() (names []string, err error) {
	var all adminpb.Rooms
	err = c.Ask(http.MethodGet, admin.Path("rooms"), nil, &all)
	for _, r := range all.Rooms {
		names = append(names, r.Name)
	}
	return names, err
}

// ForEach passes over the names that are not found, and begins no more calls after any other error.
func ForEach(names []string, do func(i int, name string) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(atOnce)
	for i := 0; i < len(names) && failed.Err() == nil; i++ {
		calls.Go(func() error {
			if err := do(i, names[i]); !NotFound(err) {
				return err
			}
			return nil
		})
	}
	return calls.Wait()
}
