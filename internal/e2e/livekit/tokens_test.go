//go:build faults

package livekit

import (
	"net/http"
	"testing"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// dial opens signalling alone, and returns the status and the first two messages.
func (s *studio) dial(signed, query string) (status int, said [2]*livekitpb.ToClient) {
	conn, response, err := websocket.Dial(s.deadline(), s.url()+"/rtc?access_token="+signed+query, nil) //nolint:bodyclose // The library does.
	if response == nil {
		s.Fatal(err)
	}
	for i := 0; err == nil && i < len(said); i++ {
		var encoded []byte
		s.Cleanup(func() { _ = conn.CloseNow() })
		_, encoded, err = conn.Read(s.deadline())
		said[i] = new(livekitpb.ToClient)
		s.check(proto.Unmarshal(encoded, said[i]))
	}
	return response.StatusCode, said
}

func TestTheTokenForComingBackAllowsNothingElse(t *testing.T) {
	t.Parallel()
	s := newStudio(t, small)
	join := func(identity string) (sid, renewed string) {
		_, said := s.dial(s.token(s.key(), identity), "")
		return said[0].GetJoined().GetSelf().GetSid(), said[1].GetToken()
	}
	expect := func(when, renewed string, want int) string {
		t.Helper()
		status, said := s.dial(renewed, "")
		if status != want {
			t.Errorf("%s it gets %d", when, status)
		}
		return said[1].GetToken()
	}
	sid, ada := join("ada")
	_, bob := join("bob")
	_, cy := join("cy")
	if _, said := s.dial(bob, "&reconnect=1&sid="+sid); said[0].GetLeave() == nil {
		t.Errorf("a resume of somebody else's call gets %v", said[0])
	}
	join("cy")
	expect("after a join on another device", cy, http.StatusForbidden)
	s.await("bob", func() bool { who, _ := s.host.find("bob", camera); return who != nil })
	who, _ := s.host.find("bob", camera)
	s.host.does(s.host.Remove(who.Id))
	expect("after a removal", bob, http.StatusForbidden)
	s.host.does(s.host.SetPolicy(&signalpb.Policy{Locked: new(true)}))
	ada = expect("in a room that has been locked since", ada, http.StatusSwitchingProtocols)
	s.host.does(s.host.EndRoom())
	expect("after the meeting's end", ada, http.StatusForbidden)
}
