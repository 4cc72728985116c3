package feedback

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
)

const (
	start = 1_800_000_000 * time.Second
	ms    = time.Millisecond
)

func unmarshal(t *testing.T, data []byte) []rtcp.Packet {
	t.Helper()
	packets, err := rtcp.Unmarshal(data)
	if err != nil {
		t.Fatalf("pion cannot read % x: %v", data, err)
	}
	return packets
}

func marshal(t testing.TB, packets ...rtcp.Packet) []byte {
	t.Helper()
	data, err := rtcp.Marshal(packets)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s = %+v, want %+v", what, got, want)
	}
}

func TestWritesWhatPionWrites(t *testing.T) {
	sequences := []uint16{65530, 65535, 0, 10, 11, 300}
	got := AppendSenderReport(nil, 1, 2<<40, 3, 4, 5)
	got = AppendNack(AppendNack(AppendPLI(got, 6, 7), 8, 9, nil), 8, 9, sequences)
	equal(t, "compound", got, marshal(t,
		&rtcp.SenderReport{SSRC: 1, NTPTime: 2 << 40, RTPTime: 3, PacketCount: 4, OctetCount: 5},
		&rtcp.PictureLossIndication{SenderSSRC: 6, MediaSSRC: 7},
		&rtcp.TransportLayerNack{SenderSSRC: 8, MediaSSRC: 9, Nacks: rtcp.NackPairsFromSequenceNumbers(sequences)}))
}

func TestReceiverReportsHold31Blocks(t *testing.T) {
	var counts []int
	for _, p := range unmarshal(t, AppendReceiverReport(nil, 1, make([]byte, 40*blockSize))) {
		counts = append(counts, len(p.(*rtcp.ReceiverReport).Reports))
	}
	equal(t, "blocks in each report", counts, []int{31, 9})
}

func sample(t testing.TB) []byte {
	block := rtcp.ReceptionReport{SSRC: 1, FractionLost: 2, TotalLost: 3, LastSequenceNumber: 4, Jitter: 5, LastSenderReport: 6, Delay: 7}
	return marshal(t,
		&rtcp.SenderReport{SSRC: 10, NTPTime: 11, RTPTime: 12, Reports: []rtcp.ReceptionReport{block}},
		&rtcp.ReceiverReport{SSRC: 20, Reports: []rtcp.ReceptionReport{block, block}},
		rtcp.NewCNAMESourceDescription(30, "name"),
		&rtcp.TransportLayerNack{MediaSSRC: 40, Nacks: []rtcp.NackPair{{PacketID: 65535, LostPackets: 0x8001}}},
		&rtcp.PictureLossIndication{MediaSSRC: 50},
		&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: 60}}},
		&rtcp.TransportLayerCC{
			Header:    rtcp.Header{Padding: true, Count: rtcp.FormatTCC, Type: rtcp.TypeTransportSpecificFeedback, Length: 7},
			MediaSSRC: 70, BaseSequenceNumber: 65534, PacketStatusCount: 17, ReferenceTime: 2,
			PacketChunks: []rtcp.PacketStatusChunk{
				&rtcp.RunLengthChunk{PacketStatusSymbol: absent, RunLength: 2},
				&rtcp.StatusVectorChunk{Type: 1, SymbolList: []uint16{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}},
				&rtcp.StatusVectorChunk{Type: 1, SymbolSize: 1, SymbolList: []uint16{2, 0, 0, 0, 0, 0, 0}},
			},
			RecvDeltas: []*rtcp.RecvDelta{{Type: smallDelta, Delta: 1000}, {Type: smallDelta, Delta: 2000}, {Type: largeDelta, Delta: -5000}},
		})
}

func TestReadsWhatPionWrites(t *testing.T) {
	packets := slices.Collect(Packets(sample(t)))
	var kinds []Kind
	var media []uint32
	for _, p := range packets {
		kinds, media = append(kinds, p.Kind()), append(media, p.Media())
	}
	equal(t, "kinds", kinds, []Kind{SenderReport, ReceiverReport, Other, Nack, KeyframeRequest, KeyframeRequest, TransportFeedback})
	equal(t, "media", media, []uint32{0, 0, 0, 40, 50, 60, 70})
	ntp, timestamp := packets[0].SenderInfo()
	equal(t, "sender", []uint64{uint64(packets[0].Sender()), ntp, uint64(timestamp)}, []uint64{10, 11, 12})
	block := Block{SSRC: 1, FractionLost: 2, Highest: 4, Jitter: 5, LastSR: 6, DelaySinceSR: 7}
	equal(t, "sender's blocks", slices.Collect(packets[0].Blocks()), []Block{block})
	equal(t, "receiver's blocks", slices.Collect(packets[1].Blocks()), []Block{block, block})
	equal(t, "nacked", slices.Collect(packets[3].Nacked()), []uint16{65535, 0, 15})
	equal(t, "statuses", slices.Collect(packets[6].Statuses()), []Status{{0, 2, 129 * ms}, {13, 12, 131 * ms}, {14, 0, 126 * ms}})
}

func TestNTPHoldsPast2036(t *testing.T) {
	equal(t, "NTP(0.5 s)", NTP(500*ms), 2208988800<<32|1<<31)
	for _, now := range []time.Duration{start + 123456789, 2_200_000_000*time.Second + 999999999} {
		equal(t, "round trip", FromNTP(NTP(now)), now)
	}
}

// readAll calls every method of every packet, and counts what they yield.
func readAll(data []byte) (items int) {
	for p := range Packets(data) {
		_, _ = p.Sender(), p.Media()
		p.SenderInfo()
		for range p.Blocks() {
			items++
		}
		for range p.Nacked() {
			items++
		}
		for range p.Statuses() {
			items++
		}
	}
	return items
}

func FuzzPackets(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		for p := range Packets(data) {
			new(ReferenceTimes).Record(p, 0)
		}
		if items := readAll(data); items > 5*len(data) {
			t.Errorf("%d bytes yield %d items", len(data), items)
		}
	})
}

func TestNothingAllocates(t *testing.T) {
	var (
		arrivals  Arrivals
		losses    Losses
		reception Reception
		index     uint64
	)
	data, buf, blocks, due := sample(t), make([]byte, 0, 1500), make([]byte, 0, blockSize), make([]uint16, 0, maxDue)
	round := func() {
		now := start + time.Duration(index)*ms
		for range 20 {
			index += 2
			arrivals.Record(uint16(index), now)
			losses.Observe(index, now)
			reception.Observe(index, uint32(index), 90000, now)
		}
		out := AppendReceiverReport(buf, 1, reception.AppendBlock(blocks, 2, now))
		readAll(arrivals.AppendFeedback(AppendNack(out, 1, 2, losses.Due(now, 80*ms, due)), 1, 2))
		readAll(data)
	}
	for range 100 {
		round()
	}
	equal(t, "allocations", testing.AllocsPerRun(100, round), 0)
}

func TestAReferenceTimeIsAnsweredOnceWithItsDelay(t *testing.T) {
	var r ReferenceTimes
	blocks := []rtcp.ReportBlock{&rtcp.VoIPMetricsReportBlock{}, &rtcp.ReceiverReferenceTimeReportBlock{NTPTimestamp: 0x1111_2222_3333_4444}}
	for p := range Packets(marshal(t, &rtcp.ExtendedReport{SenderSSRC: 7, Reports: blocks})) {
		r.Record(p, time.Second)
		r.Record(p, 2*time.Second)
	}
	want := &rtcp.DLRRReportBlock{Reports: []rtcp.DLRRReport{{SSRC: 7, LastRR: 0x2222_3333, DLRR: 1 << 15}}}
	equal(t, "the answer", r.AppendAnswers(nil, 1, 2500*time.Millisecond), marshal(t, &rtcp.ExtendedReport{SenderSSRC: 1, Reports: []rtcp.ReportBlock{want}}))
	equal(t, "a second answer", r.AppendAnswers(nil, 1, 3*time.Second), nil)
}
