package store

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Each hello has the fields that its release sends.
func TestOlderServersAreRefusedByNameAsEarlyAsTheyCanBeToldApart(t *testing.T) {
	worker := &logpb.Worker{Id: 1, Name: "w1"}
	for _, c := range []struct {
		hello *clusterpb.Hello
		name  string
		// refusedFrom is the lowest cluster version that refuses it.
		refusedFrom uint32
	}{
		{&clusterpb.Hello{Worker: worker, Version: 1}, "worker w1", version.Previous},
		{&clusterpb.Hello{Worker: worker, Version: 2}, "worker w1", version.Previous},
		{&clusterpb.Hello{Worker: worker, Version: 3}, "worker w1", version.Previous},
		{&clusterpb.Hello{Gateway: "g1/ABCDEFGH"}, "gateway g1", version.Previous},
		{&clusterpb.Hello{Node: "s2"}, "store node s2", version.Previous},
		{&clusterpb.Hello{Worker: worker, Version: 4}, "worker w1", version.Previous},
		{&clusterpb.Hello{Worker: worker, Version: 5}, "worker w1", version.Previous},
		{&clusterpb.Hello{Worker: worker, Version: 6}, "worker w1", version.Current},
		{&clusterpb.Hello{Gateway: "g1/ABCDEFGH", Version: 6}, "gateway g1", version.Current},
		{&clusterpb.Hello{Node: "s2", Version: 6}, "store node s2", version.Current},
		{&clusterpb.Hello{Worker: worker, Version: version.Current}, "worker w1", version.Current + 1},
	} {
		for _, committed := range []uint32{version.Previous, version.Current} {
			err := checkVersion(committed, c.hello)
			if (err != nil) != (committed >= c.refusedFrom) || err != nil && !strings.HasPrefix(err.Error(), c.name+" is too old") {
				t.Errorf("at version %d, {%v} gets: %v", committed, c.hello, err)
			}
		}
	}
}

func TestAShardWithoutAListHoldsProcessesToItsPosition(t *testing.T) {
	header := &roomlog.Header{Shard: 1, Shards: 2}
	for hello, refused := range map[*clusterpb.Hello]bool{{Shard: 1, Shards: 2}: false, {}: false, {Shards: 1}: true, {Shards: 2}: true, {Shard: 1, Shards: 3}: true} {
		if err := checkPosition(header, hello); (err != nil) != refused {
			t.Errorf("{%v} gets: %v", hello, err)
		}
	}
}

func TestAGatewayOfTheFirstTwoReleasesIsKnownByItsHandshake(t *testing.T) {
	s, _ := startLocal(t, 1, 0)
	s.populate(1, 0)
	conn := must(tls.Dial("tcp", s.addresses[0], s.credentials[credentials.Gateway].ClientTLS(credentials.Store)))
	defer conn.Close()
	// It states this build's version here, so that only the handshake can give it away.
	hello := must(proto.Marshal(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Hello{Hello: &clusterpb.Hello{Gateway: "g1", Shards: 1, Version: version.Current}}}))
	must(conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(hello))), hello...)))
	check(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	answer := make([]byte, 1<<10)
	if n := must(conn.Read(answer)); !bytes.Contains(answer[:n], []byte("gateway g1 is too old")) {
		t.Errorf("it is sent %q", answer[:n])
	}
}

func TestAServerThatHasGoneSilentNoLongerHoldsUpAnUpgrade(t *testing.T) {
	live, dead := &peer{}, &peer{}
	live.Hello, dead.Hello = &clusterpb.Hello{Gateway: "live"}, &clusterpb.Hello{Gateway: "dead"}
	live.unanswered.Store(int32(2 * time.Second / keepaliveEvery))
	dead.unanswered.Store(int32(6 * time.Second / keepaliveEvery))
	linked := &peers{all: map[*peer]struct{}{live: {}, dead: {}}}
	if got := linked.hellos(); len(got) != 1 || got[0] != live.Hello {
		t.Errorf("the servers that count are %v", got)
	}
}

func TestAnOperatorIsToldToStopOnlyWhatThenNoLongerCounts(t *testing.T) {
	hellos := []*clusterpb.Hello{{Gateway: "g1"}, {Node: "s2"}, {Node: "s4"}}
	const want = "upgrade or stop gateway g1, the unlisted store node s4, and upgrade store node s2, " +
		"store node s3 (it does not answer: start it with the new build, or replace it)"
	if got := admin.UpgradeAdvice(nameOlder("s1", hellos, []member.Node{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}})); got != want {
		t.Errorf("the advice is %q", got)
	}
}
