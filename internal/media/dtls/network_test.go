package dtls

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

const recordHeader, fragmentHeader = 13, 12

// fragments cuts a record of epoch 0 into pieces that may overlap. They keep its number.
func fragments(record []byte, random *rand.Rand) (all [][]byte) {
	if record[0] != handshakeRecord || record[4] != 0 {
		return [][]byte{record}
	}
	body := record[recordHeader+fragmentHeader:]
	for end := 0; end < len(body) || all == nil; {
		start := max(end-random.IntN(8), 0)
		end = min(end+1+random.IntN(400), len(body))
		piece := binary.BigEndian.AppendUint16(bytes.Clone(record[:recordHeader-2]), uint16(fragmentHeader+end-start))
		piece = append(piece, record[recordHeader:][:6]...)
		piece = append(piece, 0, byte(start>>8), byte(start), 0, byte((end-start)>>8), byte(end-start))
		all = append(all, append(piece, body[start:end]...))
	}
	return all
}

// station is an end that can move to another process.
type station struct {
	*Handshake
	received [][]byte
}

func (s *station) receive(t *testing.T, datagram []byte) (send bool) {
	send, err := s.Receive(datagram)
	if err != nil {
		t.Fatal(err)
	}
	s.received = append(s.received, datagram)
	return send
}

func (s *station) move(t *testing.T) {
	cfg, received := s.cfg, s.received
	cfg.Moves++
	*s = station{Handshake: New(cfg)}
	for _, datagram := range received {
		s.receive(t, datagram)
	}
}

// FuzzNetwork cuts up, loses, repeats and reorders records, and moves either end.
func FuzzNetwork(f *testing.F) {
	configs := newConfigs(f)
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ends [2]station
		for i, cfg := range configs {
			binary.BigEndian.PutUint64(cfg.Seed[1:], seed)
			ends[i].Handshake = New(cfg)
		}
		var inFlight [2][][]byte
		numbered := [2]map[uint64]bool{{}, {}}
		send := func(from int) {
			for _, record := range records(ends[from].Flight()) {
				number := binary.BigEndian.Uint64(record[3:])
				if numbered[from][number] {
					t.Fatalf("end %d sends record %x again, which its peer would take for a replay", from, number)
				}
				numbered[from][number] = true
				for _, piece := range fragments(record, random) {
					copies := []int{0, 1, 1, 2}[random.IntN(4)]
					inFlight[1-from] = append(inFlight[1-from], slices.Repeat([][]byte{piece}, copies)...)
				}
			}
		}
		for steps := 0; !ends[0].Done() || !ends[1].Done(); steps++ {
			at := random.IntN(2)
			switch queue := inFlight[at]; {
			case steps == 2000:
				t.Fatal("the handshake does not end")
			case random.IntN(40) == 0:
				ends[at].move(t)
			case len(inFlight[0])+len(inFlight[1]) == 0:
				send(at)
			case len(queue) > 0:
				i := random.IntN(len(queue))
				datagram := queue[i]
				inFlight[at] = slices.Delete(queue, i, i+1)
				if ends[at].receive(t, datagram) {
					send(at)
				}
			}
		}
		if !agree([2]*Handshake{ends[0].Handshake, ends[1].Handshake}) {
			t.Error("the ends do not agree")
		}
	})
}

// ffmpeg 8.0 all but stops sending if it gets a flight once it is done.
func TestACopyOfADatagramIsNotAnswered(t *testing.T) {
	configs := newConfigs(t)
	client, server := &station{Handshake: New(configs[0])}, &station{Handshake: New(configs[1])}
	server.receive(t, client.Flight())
	flight := server.Flight()
	if !client.receive(t, flight) || client.receive(t, flight) || !client.receive(t, server.Flight()) {
		t.Error("it does not answer each flight once")
	}
}

func TestWhatIsLeftOfAnEarlierHandshakeDoesNoHarm(t *testing.T) {
	configs := newConfigs(t)
	var earlier [4][]byte
	play(configs, func(flight int, datagram []byte) [][]byte {
		earlier[flight] = datagram
		return intact(flight, datagram)
	})
	configs[0].Seed[0]++
	ends := play(configs, func(flight int, datagram []byte) [][]byte {
		if flight < 2 {
			return [][]byte{earlier[flight+2], datagram}
		}
		return intact(flight, datagram)
	})
	if !agree(ends) {
		t.Error("the ends do not agree")
	}
}

func TestAFlightThatWasMeantForAnotherOwnerBringsNoAlert(t *testing.T) {
	configs := newConfigs(t)
	passive := &station{Handshake: New(configs[1])}
	passive.receive(t, New(configs[0]).Flight())
	configs[0].Seed[0]++
	successor := New(configs[0])
	if _, err := successor.Receive(passive.Flight()); err == nil || successor.Refusal(err) != nil {
		t.Errorf("it has the error %v, and the alert %x", err, successor.Refusal(err))
	}
}
