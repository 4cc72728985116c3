package gateway_test

import (
	"crypto/rand"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/link/memnet"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func TestARefusedJoinLeavesALogLine(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer func(before *slog.Logger) { slog.SetDefault(before); _ = log.Close() }(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))

	synctest.Test(t, func(t *testing.T) { // Not inRig, since the logger is the whole process's.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		r := startRig(t, new(memnet.Network), 1)
		time.Sleep(time.Second) // Until it hears a worker, the gateway gives that as the reason.
		r.store.full.Store(true)
		c := r.dial()
		c.join(r.sign(token.Claims{Room: "standup", Identity: "ada"}), false)
		c.closed(signalpb.Error_CODE_FULL)
		c = r.dial()
		c.join("not a token", false)
		c.closed(signalpb.Error_CODE_UNAUTHENTICATED)
		time.Sleep(time.Second) // The line may follow the answer.
	})

	written, err := io.ReadAll(io.NewSectionReader(log, 0, 1<<20))
	for _, want := range []string{`room=standup identity=ada code=full`, `room="" identity="" code=unauthenticated`} {
		if err != nil || !strings.Contains(string(written), `msg="join refused" `+want) {
			t.Errorf("the log lacks %s (%v):\n%s", want, err, written)
		}
	}
}

func TestAJoinOfANewRoomIsToldThatNoWorkerRuns(t *testing.T) {
	inRig(t, 0, func(t *testing.T, r *rig) {
		time.Sleep(time.Second)
		if why := r.join("new", false).closed(signalpb.Error_CODE_UNAVAILABLE); why.GetMessage() != "no media server can be reached" {
			t.Errorf("the join was told %q", why.GetMessage())
		}
	})
}

func TestAJoinOfARunningRoomIsToldThatNoWorkerRuns(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.enter("running", 1)
		r.workers[0].kill()
		r.store.mu.Lock()
		r.store.workers = nil
		r.store.publish(&clusterpb.Directory{WorkersGone: []uint64{r.workers[0].who.GetId()}})
		r.store.mu.Unlock()
		told := r.join("running", false).until(func(m *signalpb.ServerMessage) bool { return m.GetWaiting() != nil })
		if message := told.GetWaiting().GetMessage(); message != "no media server can be reached" {
			t.Errorf("the join was told %q", message)
		}
	})
}

func TestARepeatWhoseTokenCannotBeVerifiedIsToldThatAnEarlierTryMayGetIn(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		for _, repeat := range []bool{false, true} {
			c := r.dial()
			c.join("not a token", repeat)
			if why := c.closed(signalpb.Error_CODE_UNAUTHENTICATED); strings.Contains(why.GetMessage(), "an earlier try") != repeat {
				t.Errorf("with retry set to %v, the join was told %q", repeat, why.GetMessage())
			}
		}
	})
}

// A gateway cannot ask a room anything for a token that it cannot verify, so its answer is not final.
func TestAJoinThatMayCommitIsNotRefusedForItsRetiredKey(t *testing.T) {
	inRig(t, 1, func(t *testing.T, r *rig) {
		r.store.version.Store(version.Current)
		time.Sleep(time.Second)
		first := r.join("r", false)
		r.workers[0].next() // The owner has this copy, and has yet to decide it.

		repeat := r.repeatWithRetiredKey(t, first, "r")
		asked := r.workers[0].nextAttach()
		if attach := asked.GetAttach(); !attach.GetUnverified() || attach.GetAdmission() != nil || attach.GetExpired().GetParticipant() != nil {
			t.Fatalf("the owner is sent %v", attach)
		}
		asked.accept(7)
		if got := repeat.next(); got.GetAttached().GetParticipant() != 7 {
			t.Errorf("the repeat of a join that has got in is told %v", got)
		}

		if m, _ := r.repeatWithRetiredKey(t, first, "other").receive(); !m.GetClosed().GetUndecided() {
			t.Errorf("a repeat that finds no room is told %v", m)
		}
		if !r.store.refusesJoin.Load() {
			t.Error("the store was not told of that refusal, so the first try could make the room")
		}
	})
}

func (r *rig) repeatWithRetiredKey(t *testing.T, first *caller, room string) *caller {
	retired := token.Key{ID: "retired", Secret: []byte(rand.Text() + rand.Text())}
	signed, err := token.Sign(retired, token.Claims{Room: room, Identity: "ada", Expires: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	repeat := r.dial()
	repeat.secret = first.secret
	repeat.join(signed, true)
	return repeat
}

func TestNoClientCanUseTheSecretInASessionsURL(t *testing.T) {
	inRig(t, 1, func(_ *testing.T, r *rig) {
		c := r.dial()
		copy(c.secret, "delegate")
		c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Resume{Resume: &signalpb.Resume{Room: "r", Participant: 1, Secret: c.secret}}})
		c.closed(signalpb.Error_CODE_INVALID)
	})
}
