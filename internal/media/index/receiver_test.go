package index

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// published returns a client's packet with an exact index, and its payload.
func published(keys *Keys, index uint64, plain []byte) (packet, payload []byte) {
	binary.BigEndian.PutUint16(plain[2:], uint16(index))
	context := pionContext(keys, clientSide)
	context.SetROC(0, uint32(index>>16))
	return must(context.EncryptRTP(nil, plain, nil)), plain[headerSize(plain):]
}

func TestAStreamOpensOnceAcrossWrapsLossAndDrains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, source := drawKeys(t), Source{}
		receiver, opened := NewReceiver(keys.Derive()), map[uint64]bool{}
		// A first packet past the wrap is one whose predecessors were lost.
		highest := rapid.SampledFrom([]uint64{0, 1, 1<<15 - 1, 1 << 15, 1<<16 - 2, 1<<16 + 3}).Draw(t, "first")
		steps := rapid.OneOf(rapid.Int64Range(-3, 3), rapid.SampledFrom([]int64{1 - windowSize, -windowSize, reach, reach + 2, 70_000}))
		for _, step := range append([]int64{0}, rapid.SliceOf(steps).Draw(t, "steps")...) {
			if int64(highest)+step < 0 {
				continue
			}
			index := highest + uint64(step)
			packet, want := published(keys, index, drawRTP(t))
			payload, at, ok := receiver.Open(nil, packet, &source)
			if ok != (!opened[index] && step > -windowSize) || ok && (at != index || !bytes.Equal(payload, want)) {
				t.Fatalf("index %d after %d opens as %d: %v", index, highest, at, ok)
			}
			if ok {
				source.Accept(at)
				opened[index], highest = true, max(highest, index)
			}
			if rapid.Bool().Draw(t, "drain") {
				source = ImportSource(source.Export())
			}
		}
	})
}

func TestASuccessorFindsTheRolloverCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := drawKeys(t)
		logged := rapid.Uint64Range(1, 1<<20).Draw(t, "logged")
		age := time.Duration(rapid.IntRange(1, 3600).Draw(t, "seconds")) * time.Second
		live := logged + rapid.Uint64Range(1, uint64(5000*age.Seconds())).Draw(t, "sent since")
		receiver, source := NewReceiver(keys.Derive()), ResumeSource(logged, age)
		opens := func(index uint64) bool {
			packet, _ := published(keys, index, emptyRTP())
			_, at, ok := receiver.Open(nil, packet, &source)
			if ok {
				source.Accept(at)
			}
			return ok && at == index
		}
		if opens(logged) {
			t.Fatal("the logged packet opens again")
		}
		for tries := age/fastestRollover/searchWidth + 2; !opens(live); live++ {
			tries--
			if tries == 0 {
				t.Fatalf("index %d is not found", live)
			}
		}
		if opens(live) || opens(live-1) || !opens(live+1) {
			t.Fatal("the first packet does not divide the old from the new")
		}
	})
}

func TestRTCPOpensOnceForEachSender(t *testing.T) {
	keys := &Keys{3}
	receiver, client := NewReceiver(keys.Derive()), pionContext(keys, clientSide)
	for ssrc := range uint32(3 * maxReporters) {
		plain := receiverReport()
		binary.BigEndian.PutUint32(plain[4:], ssrc)
		packet := must(client.EncryptRTCP(nil, plain, nil))
		if !bytes.Equal(receiver.OpenRTCP(nil, packet), plain) || receiver.OpenRTCP(nil, packet) != nil {
			t.Fatalf("sender %d is not heard exactly once", ssrc)
		}
	}
	if len(receiver.reporters) > maxReporters {
		t.Errorf("%d senders are remembered", len(receiver.reporters))
	}
}

// Nothing opens but the two authentic packets, and nothing else harms them.
func FuzzReceiver(f *testing.F) {
	keys := &Keys{4}
	rtp, _ := published(keys, 70_000, append(emptyRTP(), "payload"...))
	rtcp := must(pionContext(keys, clientSide).EncryptRTCP(nil, receiverReport(), nil))
	f.Add(rtp)
	f.Add(rtcp)
	f.Add(append([]byte{0x9f}, rtp[1:]...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		receiver, source, original := NewReceiver(keys.Derive()), ResumeSource(60_000, time.Hour), bytes.Clone(packet)
		if len(packet) >= 12 {
			if _, _, ok := receiver.Open(nil, packet, &source); ok != bytes.Equal(packet, rtp) {
				t.Errorf("opens as RTP: %v", ok)
			}
		}
		if ok := receiver.OpenRTCP(nil, packet) != nil; ok != bytes.Equal(packet, rtcp) {
			t.Errorf("opens as RTCP: %v", ok)
		}
		if _, _, ok := receiver.Open(nil, rtp, &source); !ok || !bytes.Equal(packet, original) {
			t.Error("the stream or the packet was harmed")
		}
	})
}
