package main

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/token"
)

func (d *drill) sign(claims token.Claims) string {
	claims.Expires = time.Now().Add(time.Hour)
	signed, err := d.cluster.Token(claims)
	d.must(err)
	return signed
}

// enter returns nil if a token does not get in within some time.
func (d *drill) enter(signed string, patience time.Duration) *client.Client {
	c, err := client.New(client.Config{Gateways: d.cluster.Gateways(), Token: signed})
	d.must(err)
	d.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(d.Context(), patience)
	defer cancel()
	if c.Join(ctx) != nil {
		c.Close()
		return nil
	}
	return c
}

// status makes an admin call.
func (d *drill) status(method, path, body string) int {
	request, err := http.NewRequestWithContext(d.Context(), method, d.cluster.Processes(cluster.Gateway)[0].URL()+"/v1/rooms"+path, strings.NewReader(body))
	d.must(err)
	request.Header.Set("Authorization", "Bearer "+d.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	response, err := http.DefaultClient.Do(request)
	d.must(err)
	d.must(response.Body.Close())
	return response.StatusCode
}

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

	usual := token.Grants{Publish: true, Subscribe: true}
	pass := d.sign(token.Claims{Room: "drill", Identity: "eve", Grants: usual, Attributes: map[string]string{"role": "viewer"}})
	silent := d.sign(token.Claims{Room: "drill", Identity: "bob", Grants: token.Grants{Subscribe: true, Message: new(false)}})
	eve := d.enter(pass, time.Minute)
	expect := func(what string, ok bool) {
		t.Helper()
		if !ok {
			t.Fatal("want: " + what)
		}
	}
	sets := func(key string) bool {
		return eve.SetAttributes(map[string]string{key: "hers"}).Wait(t.Context()) == nil
	}
	calls := func(status int) {
		t.Helper()
		expect("the status of an attribute", d.status("PATCH", "/drill/participants/eve/attributes", `{"tier": "free"}`) == status)
		expect("only her own keys are hers to set", !sets("role") && sets("hand") && (status != http.StatusOK || !sets("tier")))
		expect("the status of a removal", d.status("DELETE", "/drill/participants/eve", "") == status)
	}

	t.Log("while the workers are old, each is refused and nothing is done")
	calls(http.StatusServiceUnavailable)
	d.install(this, d.cluster.Processes(cluster.Gateway)...)
	expect("she is still there, and the lock holds after a resume", !sets("role") && sets("hand"))
	expect("somebody who may send no message is kept out", d.enter(silent, time.Second) == nil)
	expect("a policy is refused", d.status("POST", "", `{"name": "new", "policy": {"waiting_room": true}}`) == http.StatusServiceUnavailable)
	expect("that leaves no room", d.status("GET", "/new", "") == http.StatusNotFound)

	t.Log("once they are upgraded, each holds in the same meeting")
	d.install(this, d.cluster.Processes(cluster.Worker)...)
	calls(http.StatusOK)
	expect("her token is barred", d.enter(pass, time.Minute) == nil)
	bob := d.enter(silent, time.Minute)
	expect("he gets in, and sends no message", bob != nil && bob.SendMessage(0, "chat", nil).Wait(t.Context()) != nil)
}
