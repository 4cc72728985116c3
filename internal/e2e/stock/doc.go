// Package stock tests unmodified WHIP and WHEP clients against a real cluster: ffmpeg,
// GStreamer, MediaMTX and Chromium. `make test-stock` installs them and runs it.
package stock
