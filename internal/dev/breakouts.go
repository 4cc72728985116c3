package dev

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// To the cluster a breakout is a room like any other. The app's server must make it a part of its main room's meeting.

const breakoutInfix = " group "

func breakoutsOf(room string) []string {
	return []string{room + breakoutInfix + "1", room + breakoutInfix + "2", room + breakoutInfix + "3"}
}

func isBreakout(name, main string) bool { return slices.Contains(breakoutsOf(main), name) }

// mainRoomOf returns the room that a name is a breakout of, if any.
func mainRoomOf(name string) (main string, found bool) {
	main = name[:max(strings.LastIndex(name, breakoutInfix), 0)]
	return main, isBreakout(name, main)
}

// decisionRequest names somebody about whom a host has just decided in a breakout.
type decisionRequest struct {
	Breakout string `json:"breakout"`
	Identity string `json:"identity"`
}

// carryDecision repeats her removal, or her grants, in the main room, where a new token would lead her.
// It takes the decision from the breakout and not from the caller, so anybody may ask.
func (p *panel) carryDecision(r decisionRequest) (any, error) {
	main, found := mainRoomOf(r.Breakout)
	if !found {
		return nil, fmt.Errorf("%q is no breakout", r.Breakout)
	}
	breakout, err := p.readRoom(r.Breakout)
	if err != nil {
		return nil, err
	}
	people := breakout.GetRoster().GetParticipants()
	i := slices.IndexFunc(people, func(who *signalpb.Participant) bool { return who.Identity == r.Identity })
	switch {
	case i >= 0:
		grants := people[i].Grants
		change := &signalpb.GrantsChange{Publish: &grants.Publish, Moderate: &grants.Moderate, Microphone: new(grants.Microphone == nil || *grants.Microphone)}
		err = p.ask(http.MethodPatch, admin.Path("rooms", main, "participants", r.Identity, "grants"), change, new(signalpb.Event))
	case slices.Contains(breakout.GetRemoved(), r.Identity):
		err = p.ask(http.MethodDelete, admin.Path("rooms", main, "participants", r.Identity), nil, new(signalpb.Event))
	}
	if isNotFound(err) { // The main meeting has ended, and with it all grants.
		err = nil
	}
	return struct{}{}, err
}
