//go:build linux

package growth

import (
	"io"
	"net/http"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
)

// receiver wants each webhook to repeat an earlier one, or else to have its room's highest id. An app skips any other.
type receiver struct {
	*tally

	order sync.Mutex
	last  map[string]string
	seen  map[[2]string]*adminpb.Notice
}

func newReceiver(t *tally) *receiver {
	return &receiver{tally: t, last: map[string]string{}, seen: map[[2]string]*adminpb.Notice{}}
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var hook adminpb.Webhook
	if body, err := io.ReadAll(request.Body); err != nil || protojson.Unmarshal(body, &hook) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if hook.Room == "" { // A shard was founded or restarted.
		return
	}
	r.order.Lock()
	defer r.order.Unlock()
	for _, n := range hook.Events {
		key := [2]string{hook.Room, n.Id}
		if earlier := r.seen[key]; earlier == nil || !proto.Equal(earlier.Event, n.Event) {
			r.check(n.Id > r.last[hook.Room] && n.Type != "events.lost", "webhook ids rise", "%s: %s %s after %s", hook.Room, n.Type, n.Id, r.last[hook.Room])
			r.seen[key], r.last[hook.Room] = n, n.Id
		}
	}
}
