package capture

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAPauseIsAHoleOnlyInACameraOrWithPacketsLost(t *testing.T) {
	const camera, screen = signalpb.Source_SOURCE_CAMERA, signalpb.Source_SOURCE_SCREEN
	for name, c := range map[string]struct {
		source signalpb.Source
		// indexes are those of the packets that come after packet 1 and a pause.
		indexes      []uint64
		frame, holed bool
	}{
		"a camera that stops":            {camera, nil, false, true},
		"a still screen":                 {screen, []uint64{2, 3}, true, false},
		"a loss that is repaired":        {screen, []uint64{3, 2}, true, false},
		"a loss that a keyframe ends":    {screen, []uint64{8, 9}, true, true},
		"a loss that no frame ever ends": {screen, []uint64{9}, false, true},
	} {
		all, seen, start := flows{missing: map[uint32]time.Time{}}, highest{}, time.Now()
		take := func(after time.Duration) map[uint32]time.Time {
			return all.take(map[uint32]Track{7: {Track: &signalpb.Track{Source: c.source}}}, func(Track) bool { return true }, nil, start.Add(after))
		}
		take(0)
		for _, index := range append([]uint64{1}, c.indexes...) {
			all.lose(7, seen.lost(&client.Packet{Index: index}), start.Add(5*time.Second))
		}
		if c.frame {
			all.frame(7, start.Add(5*time.Second))
		}
		if since := take(7 * time.Second)[7]; since.Equal(start) != c.holed {
			t.Errorf("%s is missing since %v", name, since)
		}
	}
}

func TestAReportShowsALossOnlyIfItsCountRisesWithNoPacket(t *testing.T) {
	all := tails{}
	packet := func() uint32 { return all.packet(&client.Packet{Origin: client.Origin{SSRC: 1, Track: 7}}) }
	report := func(packets uint32) uint32 { return all.report(client.SenderReport{SSRC: 1, Packets: packets}, 0) }
	got := [...]uint32{packet(), report(1), report(1), report(50), report(100), packet(), report(101)}
	if want := [...]uint32{0, 0, 0, 7, 0, 7, 0}; got != want {
		t.Errorf("the tracks that lose a packet, or get it back, are %v, want %v", got, want)
	}
}

func TestATrackOfWhichNoPacketEverComesIsAHole(t *testing.T) {
	const screen, voice, shown = 7, 8, 9
	for name, c := range map[string]struct {
		report    client.SenderReport
		programme bool
		want      []uint32
	}{
		"a screen":               {client.SenderReport{Packets: 50, Video: true, Slot: 1}, false, []uint32{screen}},
		"the programme's screen": {client.SenderReport{Packets: 50, Video: true}, true, []uint32{shown}},
		"a voice":                {client.SenderReport{Packets: 50, Slot: 3}, false, []uint32{voice}},
		"a voice that is silent": {client.SenderReport{Slot: 3}, false, nil},
	} {
		conn, now := &connection{tails: tails{}}, time.Unix(2e9, 0)
		recorder := &capture{
			Config: Config{Clock: func() time.Time { return now }}, connections: []*connection{conn},
			video: slots{2, []uint32{0, screen}}, audio: slots{2, []uint32{voice, 0}}, shots: shots{{track: shown}},
		}
		if c.programme {
			recorder.Director = struct{ Director }{}
		}
		still := Track{Track: &signalpb.Track{Source: signalpb.Source_SOURCE_SCREEN}}
		missing := func() []uint32 {
			tracks := map[uint32]Track{screen: still, voice: still, shown: still}
			return slices.Collect(maps.Keys(recorder.flows.take(tracks, func(Track) bool { return true }, nil, now)))
		}
		missing()
		recorder.report(conn, c.report)
		now = now.Add(2 * time.Second)
		if got := missing(); !slices.Equal(got, c.want) {
			t.Errorf("%s: the missing tracks are %v, want %v", name, got, c.want)
		}
	}
}

// A sender probes its link with padding when it goes on after a pause.
func TestPaddingIsNoLoss(t *testing.T) {
	conn := &connection{highest: highest{}, tails: tails{}}
	packet := func(index uint64) *client.Packet {
		return &client.Packet{Origin: client.Origin{SSRC: 1, Track: 7}, Index: index}
	}
	conn.highest.lost(packet(1))
	conn.tails.packet(packet(1))
	conn.tails.report(client.SenderReport{SSRC: 1, Packets: 1}, 0)
	conn.pad(*packet(2))
	conn.pad(*packet(3))
	if track := conn.tails.report(client.SenderReport{SSRC: 1, Packets: 3}, 0); track != 0 {
		t.Error("the report shows a loss")
	}
	if got := [...]int{conn.highest.lost(packet(4)), conn.highest.lost(packet(6))}; got != [...]int{0, 1} {
		t.Errorf("the next packets have overtaken %v", got)
	}
}
