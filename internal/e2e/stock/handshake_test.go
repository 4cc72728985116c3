//go:build faults

package stock

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
)

// A proxy holds the answer until the worker that it came from has been replaced.
func TestASessionOutlastsACrashBeforeItsHandshake(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Workers: 2, Gateways: 1, Relays: 1})
	gateway, err := url.Parse(s.gateway(0).URL())
	s.check(err)
	answered, replaced := make(chan struct{}), make(chan struct{})
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusCreated {
			close(answered)
			select {
			case <-replaced:
			case <-t.Context().Done():
			}
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)

	s.chromium().add(job{URL: front.URL + "/v1/whip", Token: s.token("encoder", publisher)})
	select {
	case <-answered:
	case <-s.deadline().Done():
		t.Fatal("the offer got no answer")
	}
	s.handOff((*cluster.Process).Kill)
	close(replaced)
	s.watch("encoder")
	s.flows("after the crash", settled)
}

// Chromium begins its handshakes, and ffmpeg waits to be called. Each is stopped before the second, third or last flight.
func TestSessionsOutlastADrainInTheMidstOfTheirHandshakes(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Workers: 2, Gateways: 1, Relays: 1})
	opened, flights := make(chan struct{}), []int32{2, 3, 4}
	var doors []*door
	awaitDoors := func() {
		s.await("the handshakes", func() bool { return !slices.ContainsFunc(doors, func(d *door) bool { return !d.reached() }) })
	}
	s.publishWithChromiumTo("", "camera")
	s.watch("camera")
	s.flows("at first", 1)
	for _, flight := range flights {
		d, name := s.addDoor(&door{flight: flight, lose: true, opened: opened}), fmt.Sprint("player", flight)
		s.expect(name)
		s.chromium().add(job{Name: name, URL: d.url + "/v1/whep?identity=camera", Token: s.token(name, viewer)})
		doors = append(doors, d)
	}
	awaitDoors()
	for _, flight := range flights {
		d := s.addDoor(&door{flight: flight, opened: opened})
		s.publishWithFFmpegAt(d.url+"/v1/whip", fmt.Sprint("encoder", flight), playable)
		doors = append(doors, d)
	}
	awaitDoors()
	s.handOff((*cluster.Process).Drain)
	close(opened)
	for _, flight := range flights {
		s.watch(fmt.Sprint("encoder", flight))
	}
	// A room has too few talkers for everybody's sound.
	s.expected = slices.DeleteFunc(s.expected, func(stream string) bool { return strings.Contains(stream, sound("")) })
	s.flows("after the drain", settled)
	s.wantNobodyLeft()
}

// To ask for that flight again would all but stop ffmpeg.
func TestAnEncoderWhoseLastFlightIsLostStreams(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Workers: 1, Gateways: 1, Relays: 1})
	d := s.addDoor(&door{flight: 4, lose: true})
	s.publishWithFFmpegAt(d.url+"/v1/whip", "encoder", playable)
	s.watch("encoder")
	s.flows("with no last flight", settled)
}
