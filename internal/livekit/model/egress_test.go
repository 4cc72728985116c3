package model

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

func TestAnEgressTellsOfItsFilesHolesToo(t *testing.T) {
	hole := func(from, to int64) []*adminpb.Span {
		return []*adminpb.Span{{From: &timestamppb.Timestamp{Seconds: from}, To: &timestamppb.Timestamp{Seconds: to}}}
	}
	for want, r := range map[string]*adminpb.Recording{
		"8s are missing":  {Format: recording.Tracks, Files: []*adminpb.RecordedFile{{Holes: hole(2, 10)}}},
		"10s are missing": {Format: recording.MP4, Holes: hole(8, 12), Files: []*adminpb.RecordedFile{{Holes: hole(2, 10)}}},
		"4s are missing":  {Format: recording.HLS, Holes: hole(8, 12), Files: []*adminpb.RecordedFile{{}, {Holes: hole(2, 8)}}},
	} {
		r.State = recording.Finished
		if got := details(r); !strings.HasPrefix(got, want) {
			t.Errorf("%s has the details %q, want %q", r.Format, got, want)
		}
	}
}

func TestATrackThatChangedItsCodecHasTheFileThatWasAskedForAndSaysThatMoreFollow(t *testing.T) {
	files := []*adminpb.RecordedFile{{Name: "talk.mkv"}, {Name: "talk-2.mkv"}}
	info := Egress("room", &adminpb.Recording{Format: recording.Tracks, Track: 7, State: recording.Finished, Files: files})
	if info.File.GetFilename() != "talk.mkv" || len(info.FileResults) != 2 || !strings.Contains(info.Details, "2 files") {
		t.Errorf("the egress is %v", info)
	}
}
