package rtc

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const mayUpdate = `attributes{key:"livekit.can_update" value:"true"}`

// rebuilds has a successor go on from a token and the events since. The roster has some more tracks, and Ada may change her attributes.
func (b *bench) rebuilds(claims access.Claims, events, tracks string) *bench {
	return b.resumesElsewhere(claims, func(next *bench) {
		next.hears(`feed{last:%d %s}`, next.position, events)
		roster := strings.NewReplacer("position:10", fmt.Sprint("position:", next.position, " ", tracks), `identity:"ada"`, `identity:"ada" `+mayUpdate).Replace(benchRoster)
		next.hears(`recalled{sessions:1 counter:70 transport{} %s}`, roster)
	})
}

func (b *bench) setsHand(values ...string) {
	for _, value := range values {
		b.clientSays(`update_self{attributes{key:"hand" value:"` + value + `"}}`)
	}
}

// hands returns the values that commit.
func (b *bench) hands() (all string) {
	for _, change := range b.commit() {
		all += change.GetAttributes().GetValues()["hand"]
	}
	return all
}

func withUpdates(t *testing.T, test func(*bench)) {
	onBench(t, func(b *bench) {
		b.roomSays(`feed{events{attributes{participant:3 values{key:"livekit.can_update" value:"true"}}}}`)
		test(b)
	})
}

func TestUndecidedUpdatesKeepTheirOrderThroughHandovers(t *testing.T) {
	withUpdates(t, func(b *bench) {
		for _, value := range []string{"a", "b"} {
			b.setsHand(value)
			b.save()
			last := b
			b = last.resumesElsewhere(last.lastToken(), func(next *bench) { next.asksOf(last) })
		}
		b.setsHand("c")
		if got := b.hands(); got != "abc" {
			t.Errorf("the room takes %q", got)
		}
	})
}

func TestAfterACrashOnlyTheUndecidedUpdatesAreAskedFor(t *testing.T) {
	own := func(value string) string {
		return `events{actor:3 counter:9 attributes{values{key:"hand" value:"` + value + `"}}}`
	}
	for events, want := range map[string]string{"": "abc", own("a"): "bc", own("b"): "c", own("a") + own("b") + own("c"): "", own("later"): ""} {
		withUpdates(t, func(b *bench) {
			b.save()
			claims := b.lastToken()
			b.setsHand("a", "b", "c")
			if newer := b.lastToken(); newer.Call != nil {
				claims = newer
			}
			if got := b.rebuilds(claims, events, "").hands(); got != want {
				t.Errorf("after {%s} the room takes %q", events, got)
			}
		})
	}
}

func TestATokenStaysSmallHoweverManyUpdatesWait(t *testing.T) {
	withUpdates(t, func(b *bench) {
		for range 100 {
			b.setsHand(strings.Repeat("x", 500))
		}
		b.save()
		if size := len(b.lastToken().Call); size > 3<<10 {
			t.Errorf("her token's summary has %d bytes", size)
		}
	})
}

func TestACrashLosesNoUpdateThatIsTooLargeForAToken(t *testing.T) {
	withUpdates(t, func(b *bench) {
		large := strings.Repeat("x", maxUnfolded)
		b.setsHand(large)
		if got := b.rebuilds(b.lastToken(), "", "").hands(); got != large {
			t.Errorf("the room takes %d bytes", len(got))
		}
	})
}

// She raises and lowers her hand, so an event's value does not say which update it decides.
func TestAfterCrashesHerLastValuesHoldHoweverManyFoldedUpdatesHadCommitted(t *testing.T) {
	const own = `events{actor:3 counter:9 attributes{values{key:"hand" value:"up"}}}`
	padding := strings.Repeat("x", maxUnfolded)
	for committed, want := range []string{"m up", "m up", "m up", "m up", "", ""} {
		withUpdates(t, func(b *bench) {
			b.clientSays(`update_self{metadata:"m"}`)
			b.setsHand("up", padding, "up")
			first := b.rebuilds(b.lastToken(), strings.Repeat(own, committed/2), "")
			second := first.rebuilds(first.lastToken(), strings.Repeat(own, committed-committed/2), "")
			var got []string
			for _, change := range second.commit() {
				got = slices.AppendSeq(got, maps.Values(change.GetAttributes().GetValues()))
			}
			got = slices.Compact(slices.Sorted(slices.Values(got))) // This room keeps no values, so none is left out as unchanged.
			if strings.Join(got, " ") != want {
				t.Errorf("after %d of 4 had committed, the room takes %q", committed, got)
			}
		})
	}
}

// The first update makes space for the second, and the third folds it away.
func TestAFoldedUpdateIsNotRefusedForSpaceThatAnEarlierOneHadFreed(t *testing.T) {
	withUpdates(t, func(b *bench) {
		answer := strings.Repeat("x", 2200)
		for _, pair := range [][2]string{{"draft", ""}, {"answer", answer}, {"draft", "next"}} {
			b.clientSays(fmt.Sprintf(`update_self{attributes{key:%q value:%q}}`, pair[0], pair[1]))
		}
		has := map[string]string{"draft": answer}
		for _, change := range b.rebuilds(b.lastToken(), "", "").commit() {
			after := maps.Clone(has)
			maps.Copy(after, change.GetAttributes().GetValues())
			if room.CheckAttributes(after) == nil {
				has = after
			}
		}
		if has["draft"] != "next" || has["answer"] != answer {
			t.Errorf("the room has %.9q", has)
		}
	})
}

func TestAnUpdateThatNoTokenCouldHoldIsRefusedAtOnce(t *testing.T) {
	withUpdates(t, func(b *bench) {
		for key := range 6 {
			b.clientSays(fmt.Sprintf(`update_self{request:%d attributes{key:"%[1]d" value:%q}}`, key, strings.Repeat("x", 4000)))
		}
		var refused []uint32
		for _, m := range b.told() {
			if m.GetOutcome().GetCode() == livekitpb.Outcome_CODE_LIMIT {
				refused = append(refused, m.GetOutcome().GetRequest())
			}
		}
		b.save()
		if kept := len(b.rebuilds(b.lastToken(), "", "").profile.open); kept != 4 || !slices.Equal(refused, []uint32{4, 5}) {
			t.Errorf("a successor has %d updates, and she was refused %v", kept, refused)
		}
	})
}

// withMutedMicrophone returns its sid and its id.
func (b *bench) withMutedMicrophone() (sid string, id uint32) {
	b.clientSays(`add_track{cid:"y" source:MICROPHONE muted:true}`)
	b.takes(offerOf(b, "firefox"))
	b.commit()
	return b.publications.all[0].sid, b.publications.all[0].track.Id
}

// mutes returns what the call tells the client, and then asks of the room.
func (b *bench) mutes() (all string) {
	for _, m := range b.told() {
		if m.GetMute() != nil {
			all += "silences "
		}
	}
	for _, change := range b.commit() {
		if m := change.GetMute(); m != nil {
			all += fmt.Sprint("asks for ", m.Muted)
		}
	}
	return all
}

func TestAnUndecidedUnmuteOutlastsAGatewayUnlessItIsOverruled(t *testing.T) {
	for name, c := range map[string]struct{ events, want string }{
		"nothing has happened":                   {"", "asks for false"},
		"an earlier mute of hers has committed":  {`events{actor:3 counter:1 muted{track:ID muted:true}}`, "asks for false"},
		"a moderator has muted her":              {`events{actor:1 muted{track:ID muted:true}}`, "silences "},
		"she has muted since, with a lost token": {`events{actor:3 counter:60 muted{track:ID muted:true}}`, ""},
	} {
		onBench(t, func(b *bench) {
			sid, id := b.withMutedMicrophone()
			b.clientSays(fmt.Sprintf(`mute{sid:%q}`, sid))
			track := fmt.Sprintf(`tracks{id:%d participant:3 mid:"7" codec:CODEC_OPUS muted:true layers{} attributes{key:"livekit.serial" value:"1"}}`, id)
			if got := b.rebuilds(b.lastToken(), strings.ReplaceAll(c.events, "ID", fmt.Sprint(id)), track).mutes(); got != c.want {
				t.Errorf("%s, and the successor %q", name, got)
			}
		})
	}
}

func TestAResumeDoesNotRepeatAMuteThatChangedNothing(t *testing.T) {
	onBench(t, func(b *bench) {
		_, id := b.withMutedMicrophone()
		b.roomSays(fmt.Sprintf(`feed{events{actor:1 muted{track:%d muted:true}}}`, id))
		b.resumes()
		if got := b.mutes(); got != "" {
			t.Errorf("the call %q, which would undo an unmute that was sent into the dead socket", got)
		}
	})
}
