package rtc

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sdp"
)

// This file says how LiveKit's SDKs differ, by their sources. Those for phones cannot be run in the tests, so habits_test.go plays their habits.

// sdks has the names of LiveKit's SDKs, by their numbers.
var sdks = []string{"", "js", "swift", "android", "flutter", "go", "unity", "reactnative", "rust", "python", "cpp", "unityweb", "node", "unreal", "esp32", "dotnet"}

const (
	goSDK = 5
	// From this protocol on, a client reads in a leave what it is to do next.
	protocolWithNext = 13
	// nativeHandOver is twice the longest that the Rust SDK was seen to take over a packet, on an overloaded machine.
	nativeHandOver = 500 * time.Millisecond
	// numberMemory is a little less than the 30 s for which an SDK keeps the number of a sender's last packet.
	numberMemory = 25 * time.Second
)

// sdk returns nothing for a number that is newer than this build.
func (h *hello) sdk() string {
	if number := uint(h.GetClient().GetSdk()); number < uint(len(sdks)) {
		return sdks[number]
	}
	return ""
}

func (h *hello) sdkIsAtLeast(release ...int) bool {
	own := make([]int, 3)
	_, _ = fmt.Sscanf(h.GetClient().GetVersion(), "%d.%d.%d", &own[0], &own[1], &own[2]) // What cannot be read counts as old.
	return slices.Compare(own, release) >= 0
}

// onRust reports that the client is built on the Rust SDK.
func (h *hello) onRust() bool {
	return slices.Contains([]string{"unity", "rust", "python", "cpp", "node", "unreal", "dotnet"}, h.sdk())
}

// onJS reports that the client is built on livekit-client.
func (h *hello) onJS() bool {
	return slices.Contains([]string{"js", "reactnative", "unityweb"}, h.sdk())
}

// settles reports that the client joins again if it is asked to resume within settleTime of doing so, as the Swift SDK and those built on the Rust SDK may.
func (h *hello) settles() bool {
	return h.onRust() || h.sdk() == "swift"
}

// understandsResume reports that the client can be asked to resume. An older one takes that for the end of its call.
func (h *hello) understandsResume() bool { return h.GetClient().GetProtocol() >= protocolWithNext }

// resumesWhenAsked reports that the client is known to give its socket up by itself then. Until it does, its offers can still be answered.
func (h *hello) resumesWhenAsked() bool {
	return h.understandsResume() && (h.onJS() || h.onRust() || h.sdk() == "go")
}

// ignoresCloseFrame reports that the client notices only the end of its TCP connection, and stops reading at a Close frame.
func (h *hello) ignoresCloseFrame() bool { return h.sdk() == "android" }

// showsNewestToken reports that each attempt to resume has the last token that the client was sent. Others keep one for a series of attempts.
func (h *hello) showsNewestToken() bool { return h.onJS() || h.sdk() == "go" }

// syncsChoices reports that the client's sync lists the tracks that its app has chosen. Others list those that have arrived.
func (h *hello) syncsChoices() bool {
	switch h.sdk() {
	case "android":
		return h.sdkIsAtLeast(2, 23, 2)
	case "swift":
		return h.sdkIsAtLeast(2, 10, 2)
	}
	return h.onJS() || h.onRust()
}

// syncsDisabled reports that the client's sync lists the tracks that its app has disabled.
func (h *hello) syncsDisabled() bool { return h.onJS() || h.sdk() == "go" || h.sdk() == "flutter" }

// noticesIdleSections reports that the client ends a subscription once its section is idle. Others
// go on taking whatever comes there for that track, until it is unpublished or their app unsubscribes.
func (h *hello) noticesIdleSections() bool { return h.onJS() || h.sdk() == "go" }

// offersWhenAsked reports that the client knows the request for an offer. That came with single peer connections.
func (h *hello) offersWhenAsked() bool {
	return !h.twoConnections || h.onJS() && h.sdkIsAtLeast(2, 15, 9)
}

// handOverTime is how long after acknowledging a packet the client may still take a message of its socket first. Nothing acknowledges that step.
func (h *hello) handOverTime() time.Duration {
	if h.onJS() || h.sdk() == "go" || h.sdk() == "" {
		return 0
	}
	return nativeHandOver
}

// restartsDTLS reports that the client makes a new handshake when a description has a new fingerprint. Only libwebrtc does.
func (h *hello) restartsDTLS() bool {
	return !h.firefox && !slices.Contains([]string{"", "go", "esp32"}, h.sdk())
}

// keepsPackets reports that at a resume the client can repeat packets which its SCTP has already sent.
func (h *hello) keepsPackets() bool { return h.sdk() == "swift" || h.sdk() == "android" }

// player says whether the client decodes whichever codec comes. An app of server-sdk-go picks one depacketizer for a track.
func (h *hello) player() sdp.Player {
	if h.GetClient().GetSdk() == goSDK {
		return sdp.OneCodec
	}
	return sdp.FollowsCodecs
}
