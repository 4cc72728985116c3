package parts

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/recorder/matroska"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const tracksAtOnce = 8

func (f *finisher) joinTracks(ctx context.Context) (files []*adminpb.RecordedFile, err error) {
	byTrack := map[uint32][]file{}
	for _, part := range f.parts {
		for _, r := range slices.SortedFunc(maps.Keys(part.Tracks), run.compare) {
			share := *part.Tracks[r]
			share.Name = f.path(partsFolder, part.Name, share.Name)
			byTrack[r.track] = append(byTrack[r.track], share)
		}
	}
	var joins errgroup.Group
	joins.SetLimit(tracksAtOnce)
	for _, id := range slices.Sorted(maps.Keys(byTrack)) {
		first := byTrack[id][0]
		name := trackName(id, first.Identity, first.Source)
		if id == f.recording.Track {
			name = cmp.Or(recording.PlainName(f.recording.Name), name)
		}
		for number, shares := range splitByCodec(byTrack[id]) {
			file := &adminpb.RecordedFile{Name: trackFile(name, number), Track: id, Identity: first.Identity, Source: first.Source}
			files = append(files, file)
			joins.Go(func() error { return f.joinTrack(ctx, file, shares) })
		}
	}
	return files, joins.Wait()
}

// splitByCodec cuts a track's shares wherever its codec changes, since a Matroska track has only one.
func splitByCodec(shares []file) (groups [][]file) {
	start, last := 0, file{}
	for i, share := range shares {
		if share.Size == 0 {
			continue
		}
		if last.Size > 0 && share.Better != last.Better {
			groups, start = append(groups, shares[start:i]), i
		}
		last = share
	}
	return append(groups, shares[start:])
}

// joinTrack puts the clusters of some shares behind one header, and fills in the rest of the file's description.
func (f *finisher) joinTrack(ctx context.Context, described *adminpb.RecordedFile, all []file) error {
	var whole, last file
	var shares []file
	for _, share := range all {
		described.Holes = append(described.Holes, share.Missing.shown()...)
		if share.Size > 0 {
			share.skip = share.repeats(&last)
			last, shares = share, append(shares, share)
			whole.Size, whole.Span = whole.Size+share.Size-share.skip, whole.Span.through(share.Span)
		}
	}
	if len(shares) == 0 {
		described.Name = "" // The track was missing all along.
		return nil
	}
	header, err := matroska.WithDuration(shares[0].Header, whole.Span.To.Sub(f.recording.Started.AsTime()))
	if err != nil {
		return err
	}
	described.Span = whole.Span.shown()
	described.Size, err = f.ensure(ctx, described.Name, func() error {
		clusters, w := io.Pipe()
		defer func() { _ = clusters.Close() }()
		go func() { _ = w.CloseWithError(f.copyShares(ctx, w, shares)) }()
		return f.Create(ctx, f.path(described.Name), io.MultiReader(bytes.NewReader(header), clusters), int64(len(header))+whole.Size)
	})
	return err
}

// copyShares takes shares whose names are whole paths.
func (f *finisher) copyShares(ctx context.Context, w io.Writer, shares []file) error {
	for _, share := range shares {
		if err := f.CopyAppended(ctx, &skipping{w, int(share.skip)}, share.Name, share.Size); err != nil {
			return err
		}
	}
	return nil
}

// skipping drops the first bytes that are written to it.
type skipping struct {
	to   io.Writer
	skip int
}

func (s *skipping) Write(data []byte) (int, error) {
	skipped := min(s.skip, len(data))
	s.skip -= skipped
	n, err := s.to.Write(data[skipped:])
	return skipped + n, err
}

// programme returns the parts' shares of it, its description but for the size, and its length without what is cut out.
func (f *finisher) programme(name string) (shares []file, described *adminpb.RecordedFile, length time.Duration) {
	var whole span
	var missing spans
	for _, part := range f.parts {
		if share := part.Programme; share.Span.length() > 0 {
			share.Name = f.path(partsFolder, part.Name, share.Name)
			shares, missing = append(shares, share), append(missing, share.Missing...)
			whole, length = whole.through(share.Span), length+share.Span.length()
		}
	}
	return shares, &adminpb.RecordedFile{Name: name, Span: whole.shown(), Holes: missing.shown()}, length
}
