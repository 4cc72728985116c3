package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// bench times features as their users meet them: over HTTP, by command or through a client.
type bench struct {
	*cluster.Cluster
	bearer string
	// hooks gets a value for each participant.joined that the webhook endpoint receives, and messages for each message.sent.
	hooks, messages chan struct{}
}

func newBench(b *testing.B) *bench {
	h := &bench{hooks: make(chan struct{}, 1<<16), messages: make(chan struct{}, 1<<16)}
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for range strings.Count(string(body), "participant.joined") {
			h.hooks <- struct{}{}
		}
		for range strings.Count(string(body), "message.sent") {
			h.messages <- struct{}{}
		}
	}))
	b.Cleanup(endpoint.Close)
	secret := filepath.Join(b.TempDir(), "secret")
	succeed(b, os.WriteFile(secret, []byte("a secret for the benchmark"), 0o600))
	h.Cluster = clustertest.Start(b, cluster.Config{StoreNodes: 3, Gateways: 1, Workers: 8, Args: map[cluster.Role][]string{
		cluster.Worker: {"--capacity", "65535", "--webhook-url", endpoint.URL, "--webhook-secret-file", secret},
	}})
	var err error
	h.bearer, err = h.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	succeed(b, err)
	return h
}

// succeed may be called from any goroutine.
func succeed(b *testing.B, err error) bool {
	if err != nil {
		b.Error(err)
	}
	return err == nil
}

var benchHTTP = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: atOnce}}

func (h *bench) call(b *testing.B, method, path, body string) {
	request, _ := http.NewRequestWithContext(b.Context(), method, h.Processes(cluster.Gateway)[0].URL()+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+h.bearer)
	response, err := benchHTTP.Do(request)
	if !succeed(b, err) {
		return
	}
	defer func() { _ = response.Body.Close() }()
	if answer, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		b.Errorf("%s %s: %s %.200s %v", method, path, response.Status, answer, err)
	}
}

func (h *bench) timeCall(b *testing.B, name, method, path, body string) {
	timeEach(b, name, func(b *testing.B) { h.call(b, method, path, body) })
}

func (h *bench) timeCommand(b *testing.B, args ...string) {
	timeEach(b, "lantern "+strings.Join(args, " "), func(b *testing.B) {
		command := h.Command(args...)
		command.Env = append(command.Environ(),
			"LANTERN_GATEWAY="+h.Processes(cluster.Gateway)[0].URL(), "LANTERN_CREDENTIALS="+h.Credentials(credentials.Admin))
		_, err := command.Output()
		succeed(b, err)
	})
}

func timeEach(b *testing.B, name string, operation func(*testing.B)) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			operation(b)
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N), "ms")
	})
}

const atOnce = 32

func concurrently(count int, operation func(i int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range atOnce {
		all.Go(func() {
			for i := int(next.Add(1)); i <= count; i = int(next.Add(1)) {
				operation(i)
			}
		})
	}
	all.Wait()
}

func receive(b *testing.B, from <-chan struct{}, count int) {
	for timeout := time.After(time.Minute); count > 0; count-- {
		select {
		case <-from:
		case <-timeout:
			b.Fatalf("%d never came", count)
		}
	}
}

// BenchmarkManyRooms needs a small -benchtime, such as 5x: an empty room ends after 30 s.
func BenchmarkManyRooms(b *testing.B) {
	for _, rooms := range []int{4000, 40_000} {
		b.Run(fmt.Sprint(rooms), func(b *testing.B) {
			h, start := newBench(b), time.Now()
			concurrently(rooms, func(i int) { h.call(b, "POST", "/v1/rooms", fmt.Sprintf(`{"name": "meeting %d"}`, i)) })
			made := time.Since(start)
			h.timeCall(b, "list", "GET", "/v1/rooms", "")
			h.timeCall(b, "status", "GET", "/v1/status", "")
			h.timeCall(b, "metadata", "PUT", "/v1/rooms/meeting%201/metadata", `{"value": "agenda"}`)
			h.timeCommand(b, "rooms")
			h.timeCommand(b, "workers")
			h.timeCommand(b, "token", "--grant", "admin")
			timeEach(b, "create", func(b *testing.B) { h.call(b, "POST", "/v1/rooms", fmt.Sprintf(`{"name": "%v"}`, time.Now())) })
			b.Logf("making the rooms took %v", made)
		})
	}
}

// BenchmarkOneRoom times a message until the last person has it, and a webhook from the start of a join.
func BenchmarkOneRoom(b *testing.B) {
	for _, people := range []int{150, 1500} {
		b.Run(fmt.Sprint(people), func(b *testing.B) {
			h, heard := newBench(b), make(chan struct{}, people)
			join := func(b *testing.B, identity string) *client.Client {
				signed, err := h.Token(token.Claims{Room: "hall", Identity: identity, Grants: token.Grants{Subscribe: true}})
				succeed(b, err)
				c, err := client.New(client.Config{Gateways: h.Gateways(), Token: signed, SkipRoster: true, OnEvent: func(e *signalpb.Event) {
					if e.GetMessage() != nil {
						heard <- struct{}{}
					}
				}})
				if succeed(b, err) {
					b.Cleanup(c.Close)
					succeed(b, c.Join(b.Context()))
				}
				return c
			}
			sender := join(b, "sender")
			concurrently(people-1, func(i int) { join(b, fmt.Sprint("person ", i)) })
			receive(b, h.hooks, people)
			h.timeCall(b, "show", "GET", "/v1/rooms/hall", "")
			h.timeCall(b, "log", "GET", "/v1/rooms/hall/log", "")
			h.timeCall(b, "attributes", "PATCH", "/v1/rooms/hall/participants/sender/attributes", `{"hand": "up"}`)
			h.timeCommand(b, "rooms", "show", "hall")
			h.timeCommand(b, "rooms", "log", "hall")
			timeEach(b, "message over HTTP", func(b *testing.B) {
				h.call(b, "POST", "/v1/rooms/hall/messages", `{"text": "5 minutes left"}`)
				receive(b, heard, people)
			})
			timeEach(b, "message from a client", func(b *testing.B) {
				sender.SendMessage(0, "chat", []byte("hello"))
				receive(b, heard, people)
			})
			timeEach(b, "webhook", func(b *testing.B) {
				join(b, time.Now().String())
				receive(b, h.hooks, 1)
			})
		})
	}
}

// BenchmarkBreakouts times a move until the last of its people has a media connection in the other room.
func BenchmarkBreakouts(b *testing.B) {
	for _, people := range []int{10, 150, 1500} {
		b.Run(fmt.Sprint(people), func(b *testing.B) {
			h, arrived := newBench(b), make(chan struct{}, people)
			clients := make([]*client.Client, people)
			concurrently(people, func(i int) {
				signed, err := h.Token(token.Claims{Room: "a", Identity: fmt.Sprint(i), Grants: token.Grants{Subscribe: true, Moderate: i == 1}, MoveTo: []string{"a", "b"}})
				succeed(b, err)
				clients[i-1], err = client.New(client.Config{
					Gateways: h.Gateways(), Token: signed, SkipRoster: true, OnMoveRefused: func(err error) { b.Error(err) },
					OnMediaState: func(err error) {
						if err == nil {
							arrived <- struct{}{}
						}
					},
				})
				if succeed(b, err) {
					b.Cleanup(clients[i-1].Close)
					succeed(b, clients[i-1].Join(b.Context()))
				}
			})
			receive(b, arrived, people)
			host, from, to, hidden := clients[0], "a", "b", false
			timeEach(b, "move everybody over HTTP", func(b *testing.B) {
				h.call(b, "POST", "/v1/rooms/"+from+"/move", fmt.Sprintf(`{"to": %q, "everybody": true}`, to))
				receive(b, arrived, people)
				from, to = to, from
			})
			timeEach(b, "move everybody from a client", func(b *testing.B) {
				succeed(b, host.MoveEverybody(to).Wait(b.Context()))
				receive(b, arrived, people)
				from, to = to, from
			})
			timeEach(b, "hide or show one", func(b *testing.B) {
				hidden = !hidden
				h.call(b, "PATCH", "/v1/rooms/"+from+"/participants/2/grants", fmt.Sprintf(`{"hidden": %v}`, hidden))
				receive(b, arrived, 1)
			})
			h.timeCommand(b, "rooms", "move", from, "3", "--to", to)
			h.call(b, "PATCH", "/v1/rooms/"+from+"/policy", `{"message_webhooks": true}`)
			timeEach(b, "message to its webhook", func(b *testing.B) {
				host.SendMessage(0, "chat", []byte("hello"))
				receive(b, h.messages, 1)
			})
		})
	}
}
