package e2e

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// manage calls the admin API about the call's room, from any goroutine.
func (c *call) manage(method, path, body string) (status int, answer string) {
	signed, err := c.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	request, requestErr := http.NewRequestWithContext(c.t.Context(), method, c.Processes(cluster.Gateway)[0].URL()+"/v1/rooms/standup"+path, strings.NewReader(body))
	if err = errors.Join(err, requestErr); err != nil {
		return 0, err.Error()
	}
	request.Header.Set("Authorization", "Bearer "+signed)
	response, err := c.HTTPClient().Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	read, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(read)
}

func (c *call) mustManage(method, path, body string) string {
	c.t.Helper()
	status, answer := c.manage(method, path, body)
	if status != http.StatusOK {
		c.t.Fatalf("%s %s: %d %s", method, path, status, answer)
	}
	return answer
}

func isForbidden(err error) bool {
	var refusal *client.Error
	return errors.As(err, &refusal) && refusal.Code == signalpb.Error_CODE_FORBIDDEN
}

func (p *person) framesPlayed() (frames int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range p.played {
		frames += n
	}
	return frames
}

func TestCallsThatRaceAMeetingsEndStayOutOfTheNext(t *testing.T) {
	c := startCall(t, 1)
	for round := range 25 {
		c.join("ada")
		bob := c.invite("bob")
		var racers sync.WaitGroup
		for range 8 {
			racers.Go(func() { c.manage("POST", "/messages", `{"to": "ada", "text": "for Ada alone"}`) })
		}
		c.mustManage("DELETE", "", "")
		c.check(bob.Join(c.context()))
		racers.Wait()
		c.mustManage("POST", "/messages", `{"topic": "last"}`)
		bob.sees("the last message", func(e *signalpb.Event) bool { return e.GetMessage().GetTopic() == "last" })
		if bob.count(func(e *signalpb.Event) bool { return e.GetMessage() != nil }) > 1 {
			t.Fatalf("in round %d Bob gets a message for Ada", round)
		}
		var statuses [2]int
		for i := range statuses {
			racers.Go(func() { statuses[i], _ = c.manage("DELETE", "", "") })
		}
		racers.Wait()
		if statuses[0]+statuses[1] != http.StatusOK+http.StatusNotFound {
			t.Fatalf("in round %d two calls to end one meeting get %v", round, statuses)
		}
	}
}

func TestWhatTheAppDecidedHoldsThroughAHandoff(t *testing.T) {
	c := startCall(t, 2)
	signed, err := c.Token(token.Claims{Room: "standup", Identity: "eve", Attributes: map[string]string{"role": "waiting"}})
	c.check(err)
	withHerToken := func(cfg *client.Config, _ *token.Claims) { cfg.Token = signed }
	ada, eve := c.join("ada"), c.join("eve", withHerToken)
	for what, r := range map[string]*client.Request{
		"change her role": eve.SetAttributes(map[string]string{"role": "host"}), "chat": eve.SendMessage(0, "chat", nil),
	} {
		if err := r.Wait(c.context()); !isForbidden(err) {
			t.Errorf("without grants she may %s: %v", what, err)
		}
	}
	ada.must(ada.SendMessage(0, "chat", nil))
	ada.must(ada.SendMessage(eve.Session().Participant, "between us", nil))
	eve.sees("a private message", func(e *signalpb.Event) bool { return e.GetMessage().GetTo() != 0 })
	if eve.count(func(e *signalpb.Event) bool { return e.GetMessage().GetTopic() == "chat" }) > 0 {
		t.Error("without grants she reads the chat")
	}
	if log := c.mustManage("GET", "/log", ""); strings.Contains(log, "between us") {
		t.Error("the admin log has a private message's text")
	}

	c.mustManage("DELETE", "/participants/eve", "")
	ada.handOff((*cluster.Process).Kill)
	if err := c.invite("eve", withHerToken).Join(c.context()); !isForbidden(err) {
		t.Fatalf("after her removal, her token gets: %v", err)
	}
	c.mustManage("DELETE", "/removals/eve", "")
	c.join("eve", withHerToken)
}
