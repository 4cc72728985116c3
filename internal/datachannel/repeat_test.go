package datachannel

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// pion's SCTP hands over what a leap passes, and nothing above it drops a copy.
func TestAClientGetsEachMessageOnceThroughLossAndCrashes(t *testing.T) {
	type placed struct {
		at      Place
		message []byte
	}
	for seed := range uint64(24) {
		play(t, seed, func(r *rig) {
			r.lose(float64(seed%4) * 0.1)
			choices, summary := rand.New(rand.NewPCG(seed, 1)), r.server.Summary()
			var sent []string
			var flight []placed
			for len(sent) < 100 {
				for len(flight) > 0 && r.server.Delivered(flight[0].at.After(flight[0].message).Receipt()) {
					flight = flight[1:]
				}
				next := placed{r.server.Next(reliable), []byte(numbered(len(sent), []int{5, 300, 3000, 20_000}[choices.IntN(4)]))}
				if r.server.Pending() < window/2 && r.server.Send(reliable, next.message) {
					sent, flight = append(sent, string(next.message)), append(flight, next)
				}
				for range choices.IntN(3) {
					r.server.Send(lossy, []byte(strings.Repeat("x", []int{5, 1500}[choices.IntN(2)])))
				}
				r.run(time.Duration(choices.IntN(100)) * time.Millisecond)
				if r.server.Outgrown() {
					summary = r.server.Summary()
				}
				if choices.IntN(8) > 0 {
					continue
				}
				r.succeed(summary)
				if last := len(flight) - 1; last >= 0 && !r.server.ExpectRepeats(flight[0].at, flight[last].at.After(flight[last].message)) {
					r.Fatal("the successor takes no repeats")
				}
				for _, p := range flight {
					r.server.Repeat(p.at, p.message)
				}
			}
			r.run(5 * time.Minute)
			r.expect("the client", r.got(), sent)
		})
	}
}

func TestASuccessorThatIsToldItsPlaceNeedsNoTimeout(t *testing.T) {
	play(t, 1, func(r *rig) {
		summary := r.server.Summary()
		r.write(r.lossy, "is acknowledged beyond the mark")
		r.run(time.Second)
		acknowledged, known := r.server.Acknowledged()
		r.succeed(summary)
		if _, knows := r.server.Acknowledged(); knows || !known {
			r.Errorf("the first server knows its place: %v, and its successor: %v", known, knows)
		}
		r.server.GoOnFrom(acknowledged)
		r.write(r.lossy, strings.Repeat("x", 15_000))
		r.write(r.reliable, "0")
		r.run(500 * time.Millisecond)
		r.expect("the server", r.read, []string{"0"})
	})
}

// The network drops the reliable chunk 11 at every timeout, and lets the lossy chunk 12 through.
func TestASuccessorThatIsToldItsPlaceAcknowledgesNoChunkUnseen(t *testing.T) {
	s := newScript(t)
	s.GoOnFrom(10)
	s.Association = Restore(s.now, s.cfg, s.Export())
	err := s.Resume()
	for range hopelessRepeats {
		err = errors.Join(err, s.data(12, 2, 0, flagBegin|flagUnordered))
	}
	if err != nil || s.acked != 10 {
		t.Errorf("it acknowledges %d (%v)", s.acked, err)
	}
	if err := s.data(12, 2, 0, flagBegin|flagUnordered); !errors.Is(err, errLost) {
		t.Errorf("a client that can send nothing else is left waiting (%v)", err)
	}
}
