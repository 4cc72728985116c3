package standstill

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

const stopped = 300 * time.Millisecond

// halt stops a control for a time, as a hypervisor would.
func halt(t *testing.T, c *child, meanwhile func()) {
	t.Helper()
	if err := c.cmd.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	time.Sleep(stopped)
	meanwhile()
	if err := c.cmd.Process.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheTimeSinceTheWatchBeganCounts(t *testing.T) {
	w, later := Watch(t), &Watcher{t: t}
	children, _ := sleepers() // Watch has reported any error.
	if len(children) == 0 {
		t.Skip("real-time priority is refused")
	}
	halt(t, children[0], func() { later.began = time.Now() })
	if total := w.Total(); total < stopped-2*least || total > time.Since(w.began) {
		t.Errorf("a stop of %v measured %v", stopped, total)
	}
	if total := later.Total(); total > time.Since(later.began) {
		t.Errorf("a watch that began at its end measured %v", total)
	}
}

func TestTheStopsOfSeveralCoresDoNotAddUp(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	cores := Spans{0: {{at(0), at(3)}}, 1: {{at(3), at(5)}, {at(6), at(7)}}, 2: {{at(8), at(20)}}}
	if total := Total(cores.Within(at(1), at(10))); total != 3*time.Second {
		t.Errorf("the worst core lost %v", total)
	}
}

// twoProbers returns the ends of a path, once they have heard each other.
func twoProbers(t *testing.T) (probers [2]*Prober) {
	t.Helper()
	var addresses [2]netip.AddrPort
	for i := range addresses {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		addresses[i] = socket.LocalAddr().(*net.UDPAddr).AddrPort()
		socket.Close()
	}
	for i := range probers {
		p, err := Paths{Host: i, Listen: addresses[i], Peers: map[int]netip.AddrPort{1 - i: addresses[1-i]}}.Start()
		if err != nil {
			t.Fatal(err)
		} else if p == nil {
			t.Skip("real-time priority is refused")
		}
		t.Cleanup(p.Close)
		probers[i] = p
	}
	time.Sleep(stopped)
	return probers
}

func TestAProberNotesItsPeersSilence(t *testing.T) {
	probers := twoProbers(t)
	from := time.Now()
	halt(t, probers[1].child, func() {})
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(nap) {
		silences, _, err := probers[0].Measured()
		if total := Total(silences.Within(from, time.Now())); total >= stopped-2*least && len(silences[1]) > 0 {
			return
		} else if err != nil || time.Now().After(deadline) {
			t.Fatalf("a stop of %v measured %v: %v", stopped, total, err)
		}
	}
}

// The path went on working, and the control of the core is there to say who else stood still.
func TestAProbersOwnStopIsNoSilenceOfThePath(t *testing.T) {
	probers := twoProbers(t)
	w := Watch(t)
	halt(t, probers[0].child, func() {})
	time.Sleep(stopped)
	silences, _, err := probers[0].Measured()
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range silences.Within(w.began, time.Now()) {
		if silent := s.To.Sub(s.From); silent >= stopped-2*least {
			w.Missed("its own stop of %v counted as a silence of %v", stopped, silent)
		}
	}
}

type complaints struct{ errors, logs int }

func (*complaints) Helper()                 {}
func (c *complaints) Errorf(string, ...any) { c.errors++ }
func (c *complaints) Logf(string, ...any)   { c.logs++ }

func TestAMissIsAFailureUnlessACoreLostOverAFiftiethOfTheTime(t *testing.T) {
	children, err := sleepers()
	if len(children) == 0 {
		t.Skip("real-time priority is refused", err)
	}
	var noisy, quiet complaints
	w := Watch(&noisy)
	halt(t, children[0], func() {})
	w.Missed("a gap")
	(&Watcher{t: &quiet, began: time.Now().Add(-time.Hour)}).Missed("a gap")
	if noisy != (complaints{logs: 1}) || quiet != (complaints{errors: 1}) {
		t.Errorf("a stop in a moment gave %+v, and one in an hour %+v", noisy, quiet)
	}
}
