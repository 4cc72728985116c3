package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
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

// enter returns the code that a join was refused with, or 0.
func (d *drill) enter(signed string) signalpb.Error_Code {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	defer cancel()
	c := d.knock(signed, client.Config{})
	return d.code(c.Join(ctx))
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
const forbidden = signalpb.Error_CODE_FORBIDDEN
