package storage_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/recorder/storage"
)

// fakeS3 is one bucket on loopback, which judges conditions where S3 does. Its lists have short pages,
// and are out of order, as those of S3's directory buckets are.
type fakeS3 struct {
	bucket *storage.Bucket

	mu      sync.Mutex
	objects map[string][]byte
	uploads map[string]*upload
}

type upload struct {
	key   string
	parts [8][]byte
}

// quirk sees each request first.
type quirk func(w http.ResponseWriter, r *http.Request, serve http.Handler)

func newFakeS3(t *testing.T, q quirk) *fakeS3 {
	s := &fakeS3{objects: map[string][]byte{}, uploads: map[string]*upload{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { q(w, r, s) }))
	t.Cleanup(server.Close)
	keys := filepath.Join(t.TempDir(), "keys")
	err := os.WriteFile(keys, []byte("[default]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600)
	if err == nil {
		endpoint := &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
		s.bucket, err = storage.NewBucket(storage.BucketConfig{Endpoint: endpoint, Region: "here", Bucket: "films", CredentialsFile: keys})
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func fail(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func tagOf(content []byte) string { return fmt.Sprintf(`"%x"`, crc32.ChecksumIEEE(content)) }

func bodyOf(r *http.Request) []byte {
	body, _ := io.ReadAll(r.Body)
	if !strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		return body
	}
	for content := []byte{}; ; {
		head, rest, _ := bytes.Cut(body, []byte("\r\n"))
		size, _ := strconv.ParseInt(strings.Split(string(head), ";")[0], 16, 32)
		if size == 0 {
			return content
		}
		content, body = append(content, rest[:size]...), rest[size+2:]
	}
}

func (s *fakeS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, query, key := bodyOf(r), r.URL.Query(), strings.TrimPrefix(r.URL.Path, "/films/")
	s.mu.Lock()
	defer s.mu.Unlock()
	switch content, exists := s.objects[key]; {
	case query.Has("uploads") || query.Has("uploadId"):
		s.serveUpload(w, r, key, body)
	case query.Has("delete"):
		for _, found := range regexp.MustCompile(`<Key>(.*?)</Key>`).FindAllSubmatch(body, -1) {
			delete(s.objects, string(found[1]))
		}
		_, _ = fmt.Fprint(w, "<DeleteResult/>")
	case key == "":
		s.list(w, query)
	case r.Method == http.MethodPut:
		s.write(w, r, key, body)
	case !exists:
		fail(w, http.StatusNotFound, "NoSuchKey")
	default:
		w.Header().Set("ETag", tagOf(content))
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
	}
}

func (s *fakeS3) write(w http.ResponseWriter, r *http.Request, key string, content []byte) bool {
	old, exists := s.objects[key]
	if match := r.Header.Get("If-Match"); exists && r.Header.Get("If-None-Match") == "*" || match != "" && match != tagOf(old) {
		fail(w, http.StatusPreconditionFailed, "PreconditionFailed")
		return false
	}
	s.objects[key] = content
	return true
}

func (s *fakeS3) serveUpload(w http.ResponseWriter, r *http.Request, key string, body []byte) {
	id := r.URL.Query().Get("uploadId")
	switch u := s.uploads[id]; {
	case r.Method == http.MethodGet:
		_, _ = fmt.Fprint(w, "<ListMultipartUploadsResult>")
		for id, u := range s.uploads {
			_, _ = fmt.Fprintf(w, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", u.key, id)
		}
		_, _ = fmt.Fprint(w, "</ListMultipartUploadsResult>")
	case id == "":
		id = rand.Text()
		s.uploads[id] = &upload{key: key}
		_, _ = fmt.Fprintf(w, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case u == nil:
		fail(w, http.StatusNotFound, "NoSuchUpload")
	case r.Method == http.MethodPut:
		number, _ := strconv.Atoi(r.URL.Query().Get("partNumber"))
		u.parts[number] = body
		w.Header().Set("ETag", tagOf(body))
	case r.Method == http.MethodDelete:
		delete(s.uploads, id)
		w.WriteHeader(http.StatusNoContent)
	case s.write(w, r, key, slices.Concat(u.parts[:]...)):
		delete(s.uploads, id)
		_, _ = fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>films</Bucket></CompleteMultipartUploadResult>")
	}
}

func (s *fakeS3) list(w http.ResponseWriter, query url.Values) {
	const pageSize = 15
	entries := map[string]string{}
	for key, content := range s.objects {
		rest, inside := strings.CutPrefix(key, query.Get("prefix"))
		entry := fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(content))
		if folder, _, deeper := strings.Cut(rest, "/"); deeper && query.Get("delimiter") != "" {
			key = query.Get("prefix") + folder + "/"
			entry = "<CommonPrefixes><Prefix>" + key + "</Prefix></CommonPrefixes>"
		}
		if inside && key > query.Get("continuation-token") {
			entries[key] = entry
		}
	}
	keys := slices.Sorted(maps.Keys(entries))
	_, _ = fmt.Fprint(w, "<ListBucketResult>")
	if len(keys) > pageSize {
		keys = keys[:pageSize]
		_, _ = fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", keys[pageSize-1])
	}
	for _, key := range slices.Backward(keys) {
		_, _ = fmt.Fprint(w, entries[key])
	}
	_, _ = fmt.Fprint(w, "</ListBucketResult>")
}
