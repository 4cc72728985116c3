//go:build faults

package livekit

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/token"
)

// BenchmarkRoomService prints the figures of docs/livekit-server.md: for a room of some size, among as many other rooms.
func BenchmarkRoomService(b *testing.B) {
	for _, size := range []int{3, 1000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			finished := make(chan struct{}, 1)
			endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "room_finished") {
					finished <- struct{}{}
				}
			}))
			defer endpoint.Close()
			s := newHookedStudio(b, endpoint.URL)
			for i := range size {
				signed, err := s.cluster.Token(token.Claims{Room: roomName, Identity: fmt.Sprint("p", i)})
				s.check(err)
				c, err := client.New(client.Config{Gateways: s.cluster.Gateways(), Token: signed, SkipRoster: true})
				s.check(err)
				b.Cleanup(c.Close)
				s.check(c.Join(s.deadline()))
				s.twirp("CreateRoom", fmt.Sprintf(`{"name": "room%d"}`, i))
			}
			const body = `{"room": "studio", "identity": "p0", "metadata": "new", "data": "aGk="}`
			for _, method := range []string{"GetParticipant", "ListParticipants", "UpdateParticipant", "SendData", "ListRooms"} {
				var times []time.Duration
				for range 5 {
					times = append(times, s.twirp(method, body))
				}
				slices.Sort(times)
				b.ReportMetric(times[2].Seconds()*1000, "ms/"+method)
			}
			began := time.Now()
			s.twirp("DeleteRoom", body)
			<-finished
			b.ReportMetric(time.Since(began).Seconds()*1000, "ms/last-webhook")
		})
	}
}

// twirp returns how long a call took.
func (s *studio) twirp(method, body string) time.Duration {
	signed, err := access.Sign(s.key(), access.Claims{
		RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))},
		Video:            access.Grants{RoomCreate: true, RoomList: true, RoomAdmin: true, Room: roomName},
	})
	s.check(err)
	request, err := http.NewRequest(http.MethodPost, s.cluster.Process("g1").URL()+"/twirp/livekit.RoomService/"+method, strings.NewReader(body))
	s.check(err)
	request.Header = http.Header{"Authorization": {"Bearer " + signed}, "Content-Type": {"application/json"}}
	began := time.Now()
	response, err := http.DefaultClient.Do(request)
	s.check(err)
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		s.Fatalf("%s gives %s", method, answer)
	}
	return time.Since(began)
}
