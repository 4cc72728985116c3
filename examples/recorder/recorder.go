package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// slots is the most that a participant may have, of video and of audio.
	slots    = 32
	topLayer = 2
	// leadIn keeps times positive, as a first keyframe may have been captured before the join.
	leadIn = time.Second
)

// recorder writes what one client receives. Its client's callbacks call it.
type recorder struct {
	client *client.Client
	dir    string
	fail   context.CancelCauseFunc

	mu sync.Mutex
	// origin is time 0 of every file.
	origin time.Time
	files  map[uint32]*trackFile
	made   int
	// video and audio have the track that each slot was last pointed at, or 0.
	video, audio [slots]uint32
	// leftOut names the tracks that the log last said have no slot.
	leftOut []string
}

// record returns when the meeting or ctx has ended, and the files are complete. cfg says only how to join.
func record(ctx context.Context, cfg client.Config, dir string) (err error) {
	if cfg.RefreshToken != nil {
		if cfg.Token, err = cfg.RefreshToken(ctx); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r, closed := &recorder{dir: dir, fail: fail, files: map[uint32]*trackFile{}}, make(chan struct{})
	cfg.VideoSlots, cfg.AudioSlots, cfg.H264 = slots, slots, true
	cfg.OnJoined = func(uint32, *signalpb.Roster) { r.joined() }
	cfg.OnEvent, cfg.OnFrame = r.event, r.frame
	cfg.OnClose = func(error) { close(closed) }
	var trouble trouble
	trouble.watch(&cfg)
	if r.client, err = client.New(cfg); err != nil {
		return err
	}
	if err := r.client.Join(ctx); err != nil {
		return err
	}
	go r.keepFlushing(ctx)
	select {
	case <-closed:
		if err = r.client.Err(); errors.Is(err, client.ErrRoomEnded) {
			err = nil
		}
	case <-ctx.Done():
		if err = context.Cause(ctx); errors.Is(err, context.Canceled) {
			err = nil
		}
		leaving, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		_ = r.client.Leave().Wait(leaving) // The room notices by itself otherwise.
		r.client.Close()
		<-closed
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(err, r.closeFiles(nil), trouble.verdict())
}

// keepFlushing writes out the last frames of the tracks that have fallen silent.
func (r *recorder) keepFlushing(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(clusterMs * time.Millisecond)
		r.mu.Lock()
		for _, file := range r.files {
			r.check(file.flushIfIdle())
		}
		r.mu.Unlock()
	}
}

// joined starts afresh, since after a rejoin every id has changed and the slots are empty.
func (r *recorder) joined() {
	r.mu.Lock()
	r.check(r.closeFiles(nil))
	r.video, r.audio = [slots]uint32{}, [slots]uint32{}
	r.mu.Unlock()
	r.follow()
}

func (r *recorder) event(e *signalpb.Event) {
	if e.GetPublished() != nil || e.GetUnpublished() != nil || e.GetMuted() != nil || e.GetLeft() != nil {
		r.follow()
	}
}

// follow gives the roster's tracks slots, and closes the files of those that have ended.
func (r *recorder) follow() {
	r.mu.Lock()
	defer r.mu.Unlock()
	roster := r.client.Roster()
	tracks := roster.Tracks
	r.check(r.closeFiles(tracks))
	audio := func(t *signalpb.Track) bool { return t.Codec == signalpb.Codec_CODEC_OPUS }
	for slot, track := range assign(&r.video, slices.DeleteFunc(slices.Clone(tracks), audio)) {
		go r.watch(r.client.Subscribe(slot, track, topLayer), &r.video[slot], track)
	}
	for slot, track := range assign(&r.audio, slices.DeleteFunc(slices.Clone(tracks), func(t *signalpb.Track) bool { return !audio(t) })) {
		go r.watch(r.client.SubscribeAudio(slot, track), &r.audio[slot], track)
	}
	r.reportLeftOut(roster)
}

// reportLeftOut logs what is not being recorded for lack of slots, whenever that changes.
func (r *recorder) reportLeftOut(roster *signalpb.Roster) {
	var names []string
	for _, track := range leftOut(roster.Tracks, slices.Concat(r.video[:], r.audio[:])) {
		names = append(names, nameOf(track, roster))
	}
	switch {
	case slices.Equal(names, r.leftOut):
	case len(names) == 0:
		log.Print("every unmuted track is being recorded again")
	default:
		log.Printf("not being recorded, since over %d tracks of their kind are unmuted: %s", slots, strings.Join(names, ", "))
	}
	r.leftOut = names
}

// nameOf returns a track's owner and source, in a form that suits a file's name.
func nameOf(track *signalpb.Track, roster *signalpb.Roster) string {
	who := roster.Participants[slices.IndexFunc(roster.Participants, func(p *signalpb.Participant) bool { return p.Id == track.Participant })]
	return fmt.Sprintf("%.100s-%s", url.QueryEscape(who.Identity), strings.ToLower(strings.TrimPrefix(track.Source.String(), "SOURCE_")))
}

// watch tries a subscription again if it is refused, as during an outage of the store.
func (r *recorder) watch(request *client.Request, slot *uint32, track uint32) {
	refusal, refused := errors.AsType[*client.Error](request.Wait(context.Background()))
	switch {
	case !refused:
	case refusal.Code == signalpb.Error_CODE_FORBIDDEN:
		r.fail(refusal)
	case refusal.Temporary() || refusal.Code == signalpb.Error_CODE_LIMIT:
		time.Sleep(client.Backoff(1, refusal))
		r.mu.Lock()
		if *slot == track {
			*slot = 0
		}
		r.mu.Unlock()
		r.follow()
	}
}

// frame goes by the track and not the slot: until a talker's subscription holds, the sound comes among the loudest.
func (r *recorder) frame(f *client.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.origin.IsZero() {
		r.origin = f.Captured.Add(-leadIn)
	}
	if r.files[f.Track] == nil {
		r.check(r.open(f))
	}
	if file := r.files[f.Track]; file != nil {
		r.check(file.write(f, f.Captured.Sub(r.origin)))
	}
}

// open makes the file for a track, unless the roster has yet to show the track or it has ended.
func (r *recorder) open(first *client.Frame) (err error) {
	roster := r.client.Roster()
	i := slices.IndexFunc(roster.Tracks, func(t *signalpb.Track) bool { return t.Id == first.Track })
	if i < 0 || first.Video && !first.Keyframe {
		return nil
	}
	track := roster.Tracks[i]
	r.made++
	name := fmt.Sprintf("%03d-%s.mkv", r.made, nameOf(track, roster))
	file, err := createTrackFile(filepath.Join(r.dir, name), track, first, r.origin)
	if err == nil {
		r.files[track.Id] = file
		log.Print("writing ", name)
	}
	return err
}

func (r *recorder) closeFiles(except []*signalpb.Track) (err error) {
	for id, file := range r.files {
		if !slices.ContainsFunc(except, func(t *signalpb.Track) bool { return t.Id == id }) {
			err = errors.Join(err, file.close())
			delete(r.files, id)
		}
	}
	return err
}

func (r *recorder) check(err error) {
	if err != nil {
		r.fail(err)
	}
}
