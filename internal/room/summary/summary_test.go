package summary

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// span takes seconds.
func span(from, to float64) Span {
	return Span{time.Duration(from * float64(time.Second)), time.Duration(to * float64(time.Second))}
}

func saw(sign Sign, from, to float64) *Evidence {
	e := &Evidence{}
	e.Note(sign, span(from, to))
	return e
}

func TestTheCauseOfAFreezeFrom100To102(t *testing.T) {
	crash, drain := Takeover{span(99.9, 100.1), true}, Takeover{span(100, 100), false}
	for name, c := range map[string]struct {
		viewer, sender *Evidence
		last           Takeover
		want           string
	}{
		"no sign":                             {nil, nil, Takeover{}, Unknown},
		"a silent sender, on a lossy link":    {saw(DownlinkBad, 90, 110), saw(CameraSilent, 99.7, 101.5), Takeover{}, Sender},
		"a slow camera, on a dead link":       {saw(Unacknowledged, 100, 102), saw(CameraSilent, 100, 100.3), Takeover{}, Link},
		"a lossy sender":                      {nil, saw(UplinkLossy, 98, 100), Takeover{}, Sender},
		"trouble at other times":              {saw(DownlinkBad, 90, 98), saw(CameraSilent, 103, 110), Takeover{}, Unknown},
		"a stalled worker, which hears none":  {saw(WorkerBad, 101.5, 101.8), saw(CameraSilent, 100, 102), Takeover{}, Server},
		"a crash":                             {saw(DownlinkBad, 100, 102), saw(CameraSilent, 100, 102), crash, Handoff},
		"a drain":                             {nil, nil, drain, Handoff},
		"a dead link during a drain":          {saw(Unacknowledged, 100, 102), nil, drain, Link},
		"a crash long before":                 {nil, nil, Takeover{span(90, 91), true}, Unknown},
		"a crash that took the signs with it": {nil, nil, Takeover{span(103, 104), true}, Unknown},
	} {
		if got := Cause(span(100, 102), c.viewer, c.sender, c.last); got != c.want {
			t.Errorf("%s: the cause is %s, want %s", name, got, c.want)
		}
	}
}

func TestTilesThatFreezeTogetherCountOnce(t *testing.T) {
	var c Counter
	first, second := &logpb.Tally{}, &logpb.Tally{}
	for range 49 {
		c.Count(first, span(10, 12), Link, "ada")
	}
	c.Count(second, span(9, 13), Link, "ada")
	c.Count(second, span(11, 12), Sender, "bob")
	for i := range 6 {
		c.Count(second, span(20+float64(i), 20.5+float64(i)), Link, "ada")
	}
	var got string
	sum := Sum(first, second).Freezes
	for _, total := range sum.ByCause {
		got += fmt.Sprintln(total.Cause, total.Count, total.TotalMs)
	}
	for _, f := range sum.Longest {
		got += fmt.Sprint(f.LengthMs, f.Sender, " ")
	}
	if want := "link 7 7000\nsender 1 1000\n4000 1000bob 500 500 500 "; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestWhatWasNotMeasuredIsUnset(t *testing.T) {
	player := &logpb.Member{JoinedUs: 1e6, Credentials: &logpb.Credentials{Transport: &signalpb.Transport{Unsignalled: true}}}
	s := Of(player, &logpb.Tally{MeasuredMs: 20_000}, 61*time.Second)
	if s.Seconds != 60 || s.UnmeasuredSeconds != 40 || s.Freezes != nil || s.Uplink != nil || s.Downlink != nil || s.RoundTripMs != nil || s.LongestHandoffGapMs != nil {
		t.Errorf("the summary is %v", s)
	}
}

// Every number is set, so that a new one cannot be left out of Unlogged.
func TestWhatIsUnloggedAddsUpToTheTotal(t *testing.T) {
	part := func(n uint32, cause string) *logpb.Tally {
		tally := &logpb.Tally{Paths: []string{cause}}
		fields := tally.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			switch field := fields.Get(i); field.Default().Interface().(type) {
			case uint32:
				tally.ProtoReflect().Set(field, protoreflect.ValueOf(n))
			case uint64:
				tally.ProtoReflect().Set(field, protoreflect.ValueOf(uint64(n)))
			case int64:
				tally.ProtoReflect().Set(field, protoreflect.ValueOf(int64(n)))
			}
		}
		from := time.Duration(n) * time.Minute
		new(Counter).Count(tally, Span{from, from + time.Duration(n)*time.Second}, cause, "")
		return tally
	}
	logged := Sum(part(1, Link), part(2, Sender))
	for _, total := range []*logpb.Tally{logged, Sum(logged, part(3, Link)), Sum(logged, part(4, Server))} {
		if got := Sum(logged, Unlogged(logged, total)); !proto.Equal(got, total) {
			t.Errorf("{%v} comes back as {%v}", total, got)
		}
	}
}
