package rtc

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestCallsShareAParticipantWhileTheyAgreeOnHer(t *testing.T) {
	ahead, behind := newBench(t), newBench(t)
	both := func(text string) {
		ahead.roomSays(text)
		behind.roomSays(text)
	}
	const changes = `feed{events{attributes{participant:7 values{key:"hand" value:"up"}}}}`
	both(`feed{events{joined{id:7 identity:"cy"}}}`)
	for _, id := range []uint32{1, 7} {
		if ahead.roster.Participant(id) != behind.roster.Participant(id) {
			t.Errorf("each call has its own copy of participant %d", id)
		}
	}
	ahead.roomSays(changes)
	if early := behind.roster.Participant(7).Attributes; len(early) > 0 {
		t.Errorf("a call has %v before its feed has brought that", early)
	}
	behind.roomSays(changes)
	if p := behind.roster.Participant(7); p != ahead.roster.Participant(7) || p.Attributes["hand"] != "up" {
		t.Errorf("after a change, a call has its own {%v}", p)
	}
}

func TestAParticipantWhomNoCallHoldsIsForgotten(t *testing.T) {
	var all people
	all.share(model.Meeting{}, &signalpb.Participant{Id: 1})
	for range 1000 {
		if _, known := all.known.Load(personKey{id: 1}); !known {
			return
		}
		runtime.GC()
		time.Sleep(time.Millisecond)
	}
	t.Error("she is still known")
}

func TestCallsShareATrackWhileTheyAgreeOnIt(t *testing.T) {
	ahead, behind := newBench(t), newBench(t)
	if ahead.roster.Track(2) != behind.roster.Track(2) {
		t.Error("each call has its own copy of a track")
	}
	const mute = `feed{events{muted{track:2 muted:true}}}`
	ahead.roomSays(mute)
	if behind.roster.Track(2).Muted {
		t.Error("a call has a mute before its feed has brought that")
	}
	behind.roomSays(mute)
	if track := behind.roster.Track(2); track != ahead.roster.Track(2) || !track.Muted {
		t.Errorf("after a mute, a call has its own {%v}", track)
	}
}

func TestLongDescriptionsAreSentWithoutACopy(t *testing.T) {
	var all people
	var held []*signalpb.Participant
	for id, size := range []int{4000, 0, 4000, 4000, 10} {
		held = append(held, &signalpb.Participant{Id: uint32(id + 1), Attributes: map[string]string{"k": strings.Repeat("v", size)}})
	}
	describe := func() (infos []*livekitpb.ParticipantInfo) {
		for _, p := range held {
			infos = append(infos, all.describe(model.Meeting{}, p, []*signalpb.Track{{Id: 9, Participant: 3}}))
		}
		return infos
	}
	for _, m := range []*livekitpb.ToClient{
		{Kind: &livekitpb.ToClient_Joined{Joined: &livekitpb.Joined{Others: describe(), PingIntervalS: 2}}},
		{Kind: &livekitpb.ToClient_Participants{Participants: &livekitpb.Participants{Changed: describe()}}},
	} {
		var want, got livekitpb.ToClient
		err := proto.Unmarshal(session.Encode(m), &want)
		head, tail := encodeInParts(m)
		if err := errors.Join(err, proto.Unmarshal(slices.Concat(head, slices.Concat(tail...)), &got)); err != nil || !proto.Equal(&got, &want) {
			t.Errorf("got %.300v and %v, want %.300v", &got, err, &want)
		}
		_, described := all.lookUp(model.Meeting{}, held[2])
		if !slices.ContainsFunc(tail, func(part []byte) bool { return len(part) > 0 && &part[0] == &described[0] }) {
			t.Error("a long description was copied")
		}
	}
	runtime.KeepAlive(held)
}
