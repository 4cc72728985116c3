package capture

import (
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestUnmutedTracksTakeSlotsFromMutedOnesBeforeAConnectionIsAdded(t *testing.T) {
	s, tracks := slots{each: 2}, []*signalpb.Track{{Id: 1, Muted: true}, {Id: 2}, {Id: 3, Muted: true}}
	expect := func(held ...uint32) {
		t.Helper()
		s.assign(tracks)
		if again := s.assign(tracks); !slices.Equal(s.held, held) || len(again) > 0 {
			t.Fatalf("the slots hold %v, want %v", s.held, held)
		}
	}
	expect(2, 1)
	tracks[2].Muted = false
	expect(2, 3)
	tracks[0].Muted = false
	expect(2, 3, 1, 0)
}

func TestAtTheLastConnectionAScreenTakesTheSlotOfACamera(t *testing.T) {
	const cameras = recording.MaxConnections
	s := slots{each: 1}
	var tracks []*signalpb.Track
	for id := range uint32(cameras) {
		tracks = append(tracks, &signalpb.Track{Id: id + 1, Source: signalpb.Source_SOURCE_CAMERA})
	}
	s.assign(tracks)
	changed := s.assign(append(tracks, &signalpb.Track{Id: 100, Source: signalpb.Source_SOURCE_SCREEN}))
	if len(changed) != 1 || s.held[changed[0]] != 100 || slices.Contains(s.held, cameras) {
		t.Errorf("the slots hold %v", s.held)
	}
}

func TestAProgrammeAsksOnlyForWhatItDraws(t *testing.T) {
	var s shots
	s.assign(map[uint32]int{7: 0})
	s.assign(map[uint32]int{7: 0, 8: 0})
	if changed := s.assign(map[uint32]int{8: 2}); !slices.Equal(changed, []int{0, 1}) || s != (shots{1: {track: 8, layer: 2}}) {
		t.Errorf("the slots %v have changed, to %v", changed, s)
	}
	s[1].refused = true
	if again, then := s.assign(map[uint32]int{8: 2}), s.assign(map[uint32]int{8: 2}); !slices.Equal(again, []int{1}) || then != nil {
		t.Errorf("after a refusal, the slots %v are asked for, and then %v", again, then)
	}
}
