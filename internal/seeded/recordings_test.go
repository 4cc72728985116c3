//go:build !race

package seeded

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const startRecording = `start_recording {format: "mp4"}`

// report returns nil if the room has no log.
func (d *desk) report(report *adminpb.RecorderReport) *adminpb.Assignment {
	s := d.open(false, func(epoch uint64) *clusterpb.ToWorker {
		return &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: &clusterpb.Command{Room: d.room, Epoch: epoch, RecorderReport: report}}}
	})
	if s == nil {
		return nil
	}
	return s.assigned.GetAssignment()
}

// record has holder 1 take a new recording, and returns its id.
func (d *desk) record() string {
	d.admin(startRecording)
	id := d.report(&adminpb.RecorderReport{Holder: 1}).GetRecording().GetId()
	d.report(&adminpb.RecorderReport{Holder: 1, Id: id, Capturing: true})
	return id
}

func (d *desk) joinAsRecorder(id string, part uint32) *deskSession {
	admission := d.admission(recording.Identity(id, part, 0))
	admission.Grants = &signalpb.Grants{Subscribe: true, Hidden: true}
	return d.join(admission)
}

func TestARecorderThatIsReplacedCanChangeNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		host, id := d.host(), d.record()
		first := &adminpb.RecorderReport{Holder: 1, Id: id, Capturing: true}
		for range owner.SnapshotInterval / (2 * time.Second) {
			d.w.Run(2 * time.Second)
			d.report(first)
		}
		d.w.Store.Depose(time.Minute)
		d.w.Run(time.Minute + time.Second)
		expect(t, "the part after an outage", d.report(first).GetPart(), 1)
		expect(t, "a rival's part", d.report(&adminpb.RecorderReport{Holder: 2}).GetPart(), 0)

		d.move((*Worker).Kill) // The recorder dies with the owner.
		host.resume()
		d.w.Run(time.Second)
		expect(t, "the state", d.state().Roster().Recordings[0].State, recording.Interrupted)
		for range 2 {
			expect(t, "the successor's part", d.report(&adminpb.RecorderReport{Holder: 2}).GetPart(), 2)
		}
		expect(t, "the state once the first has woken", d.report(first).GetRecording().GetState(), recording.Interrupted)
		d.admin(`stop_recording {id: "` + id + `"}`)
		first.Result = &adminpb.Recording{}
		expect(t, "the state after its result", d.report(first).GetRecording().GetState(), recording.Finishing)
	})
}

func TestAReportThatWasOvertakenChangesNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		host, id := d.host(), d.record()
		stateAfter := func(holder, sequence uint64, capturing bool) string {
			return d.report(&adminpb.RecorderReport{Holder: holder, Id: id, Sequence: sequence, Capturing: capturing}).GetRecording().GetState()
		}
		expect(t, "the state after a failure", stateAfter(1, 8, false), recording.Interrupted)
		expect(t, "the state after an earlier report", stateAfter(1, 7, true), recording.Interrupted)
		d.move((*Worker).Kill)
		host.resume()
		expect(t, "the state after its copy has reached the next owner", stateAfter(1, 7, true), recording.Interrupted)

		d.report(&adminpb.RecorderReport{Holder: 1, Id: id, Sequence: 9, Release: true})
		d.report(&adminpb.RecorderReport{Holder: 2, Sequence: 1})
		expect(t, "the state under a recorder that counts afresh", stateAfter(2, 2, true), recording.Active)
	})
}

func TestARecorderIsInTheRoomOnlyWhileEverybodyIsTold(t *testing.T) {
	atDesk(t, func(d *desk) {
		expect(t, "a wish with no grant", d.join(d.admission("eve")).ask(startRecording), signalpb.Error_CODE_FORBIDDEN)
		expect(t, "a moderator's stream", d.host().ask(`start_recording {format: "rtmp" sealed_url: "x"}`), signalpb.Error_CODE_FORBIDDEN)
		id := d.record()
		expect(t, "the recorder gets in", d.joinAsRecorder(id, 1).attached != nil, true)
		expect(t, "the recordings that a newcomer is told of", len(d.join(d.admission("ada")).attached.GetRoster().GetRecordings()), 1)
		d.report(&adminpb.RecorderReport{Holder: 1, Id: id, Release: true})
		d.report(&adminpb.RecorderReport{Holder: 2})
		expect(t, "the replaced one gets in", d.joinAsRecorder(id, 1).attached != nil, false)
		expect(t, "its successor gets in", d.joinAsRecorder(id, 2).attached != nil, true)
		d.admin(`stop_recording {id: "` + id + `"}`)
		expect(t, "the recorders after the stop", d.state().Size()-d.state().People(), 0)
		d.admin(`end {}`)
		d.joinAsRecorder(id, 2)
		expect(t, "a late recorder starts a meeting", d.meetingRuns(), false)
	})
}

func TestATrackThatTheRecorderHasNotAskedForIsAHole(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("bob")
		admission.Transport.OpusPayloadType = 111
		bob, id := d.join(admission), d.record()
		d.joinAsRecorder(id, 1)
		for _, change := range []string{`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "a" layers {}}`, `leave {}`} {
			bob.submit(changeOf(change))
			d.w.Run(2 * time.Second)
			d.report(&adminpb.RecorderReport{Holder: 1, Id: id, Capturing: true})
		}
		var listed time.Duration
		for _, hole := range d.state().Recordings().Find(id).Shown.Holes {
			listed += hole.To.AsTime().Sub(hole.From.AsTime())
		}
		expect(t, "the holes", listed.Round(time.Second), 2*time.Second)
	})
}

func TestOnlyItsOwnMeetingIsToldHowARecordingEnds(t *testing.T) {
	for next, want := range map[bool]string{false: recording.Failed, true: ""} {
		t.Run(fmt.Sprint("next meeting ", next), func(t *testing.T) {
			atDesk(t, func(d *desk) {
				ada, id := d.join(d.admission("ada")), d.record()
				d.admin(`stop_recording {id: "` + id + `"}`)
				if next {
					d.admin(`end {}`)
					ada = d.join(d.admission("ada"))
				}
				ended := d.report(&adminpb.RecorderReport{Holder: 1, Id: id, Result: &adminpb.Recording{Problem: recording.ProblemEmpty}})
				expect(t, "its state", ended.GetRecording().GetState(), recording.Failed)
				d.w.Run(time.Second)
				told := ""
				for _, event := range ada.events {
					told = cmp.Or(event.GetRecording().GetState(), told)
				}
				expect(t, "the last state that she was told", told, want)
			})
		})
	}
}

func TestARecordingOutlastsItsMeetingUntilItIsOver(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.host()
		id := d.record()
		d.newEra(false)
		expect(t, "the recordings in a new era", len(d.host().attached.GetRoster().GetRecordings()), 1)
		d.admin(`end {}`)
		d.w.Run(2 * time.Minute)
		expect(t, "the next meeting's recordings", len(d.host().attached.GetRoster().GetRecordings()), 0)
		d.admin(`end {}`)
		d.move((*Worker).Kill)
		expect(t, "the state that a late recorder finds", d.report(&adminpb.RecorderReport{Holder: 2}).GetRecording().GetState(), recording.Finishing)
		result := &adminpb.RecorderReport{Holder: 2, Id: id, Result: &adminpb.Recording{}}
		expect(t, "the state after its result", d.report(result).GetRecording().GetState(), recording.Finished)
		d.w.Run(9 * time.Minute)
		d.awaitNoLog()
	})
}

func TestALayoutAndATracksRecordingOutlastTheirOwner(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("bob")
		admission.Transport.OpusPayloadType = 111
		bob, id := d.join(admission), d.record()
		bob.ask(`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "0" layers {}}`)
		track := d.state().Tracks()[0].Id
		d.admin(fmt.Sprintf(`start_recording {format: "tracks" track: %d}`, track))
		d.admin(`recording_layout {layout: "grid" id: "` + id + `"}`)
		d.move((*Worker).Kill)
		bob = bob.resume()
		expect(t, "the layout", d.state().Roster().Recordings[0].Layout, recording.Grid)
		expect(t, "recordings", len(d.state().Roster().Recordings), 2)
		bob.ask(fmt.Sprintf(`unpublish {track: %d}`, track))
		d.w.Run(time.Second)
		expect(t, "recordings after the track", len(d.state().Roster().Recordings), 1)
	})
}
