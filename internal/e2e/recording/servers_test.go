//go:build faults

package recording

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/recorder/storage"
)

// server is an installed program that runs in a folder of its own, until the test ends.
type server struct {
	testing.TB
	folder  string
	command []string
	cmd     *exec.Cmd
}

// serve takes the program from .tools, unless a variable with its name in capitals names another.
func serve(t testing.TB, program string, args ...string) *server {
	path, err := filepath.Abs(filepath.Join("../../../.tools", program))
	check(t, err)
	s := &server{TB: t, folder: t.TempDir(), command: append([]string{cmp.Or(os.Getenv(strings.ToUpper(filepath.Base(program))), path)}, args...)}
	s.start()
	t.Cleanup(func() {
		s.kill()
		if text, _ := os.ReadFile(filepath.Join(s.folder, "log")); t.Failed() {
			fmt.Fprintf(t.Output(), "%s printed:\n%s\n", program, text[max(len(text)-1500, 0):])
		}
	})
	return s
}

func (s *server) start() {
	log, err := os.Create(filepath.Join(s.folder, "log"))
	check(s, err)
	defer log.Close()
	s.cmd = exec.Command(s.command[0], s.command[1:]...)
	s.cmd.Dir, s.cmd.Stdout, s.cmd.Stderr, s.cmd.Env = s.folder, log, log, append(os.Environ(), "TMPDIR="+s.folder)
	check(s, s.cmd.Start())
}

func (s *server) kill() { _, _ = s.cmd.Process.Kill(), s.cmd.Wait() }

const bucketName, accessKey, bucketSecret = "meetings", "recorder", "the-secret-of-the-bucket"

// bucket is one in a SeaweedFS of its own.
type bucket struct {
	*server
	config storage.BucketConfig
	client *minio.Client
}

func newBucket(t testing.TB) *bucket {
	endpoint := clustertest.FreeAddress(t)
	users := fmt.Sprintf(`{"identities": [{"name": "recorder", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, bucketSecret)
	args := strings.Fields(fmt.Sprintf(`-logtostderr server -dir . -ip 127.0.0.1 -master.telemetry=false -master.peers none -master.electionTimeout 1s -master.volumeSizeLimitMB 512 -volume.max 32 -volume.minFreeSpace 0
		-filer.localSocket filer.sock -s3 -s3.localSocket s3.sock -s3.port.iceberg 0 -s3.port %d -s3.config %s`, endpoint.Port(), write(t, "users.json", users)))
	for port := range strings.FieldsSeq("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc") {
		number := clustertest.FreeAddress(t).Port()
		args = append(args, fmt.Sprintf("-%s=%d", port, number))
		if role, isGRPC := strings.CutSuffix(port, ".port.grpc"); isGRPC { // No setting moves these sockets.
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", role, number)) })
		}
	}
	b := &bucket{server: serve(t, "seaweedfs/bin/weed", args...), config: storage.BucketConfig{
		Endpoint: &url.URL{Scheme: "http", Host: endpoint.String()}, Bucket: bucketName, Prefix: "a/b",
		CredentialsFile: write(t, "credentials", fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", accessKey, bucketSecret)),
	}}
	var err error
	b.client, err = minio.New(endpoint.String(), &minio.Options{Creds: credentials.NewStaticV4(accessKey, bucketSecret, ""), MaxRetries: 1})
	check(t, err)
	await(t, "SeaweedFS", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_ = b.client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{})
		// It may take a few bytes at once, but has no volume for anything more in its first 15 s.
		return cmp.Or(storage.Check(ctx, b.storage()), b.storage().Replace(ctx, "ready", make([]byte, 1<<20)), storage.Check(ctx, b.storage())) == nil
	})
	return b
}

func (b *bucket) storage() storage.Storage {
	s, err := storage.NewBucket(b.config)
	check(b, err)
	return s
}

func (b *bucket) flags() []string {
	if b == nil {
		return nil
	}
	return []string{"--storage", "s3://" + bucketName + "/" + b.config.Prefix, "--s3-endpoint", b.config.Endpoint.String(), "--s3-credentials", b.config.CredentialsFile}
}

// fetch copies all that lies under an s3:// URL to a new folder.
func (b *bucket) fetch(t testing.TB, location string) string {
	folder, prefix := t.TempDir(), strings.TrimPrefix(location, "s3://"+bucketName+"/")+"/"
	for object := range b.client.ListObjectsIter(t.Context(), bucketName, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		check(t, object.Err)
		check(t, b.client.FGetObject(t.Context(), bucketName, object.Key, filepath.Join(folder, strings.TrimPrefix(object.Key, prefix)), minio.GetObjectOptions{}))
	}
	return folder
}

const streamKey = "the-key-of-the-stream"

// newRTMPServer returns a MediaMTX that takes one stream, and that stream's URL.
func newRTMPServer(t testing.TB) (*server, string) {
	address := clustertest.FreeAddress(t).String()
	settings := fmt.Sprintf(`{rtmpAddress: %q, rtsp: false, hls: false, webrtc: false, srt: false, paths: {live/%s: {}}}`, address, streamKey)
	s := serve(t, "stock/bin/mediamtx", write(t, "mediamtx.yml", settings))
	await(t, "MediaMTX", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return s, "rtmp://" + address + "/live/" + streamKey
}

// streams counts those that a MediaMTX has offered since it started.
func (s *server) streams() int { return strings.Count(contents(s, s.folder)["log"], "is publishing") }
