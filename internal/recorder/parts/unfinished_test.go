package parts

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternwork/lantern/internal/recorder/storage"
)

func TestARecordingIsFinishedFromItsPartsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := storage.Folder(t.TempDir())
		place := PlaceOf(folder, "a/b", "id")
		check(t, speak(t, place, 0, 2).Close())
		early, err := UnfinishedAt(t.Context(), folder, place.String())
		check(t, err)
		check(t, speak(t, place, 6, 7).Close())
		if _, err := early.Finish(t.Context(), ""); err == nil || !strings.Contains(err.Error(), "still adding") {
			t.Fatalf("finishing a recording that grows gave %v", err)
		}

		all, err := AllUnfinished(t.Context(), folder)
		check(t, err)
		if len(all) != 1 || all[0].Room != "a/b" {
			t.Fatalf("the storage has %v", all)
		}
		r, err := all[0].Finish(t.Context(), "")
		check(t, err)
		if describe(t, place, r) != "<0><1><2><6><7> 2-6" {
			t.Errorf("the recording is %s", describe(t, place, r))
		}
		if all, err := AllUnfinished(t.Context(), folder); err != nil || all != nil {
			t.Errorf("afterwards the storage has %v, %v", all, err)
		}
	})
}

func TestOnlyALocationWithPartsInTheStorageIsTaken(t *testing.T) {
	folder := storage.Folder(t.TempDir())
	check(t, speak(t, PlaceOf(folder, "room", "id"), 0, 2).Close())
	for location, want := range map[string]string{
		"": "is not like", "/elsewhere/room/id": "is not like", folder.Location("room"): "is not like", folder.Location("room/other"): "no unfinished recording",
	} {
		if _, err := UnfinishedAt(t.Context(), folder, location); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", location, err)
		}
	}
}
