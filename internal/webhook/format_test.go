package webhook

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
)

// thrice makes three requests of each event.
type thrice struct{}

func (thrice) Sign(http.Header, []byte) error { return nil }

func (thrice) Bodies(_ string, event Event) (bodies [][]byte, _ error) {
	for _, letter := range "abc" {
		bodies = append(bodies, fmt.Appendf(nil, "%d%c", event.Event.Position, letter))
	}
	return bodies, nil
}

func TestAnEventOfSeveralRequestsGoesOnFromTheOneThatFailed(t *testing.T) {
	var requests atomic.Int32
	taken := make(chan string, 100)
	app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); requests.Add(1)%3 == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			taken <- string(body)
		}
	}))
	defer app.Close()
	q := resume(t, NewFormatSender(app.URL, thrice{}), &logpb.Log{}, 0)
	q.Add(7, &logpb.Entry{Event: joined(2)})
	q.Add(7, &logpb.Entry{Event: joined(3)})
	var got string
	for range 6 {
		got += <-taken
	}
	if got != "2a2b2c3a3b3c" {
		t.Errorf("the app took %s", got)
	}
}
