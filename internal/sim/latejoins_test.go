//go:build faults

package sim_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/sim"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/token"
)

// app follows a run's progress, and ends every meeting once their people are away.
type app struct {
	token    string
	rooms    int
	gateways [][]string
	calls    sync.WaitGroup
}

var gatewayURL = regexp.MustCompile(`ws(://[^/]+)/v1/signal`)

func (a *app) Write(line []byte) (int, error) {
	a.gateways = append(a.gateways, gatewayURL.FindAllStringSubmatch(string(line), -1)...)
	if !bytes.Contains(line, []byte("away clients:")) {
		return len(line), nil
	}
	for _, gateway := range a.gateways {
		a.calls.Go(func() {
			for room := range a.rooms {
				request, _ := http.NewRequest(http.MethodDelete, fmt.Sprintf("http%s/v1/rooms/group1-room%d", gateway[1], room+1), nil) // It is well formed.
				request.Header.Set("Authorization", "Bearer "+a.token)
				response, err := (&http.Client{Timeout: time.Second}).Do(request)
				if err != nil {
					return // This is the frozen one.
				}
				_ = response.Body.Close()
			}
		})
	}
	return len(line), nil
}

// With TEST_SERVER_BINARY at the second release, this finds joins that took effect in two meetings.
func TestFaultsCarryNoJoinIntoTheNextMeeting(t *testing.T) {
	t.Parallel()
	cfg := configure(t, "testdata/late-joins.yaml")
	cfg.Credentials = filepath.Join(t.TempDir(), "credentials")
	if err := credentials.Init(cfg.Credentials); err != nil {
		t.Fatal(err)
	}
	admin, err := credentials.Load(filepath.Join(cfg.Credentials, string(credentials.Admin)))
	if err != nil {
		t.Fatal(err)
	}
	a := &app{rooms: cfg.Scenario.Groups[0].Count}
	a.token, err = token.Sign(admin.TokenKeys()[0], token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}, Expires: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	cfg.Progress = io.MultiWriter(cfg.Progress, a)
	report := sim.Run(t.Context(), cfg)
	a.calls.Wait()
	t.Log(report.Summary())
	if report.Error != "" || !report.Safe() || report.Violations[check.CallDropped] == 0 {
		t.Fatal("the run failed, broke a safety promise or ended no call")
	}
	_ = os.RemoveAll(report.Logs) // They were kept for the calls that ended.
}
