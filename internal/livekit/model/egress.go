package model

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const egressLabel = "livekit.egress "

// EgressLabel returns the label of a recording that is an egress of the meeting, or of the track that has a sid.
func (m Meeting) EgressLabel(track string) string { return egressLabel + m.SID() + " " + track }

// IsEgress reports whether a recording was started as one.
func IsEgress(r *adminpb.Recording) bool { return strings.HasPrefix(r.GetLabel(), egressLabel) }

// EgressID holds the room's name, since LiveKit's calls name no room, and only a room's log knows its recordings.
func EgressID(room, id string) string {
	return "EG_" + id + "_" + base64.RawURLEncoding.EncodeToString([]byte(room))
}

// ParseEgressID reverses EgressID.
func ParseEgressID(egress string) (room, id string, ok bool) {
	id, encoded, _ := strings.Cut(strings.TrimPrefix(egress, "EG_"), "_")
	name, err := base64.RawURLEncoding.DecodeString(encoded)
	return string(name), id, err == nil && id != "" && len(name) > 0 && EgressID(string(name), id) == egress
}

// EgressLayouts has ours for each of LiveKit's.
var EgressLayouts = map[string]string{"grid": recording.Grid, "speaker": recording.Speaker, "single-speaker": recording.Single}

var egressStatuses = map[string]livekitpb.EgressInfo_Status{
	recording.Active: livekitpb.EgressInfo_EGRESS_ACTIVE, recording.Interrupted: livekitpb.EgressInfo_EGRESS_ACTIVE,
	recording.Finishing: livekitpb.EgressInfo_EGRESS_ENDING, recording.Finished: livekitpb.EgressInfo_EGRESS_COMPLETE, recording.Failed: livekitpb.EgressInfo_EGRESS_FAILED,
}

// Egress describes one of a room's recordings.
func Egress(room string, r *adminpb.Recording) *livekitpb.EgressInfo {
	started, stopped := r.Started.AsTime().UnixNano(), r.Stopped.AsTime().UnixNano()
	info := &livekitpb.EgressInfo{EgressId: EgressID(room, r.Id), RoomName: room, Status: egressStatuses[r.State], StartedAt: started, UpdatedAt: max(started, stopped), Details: details(r)}
	var track string
	if IsEgress(r) {
		info.RoomId, track, _ = strings.Cut(strings.TrimPrefix(r.Label, egressLabel), " ")
	}
	if r.Format == recording.Tracks {
		info.Track = &livekitpb.EgressInfo_Track{RoomName: room, TrackId: track}
	} else {
		info.RoomComposite = &livekitpb.EgressInfo_Composite{RoomName: room}
	}
	for theirs, ours := range EgressLayouts {
		if ours == r.Layout {
			info.RoomComposite.Layout = theirs
		}
	}
	if recording.Over(r.State) {
		info.EndedAt, info.Error = stopped, r.Problem
	}
	if r.State == recording.Finished && r.Location != "" {
		info.ManifestLocation = r.Location + "/" + recording.ResultFile
	}
	addResults(info, r)
	return info
}

// details says what LiveKit has no field for.
func details(r *adminpb.Recording) string {
	if r.Problem != "" || !recording.Over(r.State) {
		return r.Problem
	}
	var notes []string
	switch missing := missingTime(r).Round(100 * time.Millisecond); {
	case missing == 0:
	case r.Format == recording.RTMP:
		notes = append(notes, fmt.Sprintf("%v are missing", missing))
	default:
		notes = append(notes, fmt.Sprintf("%v are missing, in the holes that the manifest lists", missing))
	}
	if r.Track != 0 && len(r.Files) > 1 {
		notes = append(notes, fmt.Sprintf("the track changed its codec, so file_results has %d files", len(r.Files)))
	}
	return strings.Join(notes, "; ")
}

// missingTime returns how long a recording or any of its files has a hole.
func missingTime(r *adminpb.Recording) (missing time.Duration) {
	holes := slices.Clone(r.Holes)
	for i, file := range r.Files {
		if r.Format != recording.HLS || i == 0 { // An egress names only the first playlist.
			holes = append(holes, file.Holes...)
		}
	}
	slices.SortFunc(holes, func(a, b *adminpb.Span) int { return a.From.AsTime().Compare(b.From.AsTime()) })
	var counted time.Time
	for _, hole := range holes {
		from, to := hole.From.AsTime(), cmp.Or(hole.To, r.Stopped).AsTime()
		if from.Before(counted) {
			from = counted
		}
		if to.After(from) {
			missing, counted = missing+to.Sub(from), to
		}
	}
	return missing
}

func addResults(info *livekitpb.EgressInfo, r *adminpb.Recording) {
	length := max(info.EndedAt-info.StartedAt, 0)
	switch r.Format {
	case recording.RTMP:
		status := map[string]livekitpb.EgressInfo_Stream_Status{recording.Finished: livekitpb.EgressInfo_Stream_FINISHED, recording.Failed: livekitpb.EgressInfo_Stream_FAILED}[r.State]
		info.StreamResults = []*livekitpb.EgressInfo_Stream{{StartedAt: info.StartedAt, EndedAt: info.EndedAt, Duration: length, Status: status, Error: info.Error}}
	case recording.HLS:
		playlist := &livekitpb.EgressInfo_Segments{PlaylistName: recording.PlaylistFile, StartedAt: info.StartedAt, EndedAt: info.EndedAt, Duration: length}
		if len(r.Files) > 0 { // The first has every segment.
			playlist.PlaylistName = r.Files[0].Name
		}
		if r.Location != "" {
			playlist.PlaylistLocation = r.Location + "/" + playlist.PlaylistName
		}
		info.SegmentResults = []*livekitpb.EgressInfo_Segments{playlist}
	default:
		for _, file := range r.Files {
			if file.Name == "" { // The track was missing all along.
				continue
			}
			from, to := file.Span.GetFrom().AsTime().UnixNano(), file.Span.GetTo().AsTime().UnixNano()
			result := &livekitpb.EgressInfo_File{Filename: file.Name, Location: r.Location + "/" + file.Name, Size: int64(file.Size), StartedAt: from, EndedAt: to, Duration: to - from}
			info.File, info.FileResults = cmp.Or(info.File, result), append(info.FileResults, result)
		}
	}
}
