package member

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

const (
	heartbeatMs   = 20
	electionTicks = 10
	// snapshotEvery bounds how many entries a restarted node reads to find its
	// log's end, and how many files of that log are deleted at once.
	snapshotEvery = 500
	// entriesKept stay in memory, for a node that has just copied the database to
	// catch up from: 10 s of them at the peak. One that needs more is sent the database again.
	entriesKept = 2000

	// etcd applies nothing while it writes its database out or compacts it, so both
	// go in small steps. Its defaults are meant for far smaller values than a batch.
	flushEvery     = 25 * time.Millisecond
	compactionStep = 32
	// purgeEvery replaces etcd's 30 s. At the peak that deletes 750 MB of log at
	// once, and every sync on the disk waits for it.
	purgeEvery = time.Second

	maxTxnOps = 10_000
	// maxRequestBytes is far above any batch that workers cause: one that etcd refused would end a term.
	maxRequestBytes = 64 << 20
)

// run is the life of one etcd, under one ID.
type run struct {
	etcd    *etcdserver.EtcdServer
	handler http.Handler
	origin  origin
	// base is the index that the database had at the start.
	base    uint64
	trusted *x509.CertPool
	// open is held to begin a read of the database, and taken for good to stop:
	// etcd ends the process over a read that begins too late.
	open sync.RWMutex
	// silences counts the surveys that found no leader, and waited in vain for a peer.
	silences atomic.Uint64
	// members is the last list read from etcd, which may hold its own locked while it waits for the disk.
	members atomic.Pointer[raftMembers]
	// fetched counts the bytes of database that peers have sent for this run.
	fetched atomic.Int64
	// receipts has a key for each that peers have left here.
	receipts sync.Map
}

type etcdMember = membership.Member

// newEtcdMember keeps the turn in the URL's user, which is never sent. That also
// gets past etcd's rule that no two members share a URL.
func newEtcdMember(s raftMember, address string) *etcdMember {
	peer := (&url.URL{Scheme: "https", User: url.User(strconv.Itoa(s.Turn)), Host: address}).String()
	return &etcdMember{
		ID:             types.ID(s.ID),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peer + addressChecksum(s.Name, peer)}, IsLearner: !s.Voter},
		Attributes:     membership.Attributes{Name: s.Name},
	}
}

// addressChecksum goes in the URL's fragment, which is never sent either.
func addressChecksum(name, peer string) string {
	return fmt.Sprintf("#crc=%08x", checksumOf([]byte(name+" "+peer)))
}

// addressIntact can only parse the address of a member that a build without checksums added.
func addressIntact(member *etcdMember) bool {
	peer, _, summed := strings.Cut(member.PeerURLs[0], "#")
	_, err := types.NewURLs([]string{peer})
	return err == nil && (!summed || member.PeerURLs[0] == peer+addressChecksum(member.Name, peer))
}

func raftMemberOf(member *etcdMember) raftMember {
	user, rest, _ := strings.Cut(strings.TrimPrefix(member.PeerURLs[0], "https://"), "@")
	address, _, _ := strings.Cut(rest, "#")
	turn, _ := strconv.Atoi(user)
	return raftMember{ID: uint64(member.ID), Name: member.Name, Address: address, Voter: !member.IsLearner, Turn: turn}
}

// startEtcd shows the node as running only once it has applied its whole log,
// so that a peer who copies its database gets all of it.
func (m *Member) startEtcd(ctx context.Context, copied replica, from origin) error {
	r := &run{origin: from, base: copied.base, trusted: m.cfg.Credentials.Trusted()}
	if err := m.tlsFiles.refresh(); err != nil {
		return fmt.Errorf("passing the credentials to etcd: %w", err)
	}
	r.fetched.Store(copied.fetched)
	logger := m.data.logger
	urls, err := types.NewURLs([]string{"https://" + m.cfg.Peers[m.cfg.Name]})
	if err != nil {
		return err
	}
	r.etcd, err = etcdserver.NewServer(config.ServerConfig{
		Name:                       m.cfg.Name,
		DataDir:                    copied.dir,
		PeerURLs:                   urls,
		PeerTLSInfo:                m.tlsFiles.info(),
		TickMs:                     heartbeatMs,
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		MaxLearners:                2 * len(m.names),
		SnapshotCount:              snapshotEvery,
		SnapshotCatchUpEntries:     entriesKept,
		MaxSnapFiles:               2,
		BackendBatchInterval:       flushEvery,
		CompactionBatchLimit:       compactionStep,
		MaxTxnOps:                  maxTxnOps,
		MaxRequestBytes:            maxRequestBytes,
		// A quota's alarm would stop every write until somebody cleared it by hand.
		QuotaBackendBytes:    -1,
		BackendFreelistType:  bbolt.FreelistMapType,
		WarningApplyDuration: time.Second,
		Logger:               logger,
		ServerFeatureGate:    features.NewDefaultServerFeatureGate(m.cfg.Name, logger),
	})
	if err != nil {
		return fmt.Errorf("starting etcd: %w", err)
	}
	r.handler = etcdhttp.NewPeerHandler(logger, r.etcd)
	r.etcd.Start()
	r.readMembers()
	r.etcd.GoAttach(func() { r.purgeLog(logger) })
	r.etcd.GoAttach(func() { m.timeDisk(r.etcd) })
	r.etcd.GoAttach((&slowQuorum{Member: m, etcd: r.etcd}).run)
	r.etcd.GoAttach(func() { m.scrubNowAndThen(r) })
	for max(r.etcd.AppliedIndex(), copied.base) < copied.last {
		if !pause(ctx, time.Millisecond) {
			r.etcd.HardStop()
			return ctx.Err()
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.run, m.self.Phase, m.self.Disk = r, running, evidence{lineage: from.lineage}
	return nil
}

func (r *run) readMembers() (members raftMembers) {
	for _, member := range r.etcd.Cluster().Members() {
		members = append(members, raftMemberOf(member))
	}
	r.members.Store(&members)
	return members
}

// nameOf returns "" for an ID that is no member's. It never waits for the disk.
func (r *run) nameOf(id uint64) string {
	for _, s := range *r.members.Load() {
		if s.ID == id {
			return s.Name
		}
	}
	return ""
}

// purgeLog deletes the write-ahead files that etcd has released, until it stops.
func (r *run) purgeLog(logger *zap.Logger) {
	done, failed := fileutil.PurgeFileWithDoneNotify(logger, r.etcd.Cfg.WALDir(), "wal", 2, purgeEvery, r.etcd.StoppingNotify())
	<-done
	if len(failed) > 0 {
		logger.Fatal("cannot delete old log files", zap.Error(<-failed)) // As etcd does: the disk would fill.
	}
}

func (m *Member) stopEtcd() {
	m.mu.Lock()
	r := m.run
	m.run, m.self.Phase = nil, busy
	m.mu.Unlock()
	if r != nil {
		r.open.Lock()
		r.etcd.HardStop()
	}
}

// etcdLogger passes on errors only: etcd warns at length of every absent peer.
func etcdLogger(log *slog.Logger, onDiskFull func()) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " "})
	sink := slog.NewLogLogger(log.With("from", "etcd").Handler(), slog.LevelError).Writer()
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(sink), zapcore.ErrorLevel),
		zap.WithFatalHook(lastWords{onDiskFull, zapcore.WriteThenFatal}), zap.WithPanicHook(lastWords{onDiskFull, zapcore.WriteThenPanic}))
}
