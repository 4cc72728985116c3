package main

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/backup"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// writeMadeUpBackup writes locked rooms with random names, and 100 bytes of metadata each.
func writeMadeUpBackup(b *testing.B, path string, rooms int) {
	file, err := os.Create(path)
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	_, err = backup.Write(b.Context(), func(_ context.Context, _, _ string, _, out proto.Message) error {
		part := out.(*adminpb.BackupPart)
		part.Source = &adminpb.BackupSource{Store: 1, Taken: timestamppb.Now()}
		for ; rooms > 0 && len(part.Rooms) < 1000; rooms-- {
			saved := &adminpb.SavedRoom{Metadata: rand.Text() + rand.Text() + rand.Text() + rand.Text()[:22], Policy: &signalpb.Policy{Locked: new(true)}}
			part.Rooms = append(part.Rooms, &adminpb.BackupRoom{Name: rand.Text(), Saved: saved})
		}
		if rooms > 0 {
			part.NextPage = "next"
		}
		return nil
	}, file)
	if err != nil {
		b.Fatal(err)
	}
}

func BenchmarkBackupOfAMillionRooms(b *testing.B) {
	folder := b.TempDir()
	timed := func(c *cluster.Cluster, command, file string) float64 {
		began := time.Now()
		output, err := c.Command(command, filepath.Join(folder, file), "--gateway", c.Process("g1").URL(), "--credentials", c.Credentials(credentials.Admin)).CombinedOutput()
		if err != nil {
			b.Fatalf("%v\n%s", err, output)
		}
		b.Logf("%s", output)
		return time.Since(began).Seconds()
	}
	start := func() *cluster.Cluster {
		return clustertest.Start(b, cluster.Config{StoreNodes: 3, Gateways: 1, Workers: 1})
	}
	writeMadeUpBackup(b, filepath.Join(folder, "made-up"), 1_000_000)
	full := start()
	timed(full, "restore", "made-up")
	for b.Loop() {
		file := rand.Text()
		b.ReportMetric(timed(full, "backup", file), "s/backup")
		b.ReportMetric(timed(start(), "restore", file), "s/restore")
	}
}
