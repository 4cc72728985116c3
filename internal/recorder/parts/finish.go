package parts

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const planFile = "plan.json"

// finisher joins a recording's parts.
type finisher struct {
	Place
	recording *adminpb.Recording
	ffmpeg    string
	parts     []manifest
}

// Finish makes a stopped recording's files, and returns its description once all of that is stored. If no part
// has anything, the description has a problem. Any number of recorders may try, together or one after another, and
// may die at any point: the first plan that is stored holds for all, and no finished file is written twice.
func Finish(ctx context.Context, place Place, stopped *adminpb.Recording, ffmpeg string) (*adminpb.Recording, error) {
	f := &finisher{Place: place, recording: stopped, ffmpeg: ffmpeg}
	encoded, err := f.once(ctx, f.path(recording.ResultFile), f.assemble)
	if errors.Is(err, errEmpty) {
		return &adminpb.Recording{Problem: err.Error()}, nil
	} else if err != nil {
		return nil, err
	}
	result, err := decodeRecording(encoded)
	if err != nil {
		return nil, err
	}
	// The room knows of a later stop than the files do if the store has lost the first.
	if after := (span{result.Stopped.AsTime(), stopped.Stopped.AsTime()}); after.length() > recording.ShortestHole {
		result.Holes = append(result.Holes, after.shown())
	}
	return result, removeJoined(ctx, place, result.Stopped.AsTime())
}

func decodeRecording(encoded []byte) (*adminpb.Recording, error) {
	r := new(adminpb.Recording)
	return r, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, r)
}

var errEmpty = errors.New(recording.ProblemEmpty + ", or the recorders do not share their storage")

// once returns a small file, which it first makes if there is none.
func (f *finisher) once(ctx context.Context, name string, produce func(context.Context) ([]byte, error)) ([]byte, error) {
	content, err := f.Read(ctx, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	if content, err = produce(ctx); err == nil {
		err = f.Create(ctx, name, bytes.NewReader(content), int64(len(content)))
	}
	if err == nil {
		return content, nil
	}
	// Another recorder may have made it meanwhile, and removed what it is made from.
	content, again := f.Read(ctx, name)
	if errors.Is(again, fs.ErrNotExist) {
		return nil, err
	}
	return content, again
}

// plan fixes how much of each part counts. A recorder that was replaced may still be adding to its own.
func (f *finisher) plan(ctx context.Context) ([]byte, error) {
	names, err := f.Folders(ctx, f.path(partsFolder))
	if err != nil {
		return nil, err
	}
	var manifests []json.RawMessage
	for _, name := range names {
		switch encoded, err := f.Read(ctx, f.path(partsFolder, name, manifestFile)); {
		case errors.Is(err, fs.ErrNotExist): // Its recorder died in its first round.
		case err != nil:
			return nil, err
		default:
			manifests = append(manifests, encoded)
		}
	}
	if len(manifests) == 0 {
		return nil, errEmpty
	}
	return json.Marshal(manifests)
}

func (f *finisher) assemble(ctx context.Context) ([]byte, error) {
	plan, err := f.once(ctx, f.path(partsFolder, planFile), f.plan)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(plan, &f.parts); err != nil {
		return nil, err
	}
	result := proto.CloneOf(f.recording)
	result.State, result.Problem, result.Recorder, result.Location = recording.Finished, "", "", f.String()
	result.Holes = holes(f.recording, f.parts).shown()
	switch result.Format {
	case recording.Tracks:
		result.Files, err = f.joinTracks(ctx)
	case recording.HLS:
		result.Files, err = f.endPlaylist(ctx)
	default:
		result.Files, err = f.makeProgramme(ctx)
	}
	// A track that was missing all along is described with no name.
	if !slices.ContainsFunc(result.Files, func(file *adminpb.RecordedFile) bool { return file.Name != "" }) {
		result.State, result.Problem = recording.Failed, recording.ProblemEmpty
	}
	return admin.JSON(result), err
}

// ensure returns the size of a finished file, which create makes unless another recorder has.
func (f *finisher) ensure(ctx context.Context, name string, create func() error) (uint64, error) {
	size, err := f.Size(ctx, f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		if err = create(); err == nil || errors.Is(err, fs.ErrExist) {
			size, err = f.Size(ctx, f.path(name))
		}
	}
	return uint64(size), err
}

// IsClosed reports whether somebody has begun to finish a recording. Nothing that is stored from then on gets into its files.
func IsClosed(ctx context.Context, place Place) (bool, error) {
	// The plan is removed only once the result is there.
	for _, name := range []string{place.path(partsFolder, planFile), place.path(recording.ResultFile)} {
		if _, err := place.Read(ctx, name); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}
