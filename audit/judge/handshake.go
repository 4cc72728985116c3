package judge

import (
	"encoding/binary"

	"github.com/lanternwork/lantern/audit/record"
)

const (
	dtlsChangeCipher, dtlsHandshake = 20, 22
	dtlsHeader                      = 13
	clientHello                     = 1
)

// handshake follows a client's DTLS flights. Workers have the keys from her last flight on, and she may never get them.
type handshake struct {
	begun bool
	// awaitsKeys holds from a last flight until she has keys, and lastSent only until she begins again.
	awaitsKeys, lastSent bool
	// unopened has what no key has opened since this handshake's last flight.
	unopened []record.Entry
}

// sent takes each datagram of hers.
func (h *handshake) sent(d []byte) {
	for len(d) > dtlsHeader && d[0] == dtlsHandshake {
		inTheClear := binary.BigEndian.Uint16(d[3:]) == 0
		if inTheClear && d[dtlsHeader] == clientHello {
			h.begun, h.lastSent, h.unopened = true, false, nil
		}
		d = d[min(dtlsHeader+int(binary.BigEndian.Uint16(d[dtlsHeader-2:])), len(d)):]
	}
	if h.begun && len(d) > dtlsHeader && d[0] == dtlsChangeCipher {
		h.awaitsKeys, h.lastSent = true, true
	}
}

// excuses reports whether a packet that no key opens may have those of an unfinished handshake.
func (h *handshake) excuses(e record.Entry) bool {
	if h.lastSent {
		h.unopened = append(h.unopened, e)
	}
	return h.awaitsKeys
}

// end takes the news that she has the keys. It returns the packets that those should have opened.
func (h *handshake) end() []record.Entry {
	unopened := h.unopened
	*h = handshake{}
	return unopened
}
