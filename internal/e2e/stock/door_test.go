//go:build faults

package stock

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"sync/atomic"
)

var (
	udpCandidate = regexp.MustCompile(`(?i)(a=candidate:\S+ 1 udp \d+) (\S+) (\d+)`)
	tcpCandidate = regexp.MustCompile(`(?i)a=candidate:\S+ 1 tcp .*\n`)
)

const fromClient, fromRelay = 1, 2

// door stands between one client and the servers, and shuts before one flight of its DTLS handshake.
type door struct {
	url string
	// flight counts from 1, and lose says that its datagrams are dropped while the door is shut, and not held.
	flight int32
	lose   bool
	// flights counts the handshake's changes of direction.
	flights, lastSide atomic.Int32
	opened            <-chan struct{}
}

func (d *door) reached() bool { return d.flights.Load() >= d.flight }

// addDoor has a client's offer answered with the door's address in place of the relay's.
func (s *studio) addDoor(d *door) *door {
	gateway, err := url.Parse(s.gateway(0).URL())
	s.check(err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = func(r *http.Response) error {
		answer, err := io.ReadAll(r.Body)
		if found := udpCandidate.FindSubmatch(answer); found != nil {
			near := s.listen(d, netip.MustParseAddrPort(fmt.Sprintf("%s:%s", found[2], found[3])))
			answer = udpCandidate.ReplaceAll(tcpCandidate.ReplaceAll(answer, nil), fmt.Appendf(nil, "$1 $2 %d", near.Port))
		}
		r.Body = io.NopCloser(bytes.NewReader(answer))
		r.Header.Set("Content-Length", strconv.Itoa(len(answer)))
		return err
	}
	front := httptest.NewServer(proxy)
	s.Cleanup(front.Close)
	d.url = front.URL
	return d
}

// listen serves the first of a client's addresses that is heard from.
func (s *studio) listen(d *door, relay netip.AddrPort) *net.UDPAddr {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: relay.Addr().AsSlice()})
	if err != nil {
		panic(err)
	}
	s.Cleanup(func() { _ = socket.Close() })
	go func() {
		var client netip.AddrPort
		for {
			datagram := make([]byte, 1500)
			n, from, err := socket.ReadFromUDPAddrPort(datagram)
			if err != nil {
				return
			}
			if !client.IsValid() {
				client = from
			}
			switch from {
			case client:
				d.pass(fromClient, datagram[:n], func() { _, _ = socket.WriteToUDPAddrPort(datagram[:n], relay) })
			case relay:
				d.pass(fromRelay, datagram[:n], func() { _, _ = socket.WriteToUDPAddrPort(datagram[:n], client) })
			}
		}
	}()
	return socket.LocalAddr().(*net.UDPAddr)
}

func (d *door) pass(side int32, datagram []byte, send func()) {
	isHandshake := datagram[0] == 20 || datagram[0] == 22
	turned := isHandshake && !d.reached() && d.lastSide.Swap(side) != side
	if turned {
		d.flights.Add(1)
	}
	select {
	case <-d.opened:
	default:
		if isHandshake && d.reached() {
			// ffmpeg cannot bear a flight that comes twice.
			if isCopy := side == fromRelay && !turned; !d.lose && !isCopy {
				go func() { <-d.opened; send() }()
			}
			return
		}
	}
	send()
}
