package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The paths that `lantern backup` and `lantern restore` call. They are not for apps.
const (
	BackupPath       = "/v1/backup"
	BackupStoredPath = "/v1/backup/stored"
	RestorePath      = "/v1/restore"
)

// isBulky reports whether a path's answers are protobuf for whoever accepts that. JSON would take most of a backup's time.
func isBulky(path string) bool {
	path, _, _ = strings.Cut(path, "?")
	return path == BackupPath || path == RestorePath
}

const binaryType = "application/x-protobuf"

// takesBinary is false for the commands of version 6.
func (c *call) takesBinary() bool { return isBulky(c.URL.Path) && c.Header.Get("Accept") == binaryType }

const (
	// A part has the removals of up to logsInPart logs, of which logsAtOnce are read at a time.
	logsInPart, logsAtOnce = 256, 4
	// removalsInRoom keeps each BackupRoom well within the body of a call.
	removalsInRoom = 100
)

var lastBackup = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "lantern_gateway_last_backup_timestamp_seconds", Help: "When a backup through this gateway was last stored, or 0.",
})

func (c *call) noteBackup() (*adminpb.BackupStored, error) {
	lastBackup.SetToCurrentTime()
	return new(adminpb.BackupStored), nil
}

// backupPage is a place in a backup, which has each shard's saved rooms and then its logs.
type backupPage struct {
	shard  int
	inLogs bool
	// from is a page of saved rooms, or the name of the last log that was read.
	from string
}

func (p backupPage) String() string { return fmt.Sprintf("%d-%t-%s", p.shard, p.inLogs, p.from) }

func (c *call) readBackupPage() (page backupPage, err error) {
	if !c.query.Has("page") {
		return page, nil
	}
	if words := strings.SplitN(c.query.Get("page"), "-", 3); len(words) == 3 {
		page.shard, err = strconv.Atoi(words[0])
		page.inLogs, page.from = words[1] == "true", words[2]
		if err == nil && page.shard >= 0 && page.shard < c.Store.Count() {
			return page, nil
		}
	}
	return page, refusal(signalpb.Error_CODE_INVALID, "page must be the next_page of an earlier answer")
}

func (c *call) backUp() (*adminpb.BackupPart, error) {
	page, err := c.readBackupPage()
	if err != nil {
		return nil, err
	}
	leader := c.Store.LastHeartbeat(page.shard)
	if err := c.Store.Outage(page.shard); err != nil || leader == nil {
		return nil, refusal(signalpb.Error_CODE_UNAVAILABLE, "shard %d cannot be read now", page.shard)
	}
	taken := timestamppb.New(time.UnixMicro(c.Store.Time(page.shard).Microseconds()))
	part := &adminpb.BackupPart{Source: &adminpb.BackupSource{Store: leader.GetStore(), Era: leader.GetEra(), Taken: taken}}
	if leader.GetClusterVersion() >= version.RestoreDates {
		part.Source.Generation = leader.GetGeneration()
	}
	read := c.backUpSaved
	if page.inLogs {
		read = c.backUpLogs
	}
	next, err := read(page, part)
	if next.shard < c.Store.Count() {
		part.NextPage = next.String()
	}
	return part, err
}

func (c *call) backUpSaved(page backupPage, into *adminpb.BackupPart) (next backupPage, err error) {
	from, _ := strconv.ParseUint(page.from, 10, 32) // The first page has no number.
	listed, err := c.savedFrom(page.shard, uint32(from))
	if err == nil {
		err = c.dropPassedOn(listed, page.shard, uint32(from))
	}
	for _, stored := range listed.GetSaved() {
		saved := storedRoom(stored)
		saved.Name = ""
		into.Rooms = append(into.Rooms, &adminpb.BackupRoom{Name: stored.GetRoom(), Saved: saved, SavedUs: stored.GetSaved().GetTimeline().GetSavedUs()})
	}
	if listed.GetSavedNext() == 0 {
		return backupPage{shard: page.shard, inLogs: true}, err
	}
	return backupPage{shard: page.shard, from: fmt.Sprint(listed.GetSavedNext())}, err
}

func (c *call) backUpLogs(page backupPage, into *adminpb.BackupPart) (next backupPage, err error) {
	question := &clusterpb.Inspect{WithRooms: true, WithEnded: true}
	reply, err := c.askShard(c.Context(), page.shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: question}})
	if err != nil {
		return next, err
	}
	var logs []string
	for _, log := range reply.GetShard().GetRooms() {
		if log.GetRoom() > page.from {
			logs = append(logs, log.GetRoom())
		}
	}
	found, err := readInTime(logs[:min(len(logs), logsInPart)], c.removalsOf)
	into.Rooms = slices.Concat(found...)
	if err != nil || len(found) == len(logs) {
		return backupPage{shard: page.shard + 1}, err
	}
	return backupPage{shard: page.shard, inLogs: true, from: logs[len(found)-1]}, nil
}

// readInTime returns what it has read of the first logs, up to one that fails, or until half of a call's time has gone.
// It fails only if that is none, so every call makes progress however far off the store is.
func readInTime(logs []string, read func(string) ([]*adminpb.BackupRoom, error)) ([][]*adminpb.BackupRoom, error) {
	found, failures := make([][]*adminpb.BackupRoom, len(logs)), make([]error, len(logs))
	reads, going := errgroup.WithContext(context.Background())
	reads.SetLimit(logsAtOnce)
	began := time.Now()
	for i, log := range logs {
		failed := going.Err() != nil
		reads.Go(func() error {
			if failed || time.Since(began) > callTimeout/2 {
				failures[i] = context.DeadlineExceeded
				return nil
			}
			found[i], failures[i] = read(log)
			return failures[i]
		})
	}
	err := reads.Wait()
	switch first := slices.IndexFunc(failures, func(err error) bool { return err != nil }); first {
	case -1:
		return found, nil
	case 0:
		return nil, cmp.Or(err, failures[0])
	default:
		return found[:first], nil
	}
}

func (c *call) removalsOf(name string) (rooms []*adminpb.BackupRoom, err error) {
	log, err := c.read(c.Context(), &clusterpb.Read{Room: name, WithSnapshot: true, WithoutHistory: true})
	if errors.Is(err, ErrNoRoom) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	state, err := replica.Load(log)
	if err != nil {
		return nil, fmt.Errorf("room %q: %w", name, err)
	}
	for removals := range slices.Chunk(state.RemovalsInForce(c.clock(name)), removalsInRoom) {
		kept := &adminpb.BackupRoom{Name: name, LogId: state.LogID()}
		for _, removal := range removals {
			encoded, _ := proto.Marshal(removal) // It was decoded from a log.
			kept.Removals = append(kept.Removals, encoded)
		}
		rooms = append(rooms, kept)
	}
	return rooms, nil
}
