//go:build !race

package seeded

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// usualLog is a room's log halfway between two snapshots, with the resumes of its people. Everybody switches
// a layer every 3 s, and has had all ceilings raised once. Four have cameras, and up to 32 microphones.
func usualLog(name string, people int) (*logpb.Log, []*clusterpb.Resumption) {
	log := &logpb.Log{Room: name, First: 1, Claim: &logpb.Claim{Epoch: 1, Owner: &logpb.Worker{Id: 2}}}
	log.Records = []*logpb.Record{{Claim: log.Claim}}
	state := orPanic(replica.Load(log))
	add := func(entry *logpb.Entry) *signalpb.Event {
		state.Add(entry)
		log.Records = append(log.Records, &logpb.Record{Entry: mustMarshal(entry)})
		return entry.Event
	}
	ask := func(id uint32, change string) *signalpb.Event {
		return add(state.Request(id, state.Member(id).Counter+1, changeOf(change)))
	}
	add(room.Open(room.Version))
	var resumes []*clusterpb.Resumption
	var cameras []uint32
	for i := range people {
		secret := fmt.Appendf(nil, "%32d", i)
		entries, _ := state.Admit(secret, &clusterpb.Admission{
			Participant: &signalpb.Participant{Identity: fmt.Sprint(i)}, Grants: &signalpb.Grants{Publish: true, Subscribe: true},
			Transport: &signalpb.Transport{Fingerprint: secret, VideoSlots: 3, OpusPayloadType: opusType, Vp8PayloadType: vp8Type, Vp8RtxPayloadType: rtxType},
		}, 0)
		id := add(entries[0]).Actor
		add(&logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: id, Sealed: plainKeys{}.Seal(make([]byte, index.KeysSize), owner.SealContext(name, id))}}})
		if i < 32 {
			ask(id, `publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "a" layers {}}`)
		}
		if i < 4 {
			cameras = append(cameras, ask(id, `publish {source: SOURCE_CAMERA codec: CODEC_VP8 mid: "v" layers [{rid: "q"}, {rid: "h"}, {rid: "f"}]}`).GetPublished().Id)
		}
		resumes = append(resumes, &clusterpb.Resumption{Secret: secret, Participant: id})
	}
	for round := range 8 {
		if round == 3 {
			log.Snapshot, log.SnapshotPosition = mustMarshal(state.Snapshot()), state.Position()
			log.First, log.Records = state.Position()+1, nil
			for members := range slices.Chunk(state.Members(), 256) {
				checkpoint := &logpb.Checkpoint{}
				for _, m := range members {
					checkpoint.Progress = append(checkpoint.Progress, m.Progress)
				}
				add(&logpb.Entry{Detail: &logpb.Entry_Checkpoint{Checkpoint: checkpoint}})
			}
		}
		for _, r := range resumes {
			ask(r.Participant, fmt.Sprintf(`subscribe {slot: %d track: %d layer: %d}`, round%3, cameras[round%3%len(cameras)], round%2))
			r.Position = state.Position() // That of its own last change.
		}
	}
	return log, resumes
}

// discarded is a link that encodes what it is sent, as a real one does.
type discarded struct{ buffer []byte }

func (d *discarded) SendFor(_ string, m proto.Message, _ time.Duration) {
	d.buffer = orPanic(proto.MarshalOptions{}.MarshalAppend(d.buffer[:0], m))
}

func (d *discarded) Full(string) bool { return false }
func (d *discarded) Backlog() int     { return 0 }

// BenchmarkTakeover is a successor's work from a crash's Assigns until it has
// attached everybody, and its loops have taken them. Run it with -cpu 1.
func BenchmarkTakeover(b *testing.B) {
	for _, shape := range []struct{ rooms, people int }{{150, 14}, {1, 1500}, {1000, 2}} {
		logs, resumes := make([][]byte, shape.rooms), [][]byte{}
		for i := range logs {
			log, r := usualLog(fmt.Sprint(i), shape.people)
			for n, item := range r {
				item.Session = uint64(i*shape.people + n + 1)
			}
			batch := &clusterpb.ToWorker_Resumes{Resumes: &clusterpb.Resumes{Room: log.Room, Epoch: 2, Items: r}}
			logs[i], resumes = mustMarshal(log), append(resumes, mustMarshal(&clusterpb.ToWorker{Kind: batch}))
		}
		for _, prepared := range []bool{false, true} {
			b.Run(fmt.Sprintf("%dx%d/prepared=%v", shape.rooms, shape.people, prepared), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if attached := takeOver(b, logs, resumes, prepared); attached != shape.rooms*shape.people {
						b.Fatalf("%d are attached", attached)
					}
				}
			})
		}
	}
}

func takeOver(b *testing.B, logs, resumes [][]byte, prepared bool) (attached int) {
	b.StopTimer()
	sw := New(1).Workers[0]
	sw.Background = func(task func()) { task() }
	claim := &logpb.Claim{Epoch: 2, Cause: logpb.Claim_CAUSE_FAILED, Owner: sw.self, Previous: &logpb.Worker{Id: 2}}
	var assigns [][]byte
	for _, encoded := range logs {
		assign := &clusterpb.Assign{Log: &logpb.Log{}}
		mustUnmarshal(encoded, assign.Log)
		if prepared {
			log := assign.Log
			assign.Prepared = log.First + uint64(len(log.Records)) - 1
			assign.Log = &logpb.Log{Room: log.Room, First: assign.Prepared + 1}
			sw.FromStore(0, &clusterpb.FromStore{Kind: &clusterpb.FromStore_Prepare{Prepare: &clusterpb.Prepare{Log: log}}})
		}
		assign.Log.Claim, assign.Log.Records = claim, append(assign.Log.Records, &logpb.Record{Claim: claim})
		assigns = append(assigns, mustMarshal(assign))
	}
	// As in a worker, no collection runs during a takeover.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	b.StartTimer()

	for _, encoded := range assigns {
		assign := &clusterpb.Assign{}
		mustUnmarshal(encoded, assign)
		sw.FromStore(0, &clusterpb.FromStore{Kind: &clusterpb.FromStore_Assign{Assign: assign}})
	}
	g := owner.NewGateway(&discarded{})
	for _, encoded := range resumes {
		m := &clusterpb.ToWorker{}
		mustUnmarshal(encoded, m)
		sw.FromGateway(g, m)
	}
	for _, o := range sw.actors {
		for o.Step(); o.Status().Queued > 0; {
			o.Step()
		}
		attached += o.Status().Sessions
	}
	for _, l := range sw.loops {
		l.Pass()
	}
	return attached
}
