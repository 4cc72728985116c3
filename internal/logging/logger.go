package logging

import (
	"context"
	"log/slog"
	"time"
)

// errorTimeout is how long an error waits to be written, as it may be the process's
// last word. Only the first one waits for a reader that has stopped.
const errorTimeout = 20 * time.Millisecond

// New returns a logger that writes text, or else JSON.
func New(to *Writer, level slog.Level, asJSON bool) *slog.Logger {
	if asJSON {
		return slog.New(flushing{slog.NewJSONHandler(to, &slog.HandlerOptions{Level: level, ReplaceAttr: keepDigits}), to})
	}
	return slog.New(flushing{slog.NewTextHandler(to, &slog.HandlerOptions{Level: level}), to})
}

// keepDigits makes a duration read as "190ms". Epochs and terms are strings, as in the
// admin API, since most readers of JSON would round away the digits that change.
func keepDigits(_ []string, a slog.Attr) slog.Attr {
	if kind := a.Value.Kind(); kind == slog.KindDuration || kind == slog.KindUint64 && a.Value.Uint64() > 1<<53 {
		return slog.String(a.Key, a.Value.String())
	}
	return a
}

// flushing is a handler that flushes its writer after an error.
type flushing struct {
	slog.Handler
	to *Writer
}

func (h flushing) Handle(ctx context.Context, r slog.Record) error {
	err := h.Handler.Handle(ctx, r)
	if r.Level >= slog.LevelError && h.to.keepsUp() {
		h.to.Flush(errorTimeout)
	}
	return err
}

func (h flushing) WithAttrs(attrs []slog.Attr) slog.Handler {
	return flushing{h.Handler.WithAttrs(attrs), h.to}
}

func (h flushing) WithGroup(name string) slog.Handler {
	return flushing{h.Handler.WithGroup(name), h.to}
}
