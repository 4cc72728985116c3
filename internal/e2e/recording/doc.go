// Package recording tests recordings on a real cluster, with ffmpeg as the player, SeaweedFS as
// the bucket and MediaMTX as the RTMP server. `make test-stock` installs them and runs it.
package recording
