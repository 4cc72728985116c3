// Command galene offers a running Galene server the media of one of scenarios/shape-*.yaml, and
// prints what forwarding it cost. It is a module of its own, so that lantern does not depend on a whole WebRTC stack.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

const (
	joinSpacing = 8 * time.Millisecond
	// A packet counts if it was sent in the measured time, and has come by grace after its end.
	warmUp, grace = 3 * time.Second, 700 * time.Millisecond
)

func main() {
	url := flag.String("url", "ws://127.0.0.1:8443/ws", "the server's WebSocket")
	pid := flag.Int("pid", 0, "the server's process")
	rooms := flag.Int("rooms", 60, "how many rooms")
	size := flag.Int("size", 5, "people in each room")
	cameras := flag.Int("cameras", 5, "how many of them send video")
	kbit := flag.Int("kbit", 500, "each camera's bitrate")
	uplink := flag.Int("uplink", 0, "the kbit/s at which a frame's packets leave, or 0 for all at once")
	length := flag.Duration("for", 10*time.Second, "the measured time")
	flag.Parse()

	server, counts := must(process.NewProcess(int32(*pid))), &tally{}
	for seat := range *size {
		for room := range *rooms {
			p := &person{id: fmt.Sprint(room, "-", seat), counts: counts}
			if seat < *cameras {
				p.camera = &camera{kbit: *kbit, uplink: *uplink, counts: counts}
			}
			go p.attend(*url, fmt.Sprint("bench/", room))
			time.Sleep(joinSpacing)
		}
	}
	time.Sleep(warmUp)
	before := must(server.Times())
	counts.measuring.Store(true)
	time.Sleep(*length)
	counts.measuring.Store(false)
	after := must(server.Times())
	time.Sleep(grace)

	received, p99 := counts.delivered()
	fmt.Printf("%.0f packets per CPU-second, %.2f%% delivered, delay p99 %d ms\n",
		float64(received)/(after.User+after.System-before.User-before.System),
		100*float64(received)/float64(counts.sent.Load()*int64(*size-1)), p99)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
