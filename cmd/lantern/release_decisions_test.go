package main

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func (d *drill) sign(claims token.Claims) string {
	claims.Expires = time.Now().Add(time.Hour)
	signed, err := d.cluster.Token(claims)
	d.must(err)
	return signed
}

// knock returns a client whose join is still to come.
func (d *drill) knock(signed string, cfg client.Config) *client.Client {
	cfg.Gateways, cfg.Token = d.cluster.Gateways(), signed
	c, err := client.New(cfg)
	d.must(err)
	d.Cleanup(c.Close)
	return c
}

// enter returns the client, and the code that its join was refused with.
func (d *drill) enter(signed string) (*client.Client, signalpb.Error_Code) {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	defer cancel()
	c := d.knock(signed, client.Config{})
	return c, d.code(c.Join(ctx))
}

// code is 0 for success. Any error but a refusal fails the test.
func (d *drill) code(err error) signalpb.Error_Code {
	d.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Code
	}
	d.must(err)
	return 0
}

// call makes an admin call, with an Idempotency-Key unless that is empty.
func (d *drill) call(method, path, body, key string) (status int, answer []byte) {
	request, err := http.NewRequestWithContext(d.Context(), method, d.cluster.Processes(cluster.Gateway)[0].URL()+"/v1/rooms"+path, strings.NewReader(body))
	d.must(err)
	request.Header.Set("Authorization", "Bearer "+d.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := http.DefaultClient.Do(request)
	d.must(err)
	answer, err = io.ReadAll(response.Body)
	d.must(errors.Join(err, response.Body.Close()))
	return response.StatusCode, answer
}

func (d *drill) status(method, path, body string) int {
	status, _ := d.call(method, path, body, "")
	return status
}

// listed returns somebody as the admin API has them in the drill's room, or nil.
func (d *drill) listed(identity string) *signalpb.Participant {
	var room adminpb.Room
	_, answer := d.call("GET", "/drill", "", "")
	d.must(protojson.Unmarshal(answer, &room))
	for _, p := range room.GetRoster().GetParticipants() {
		if p.Identity == identity {
			return p
		}
	}
	return nil
}

const (
	forbidden   = signalpb.Error_CODE_FORBIDDEN
	unavailable = signalpb.Error_CODE_UNAVAILABLE
)

func TestUpgradeFromTheFirstReleaseRefusesWhatItCannotKeep(t *testing.T) {
	first := clustertest.Release(t, clustertest.FirstRelease)
	this := clustertest.OwnBinary(t)
	t.Setenv("TEST_SERVER_BINARY", first)
	d := newDrill(t)
	for _, p := range d.cluster.Processes(cluster.Store) {
		p.SetBinary(this)
		d.must(p.Drain())
	}
	d.restart(d.cluster.Processes(cluster.Store)...)
	d.install(this, d.cluster.Processes(cluster.Gateway)...)

	expect := func(what string, got, want any) {
		t.Helper()
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("%s: got %v, want %v", what, got, want)
		}
	}
	const done = signalpb.Error_Code(0)
	passes, people := map[string]string{}, map[string]*client.Client{}
	for _, who := range []string{"ada", "eve", "fay", "gil"} {
		grants := token.Grants{Publish: true, Subscribe: true, Moderate: who == "ada"}
		passes[who] = d.sign(token.Claims{Room: "drill", Identity: who, Grants: grants, Attributes: map[string]string{"role": "viewer"}})
		c, code := d.enter(passes[who])
		expect(who+"'s join", code, done)
		people[who] = c
	}
	silent := d.sign(token.Claims{Room: "drill", Identity: "bob", Grants: token.Grants{Subscribe: true, Message: new(false)}})
	locked := map[string]string{"role": "viewer"}
	locksHold := func(when string) {
		t.Helper()
		d.callGoesOn(1)
		sets := func(key string) signalpb.Error_Code {
			return d.code(people["eve"].SetAttributes(map[string]string{key: when}).Wait(t.Context()))
		}
		for key := range locked {
			expect("setting "+key+" "+when, sets(key), forbidden)
		}
		expect("setting her own key "+when, sets("hand"), done)
		want := maps.Clone(locked)
		want["hand"] = when
		expect("her attributes "+when, d.listed("eve").GetAttributes(), want)
	}
	setTier := func() int { return d.status("PATCH", "/drill/participants/eve/attributes", `{"tier": "free"}`) }
	remove := func(status int, code signalpb.Error_Code) {
		t.Helper()
		expect("a removal", d.status("DELETE", "/drill/participants/eve", ""), status)
		keyed, _ := d.call("DELETE", "/drill/participants/fay", "", "once")
		expect("a keyed removal", keyed, status)
		expect("a moderator's removal", d.code(people["ada"].Remove(people["gil"].Session().Participant).Wait(t.Context())), code)
		for _, who := range []string{"eve", "fay", "gil"} {
			expect(who+" is listed", d.listed(who) != nil, code != done)
		}
	}
	crash := func() {
		owner := d.cluster.Process(d.listener.Session().Worker)
		d.must(owner.Kill())
		d.restart(owner)
	}
	barred := func(when string) {
		t.Helper()
		for _, who := range []string{"eve", "fay", "gil"} {
			_, code := d.enter(passes[who])
			expect(who+"'s token "+when, code, forbidden)
		}
	}

	t.Log("while the workers are old, each is refused and nothing is done")
	expect("the API's attribute", setTier(), http.StatusServiceUnavailable)
	remove(http.StatusServiceUnavailable, unavailable)
	locksHold("at once")
	d.install(this, d.cluster.Processes(cluster.Gateway)...)
	locksHold("after a resume")
	crash()
	locksHold("after a crash")
	var told atomic.Int32
	bob := d.knock(silent, client.Config{Trace: client.Trace{Received: func(m *signalpb.ServerMessage) { told.CompareAndSwap(0, int32(m.GetClosed().GetCode())) }}})
	go func() { _ = bob.Join(t.Context()) }() // It keeps trying.
	d.eventually("somebody who may send no message is refused", func() bool { return told.Load() != 0 })
	expect("his refusal", signalpb.Error_Code(told.Load()), unavailable)
	expect("he is listed", d.listed("bob") != nil, false)
	bob.Close()
	expect("a policy", d.status("POST", "", `{"name": "new", "policy": {"waiting_room": true}}`), http.StatusServiceUnavailable)
	expect("its room", d.status("GET", "/new", ""), http.StatusNotFound)

	t.Log("once they are upgraded, each holds in the same meeting, and in the next")
	d.install(this, d.cluster.Processes(cluster.Worker)...)
	locksHold("after the upgrade")
	expect("the API's attribute", setTier(), http.StatusOK)
	locked["tier"] = "free"
	locksHold("once that is set")
	remove(http.StatusOK, done)
	barred("at once")
	bob, code := d.enter(silent)
	expect("his join", code, done)
	expect("his message", d.code(bob.SendMessage(0, "chat", nil).Wait(t.Context())), forbidden)
	crash()
	barred("after a crash")
	expect("the end", d.status("DELETE", "/drill", ""), http.StatusOK)
	d.join("newcomer", client.Config{})
	barred("in the next meeting")
}
