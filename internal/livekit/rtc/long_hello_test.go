package rtc

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

// Bug 4102. A bound on a hello's bytes is none on what they decode to.
func TestASmallHelloDoesNotUnpackToAHugeNumberOfTracks(t *testing.T) {
	const tracks = 100_000
	one, err := proto.Marshal(&livekitpb.Hello{Tracks: []*livekitpb.AddTrack{{}}})
	if err != nil {
		t.Fatal(err)
	}
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, err = zipper.Write(bytes.Repeat(one, tracks))
	if err = errors.Join(err, zipper.Close()); err != nil {
		t.Fatal(err)
	}
	packed, err := proto.Marshal(&livekitpb.PackedHello{Gzip: true, Hello: zipped.Bytes()})
	if err != nil {
		t.Fatal(err)
	}
	request := base64.URLEncoding.EncodeToString(packed)
	if hello, _ := unpackHello(request); len(hello.GetTracks()) == tracks {
		t.Errorf("a request of %d bytes was unpacked to %d tracks", len(request), tracks)
	}
}
