package logging

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestAStuckReaderCostsLinesAndNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := NewWriter(pipe)
		defer slog.SetDefault(slog.Default())
		slog.SetDefault(New(w, slog.LevelInfo, false))
		const lines = 10_000
		began, before := time.Now(), testutil.ToFloat64(droppedLines)
		for i := range lines {
			slog.Error(strings.Repeat("x", 1000), "line", i)
		}
		if took := time.Since(began); took > errorTimeout {
			t.Errorf("logging took %v", took)
		}
		time.AfterFunc(time.Second, func() { _ = pipe.Close() })
		text, _ := io.ReadAll(reader)
		dropped := int(testutil.ToFloat64(droppedLines) - before)
		if written := strings.Count(string(text), " line="); dropped == 0 || written+dropped != lines {
			t.Errorf("of %d lines, %d were written and %d counted as dropped", lines, written, dropped)
		}
		if !strings.HasSuffix(string(text), fmt.Sprintf("lines=%d\n", dropped)) {
			t.Errorf("the log ends with %s", text[len(text)-100:])
		}
	})
}

func TestAnErrorIsWrittenBeforeItsCallReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		New(NewWriter(&out), slog.LevelInfo, false).With("room", "r").Error("last words")
		if !strings.Contains(out.String(), "last words") {
			t.Errorf("got %q", &out)
		}
	})
}

func TestJSONLogsKeepEveryDigitOfAnEpoch(t *testing.T) {
	var out strings.Builder
	w := NewWriter(&out)
	New(w, slog.LevelInfo, true).With("epoch", uint64(1<<57+1)).Info("", "sent", uint64(3), "took", time.Second)
	w.Flush(time.Minute)
	if want := `"epoch":"144115188075855873","sent":3,"took":"1s"`; !strings.Contains(out.String(), want) {
		t.Errorf("got %s", &out)
	}
}
