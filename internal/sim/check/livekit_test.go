package check_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const cy = 4

// caller is Cy, who speaks LiveKit's protocol.
type caller struct {
	*stage
	*check.Participant
}

// says commits a message, and returns its position.
func (c caller) says(actor uint32, text string) uint64 {
	e := c.commit(&signalpb.Event{Actor: actor, Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{Data: []byte(text)}}})
	c.tell(e)
	return e.Position
}

// exchanges has Cy send the letters of one word, and the room take those of another.
func (c caller) exchanges(sent, committed string) {
	for _, letter := range sent {
		c.Sends([]byte(string(letter)), c.now)
	}
	for _, letter := range committed {
		c.says(cy, string(letter))
	}
}

// hears has Ann say three things, of which Cy gets some.
func (c caller) hears(which ...int) {
	texts := []string{"x", "y", "z"}
	first := c.says(ann, texts[0])
	c.says(ann, texts[1])
	c.says(ann, texts[2])
	for _, i := range which {
		c.Gets(first+uint64(i), ann, []byte(texts[i]), c.now)
	}
}

func TestReliablePacketsAreHeldToTheLog(t *testing.T) {
	for name, c := range map[string]struct {
		want []check.Kind
		play func(caller)
	}{
		"all is well":                             {nil, func(c caller) { c.exchanges("abc", "abc"); c.hears(0, 1, 2) }},
		"hers is lost":                            {kinds(check.LostAckedChange), func(c caller) { c.exchanges("abc", "ac") }},
		"hers commits twice":                      {kinds(check.LostAckedChange), func(c caller) { c.exchanges("ab", "abb") }},
		"hers are swapped":                        {kinds(check.LostAckedChange), func(c caller) { c.exchanges("ab", "ba") }},
		"her last never commits":                  {kinds(check.RequestUnanswered), func(c caller) { c.exchanges("ab", "a") }},
		"she misses one":                          {kinds(check.OrderGap), func(c caller) { c.hears(0, 2) }},
		"she misses the last":                     {kinds(check.OrderGap), func(c caller) { c.hears(0, 1) }},
		"she gets one twice":                      {kinds(check.OrderFork), func(c caller) { c.hears(0, 1, 2, 2) }},
		"she gets other bytes":                    {kinds(check.OrderGap), func(c caller) { c.Gets(c.says(ann, "x"), ann, []byte("y"), c.now) }},
		"she sees somebody leave":                 {kinds(check.CallDropped), func(c caller) { c.SeesLeave(bob, c.now) }},
		"a later roster lacks her":                {kinds(check.LostAckedChange), func(c caller) { c.join(5) }},
		"she loses her gateway as she connects":   {nil, func(c caller) { c.Detached(c.now); c.Closed(nil, c.now) }},
		"she loses her call with a later gateway": {kinds(check.CallDropped), func(c caller) { c.play(time.Second); c.Detached(c.now); c.Closed(nil, c.now) }},
		"she would have to go anew":               {kinds(check.CallDropped), func(c caller) { c.Closed(nil, c.now) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, func(g *scenario.Group) { g.LiveKit = 1 })
			s.tell(s.commit(&signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: cy, Identity: "cy"}}}))
			p := s.room.Arrive("cy", s.now)
			p.SpeaksLiveKit()
			p.Dials(s.now)
			p.Seated(cy, s.now)
			p.Connected(s.now)
			c.play(caller{s, p})
			s.play(11 * time.Second)
			if findings := s.summary().Findings; !slices.Equal(slices.Collect(maps.Keys(findings.Counts)), c.want) {
				t.Errorf("the findings are %v", findings.Examples)
			}
		})
	}
}
