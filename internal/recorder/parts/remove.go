package parts

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/recording"
)

// removeJoined removes the parts of a finished recording, but for those that hold media which its files lack.
func removeJoined(ctx context.Context, place Place, stopped time.Time) error {
	names, err := place.Folders(ctx, place.path(partsFolder))
	if err != nil {
		return err
	}
	var plan []manifest
	if err := readJSON(ctx, place, place.path(partsFolder, planFile), &plan); err != nil {
		return err
	}
	var joined []string
	for _, name := range names {
		var stored manifest
		if err := readJSON(ctx, place, place.path(partsFolder, name, manifestFile), &stored); err != nil {
			return err
		}
		if stored.holdsMoreThan(plan, stopped) {
			slog.Warn("a recording was finished without all of a part, which stays beside it", "location", place.Location(place.path(partsFolder, name)))
		} else {
			joined = append(joined, name)
		}
	}
	if len(joined) == len(names) {
		return place.RemoveAll(ctx, place.path(partsFolder))
	}
	for _, name := range joined {
		if err := place.RemoveAll(ctx, place.path(partsFolder, name)); err != nil {
			return err
		}
	}
	return nil
}

// holdsMoreThan reports whether a part has stored more than a plan has of it.
func (m *manifest) holdsMoreThan(plan []manifest, stopped time.Time) bool {
	if plan == nil { // An earlier finisher has removed it, and may have died before it had removed all that it had joined.
		return m.Until.Sub(stopped) > recording.ShortestHole
	}
	if i := slices.IndexFunc(plan, func(planned manifest) bool { return planned.Name == m.Name }); i >= 0 {
		return m.Commits > plan[i].Commits
	}
	return m.Commits > 0
}

// readJSON leaves its target alone if there is no such file.
func readJSON(ctx context.Context, place Place, name string, target any) error {
	encoded, err := place.Read(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(encoded, target)
}
