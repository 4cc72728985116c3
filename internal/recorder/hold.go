package recorder

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// reportInterval lets three reports in a row be lost before the room's owner gives the recording to another.
	reportInterval = 700 * time.Millisecond
	longestProblem = 1000
)

// hold is a recorder's possession of one recording. It reports to the room's owner, and follows what that answers.
type hold struct {
	gateways *gateways
	clock    roomClock
	log      *slog.Logger
	// Each of these ends no later than the one before: when the recording is over, when another recorder may have it, and when it is stopped.
	open, held, running          context.Context
	endOpen, endHeld, endRunning context.CancelFunc
	changed                      chan struct{}
	// forgotten is set, before held ends, if the room does not know of the recording.
	forgotten atomic.Bool
	// reportsLapses is set once no gateway can be of the last release, which refuses a report with a field that it does not know.
	reportsLapses atomic.Bool
	// described is the recording as the owner last answered with it.
	described atomic.Pointer[adminpb.Recording]

	mu     sync.Mutex
	report *adminpb.RecorderReport
}

func newHold(ctx context.Context, g *gateways, report *adminpb.RecorderReport) *hold {
	h := &hold{gateways: g, report: report, log: slog.With("room", report.Room), changed: make(chan struct{}, 1)}
	h.open, h.endOpen = context.WithCancel(ctx)
	h.held, h.endHeld = context.WithCancel(h.open)
	h.running, h.endRunning = context.WithCancel(h.held)
	return h
}

// send makes one report.
func (h *hold) send() (*adminpb.Assignment, error) {
	h.mu.Lock()
	h.report.Sequence++
	report, asked := proto.CloneOf(h.report), time.Now()
	h.mu.Unlock()
	if !h.reportsLapses.Load() {
		report.Lapsed, report.PastLapses = nil, nil
	}
	answer, err := h.gateways.report(h.open, report)
	if err != nil {
		return nil, err
	}
	if answer.Now != nil {
		h.clock.observe(answer.Now.AsTime(), asked, time.Now())
	}
	if answer.Version >= version.Lapses {
		h.reportsLapses.Store(true)
	}
	if answer.Recording != nil {
		h.described.Store(answer.Recording)
	}
	switch state := answer.Recording.GetState(); {
	case answer.Recording == nil:
		h.forgotten.Store(true)
		h.endHeld()
	case recording.Over(state):
		h.endOpen()
	case answer.Part == 0:
		h.endHeld()
	case !recording.Running(state):
		h.endRunning()
	}
	return answer, nil
}

// confirm reports until the owner has answered, and returns nil if the hold ends first, or if no repeat could mend the report.
func (h *hold) confirm() *adminpb.Assignment {
	for {
		answer, err := h.send()
		if refusal, ok := errors.AsType[*admin.Error](err); ok && refusal.Status == http.StatusBadRequest {
			h.log.Error("a gateway has refused a report", "error", err)
			return nil
		}
		if err == nil || !sleep(h.held, reportInterval) {
			return answer
		}
	}
}

// keep reports until the recording is over. No report waits for the last, since a slow answer is no reason to fall silent.
func (h *hold) keep() {
	for ticks := time.Tick(reportInterval); ; {
		select {
		case <-ticks:
		case <-h.changed:
		case <-h.open.Done():
			return
		}
		go func() { _, _ = h.send() }()
	}
}

func (h *hold) edit(change func(*adminpb.RecorderReport)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(h.report)
}

// tell sets what the reports say, and sends one at once if that is news.
func (h *hold) tell(capturing bool, problem string) {
	problem = strings.ToValidUTF8(problem[:min(len(problem), longestProblem)], "")
	h.edit(func(report *adminpb.RecorderReport) {
		if report.Problem == "" && problem != "" {
			h.log.Error("a recording has a problem", "problem", problem)
			troubledGauge.Inc()
		} else if report.Problem != "" && problem == "" {
			troubledGauge.Dec()
		}
		if capturing && report.Lapsed != nil {
			report.PastLapses = recording.WithHole(report.PastLapses, &adminpb.Span{From: report.Lapsed, To: timestamppb.New(h.clock.now())})
			report.Lapsed = nil
		} else if !capturing && report.Capturing {
			report.Lapsed = timestamppb.New(h.clock.now())
		}
		if report.Capturing != capturing || report.Problem != problem {
			report.Capturing, report.Problem = capturing, problem
			actor.Signal(h.changed)
		}
	})
}

// release has every further report give the recording up, and sends one at once.
func (h *hold) release() {
	h.edit(func(report *adminpb.RecorderReport) { report.Release = true })
	actor.Signal(h.changed)
}

func (h *hold) close() {
	h.endOpen()
	h.tell(false, "")
}
