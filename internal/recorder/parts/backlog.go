package parts

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"time"

	"github.com/lanternwork/lantern/internal/recorder/storage"
)

// A round may take any time, and any number of tries. Meanwhile its writer changes the part's pulseFile every pulseEvery, so that a finisher waits for it.
const pulseFile, pulseEvery, stillFor = "pulse", retryAfter / 2, 3 * retryAfter

// pulse changes a part's pulseFile until stop is called.
func pulse(ctx context.Context, place Place, part string) (stop func()) {
	stopping := make(chan struct{})
	go func() {
		for {
			select {
			case <-time.After(pulseEvery):
				ctx, cancel := context.WithTimeout(ctx, stillFor)
				_ = place.Replace(ctx, place.path(partsFolder, part, pulseFile), []byte(rand.Text())) // The round reports what is wrong.
				cancel()
			case <-stopping:
				return
			}
		}
	}()
	return func() { stopping <- struct{}{} }
}

// Pulse has any finisher wait for the part until stop is called, as it must while an encoder still holds some of it.
func (w *Writer) Pulse(ctx context.Context) (stop func()) {
	return pulse(ctx, w.place, w.manifest.Name)
}

// AwaitBacklogs must precede Finish if another recorder may still hold what the storage would not take. It fails
// while the storage takes no writes, and otherwise returns once no part has changed for several of a Writer's retries.
func AwaitBacklogs(ctx context.Context, place Place) error {
	var before []byte
	for first := true; ; first = false {
		if err := storage.CheckWritable(ctx, place.Storage); err != nil {
			return err
		}
		now, err := signsOfLife(ctx, place)
		if err != nil || !first && bytes.Equal(now, before) {
			return err
		}
		select {
		case <-time.After(stillFor):
			before = now
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// signsOfLife returns bytes that change while some part is being written.
func signsOfLife(ctx context.Context, place Place) (signs []byte, err error) {
	parts, err := place.Folders(ctx, place.path(partsFolder))
	for _, part := range parts {
		for _, name := range []string{manifestFile, pulseFile} {
			content, err := place.Read(ctx, place.path(partsFolder, part, name))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			signs = append(signs, content...)
		}
	}
	return signs, err
}
