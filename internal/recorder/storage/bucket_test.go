package storage_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/recorder/storage/storagetest"
)

// stumbling has every third request fail, in each of the ways that S3's manual names.
func stumbling() quirk {
	var requests atomic.Int64
	return func(w http.ResponseWriter, r *http.Request, serve http.Handler) {
		n := requests.Add(1)
		switch way := n / 3 % 6; {
		case n%3 != 0:
			serve.ServeHTTP(w, r)
		case way == 0 && r.Method == http.MethodPut:
			fail(w, http.StatusConflict, "ConditionalRequestConflict")
		case way == 1 && r.Method == http.MethodPost:
			fail(w, http.StatusOK, "InternalError")
		case way == 2 && r.Method != http.MethodHead:
			fail(w, http.StatusBadRequest, "RequestTimeout")
		case way == 3 && !r.URL.Query().Has("uploads"): // The request takes effect, and its answer is lost.
			serve.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		case way == 4 && r.Method == http.MethodGet: // The answer breaks off.
			w.Header().Set("Content-Length", "9")
			_, _ = w.Write([]byte("cut"))
		default:
			fail(w, http.StatusServiceUnavailable, "SlowDown")
		}
	}
}

func TestABucketThatStumblesIsAsGoodAsAny(t *testing.T) {
	t.Parallel()
	storagetest.Run(t, newFakeS3(t, stumbling()).bucket)
}

// A proxy that has no route yet answers 404, but not in S3's words.
func TestAProxysNotFoundIsNoMissingFile(t *testing.T) {
	t.Parallel()
	var unrouted atomic.Int64
	s3 := newFakeS3(t, func(w http.ResponseWriter, r *http.Request, serve http.Handler) {
		if unrouted.Add(-1) >= 0 {
			http.NotFound(w, r)
		} else {
			serve.ServeHTTP(w, r)
		}
	})
	s3.objects["part"] = []byte("stored")
	unrouted.Store(1)
	if got, err := s3.bucket.Read(t.Context(), "part"); string(got) != "stored" {
		t.Errorf("after one such answer, got %q, %v", got, err)
	}
	unrouted.Store(1 << 30)
	if _, err := s3.bucket.Read(t.Context(), "part"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after nothing but such answers, got %v", err)
	}
}

func TestALargeFileIsMadeOnceThoughRequestsFail(t *testing.T) {
	t.Parallel()
	s3, film := newFakeS3(t, stumbling()), make([]byte, 35<<20)
	_, _ = rand.Read(film)
	s3.uploads["abandoned"] = &upload{key: "film"}
	if err := s3.bucket.Create(t.Context(), "film", bytes.NewBuffer(film), int64(len(film))); err != nil && !errors.Is(err, fs.ErrExist) {
		t.Fatal(err)
	}
	if err := s3.bucket.Create(t.Context(), "film", bytes.NewBuffer(film[1:]), 17<<20); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second writer got %v", err)
	}
	if got, err := s3.bucket.Read(t.Context(), "film"); !bytes.Equal(got, film) {
		t.Errorf("the file has %d other bytes: %v", len(got), err)
	}
}

// S3 may send its status before it has judged the end of an upload.
func TestAnUploadThatIsRefusedAfterA200FindsItsFileThere(t *testing.T) {
	t.Parallel()
	s3 := newFakeS3(t, func(w http.ResponseWriter, r *http.Request, serve http.Handler) {
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
			fail(w, http.StatusOK, "PreconditionFailed")
			return
		}
		serve.ServeHTTP(w, r)
	})
	film := make([]byte, 17<<20)
	if err := s3.bucket.Create(t.Context(), "film", bytes.NewReader(film), int64(len(film))); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the writer got %v", err)
	}
}

func TestAnOutageInTheMiddleOfACopyCostsOnlyItsOwnTime(t *testing.T) {
	t.Parallel()
	const pieces = 200
	var reads, told atomic.Int64
	var back atomic.Pointer[time.Time]
	s3 := newFakeS3(t, func(w http.ResponseWriter, r *http.Request, serve http.Handler) {
		if until := back.Load(); until != nil && time.Now().Before(*until) {
			fail(w, http.StatusServiceUnavailable, "SlowDown")
			return
		}
		if strings.Contains(r.URL.Path, "film/") && reads.Add(1) == pieces/2 {
			back.Store(new(time.Now().Add(4500 * time.Millisecond)))
		}
		serve.ServeHTTP(w, r)
	})
	for i := range pieces {
		s3.objects[fmt.Sprintf("film/%013d-1", i)] = []byte{byte(i)}
	}
	var film bytes.Buffer
	err := s3.bucket.CopyAppended(storage.Insist(t.Context(), func(error) { told.Add(1) }), &film, "film", pieces)
	if err != nil || film.Len() != pieces || reads.Load() != pieces || told.Load() == 0 {
		t.Errorf("%d bytes took %d reads, and %d failures were told: %v", film.Len(), reads.Load(), told.Load(), err)
	}
}

func TestABucketThatRefusesOrIgnoresAConditionFailsItsCheck(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		method, header string
		// status is the answer to such a request, or 0 if the header is ignored.
		status int
		want   string
	}{
		{http.MethodPut, "If-Match", http.StatusPreconditionFailed, "refuses a write whose If-Match holds"},
		{http.MethodPut, "If-Match", http.StatusNotImplemented, "refuses a write whose If-Match holds"},
		{http.MethodPut, "If-Match", 0, "ignores If-Match"},
		{http.MethodPut, "If-None-Match", 0, "ignores If-None-Match"},
		{http.MethodPost, "If-None-Match", 0, "ignores If-None-Match on a multipart upload"},
		{http.MethodPost, "If-None-Match", http.StatusNotImplemented, "refuses a multipart upload"},
	} {
		s3 := newFakeS3(t, func(w http.ResponseWriter, r *http.Request, serve http.Handler) {
			if r.Method == c.method && r.Header.Get(c.header) != "" && c.status != 0 {
				fail(w, c.status, "Refused")
				return
			}
			if r.Method == c.method {
				r.Header.Del(c.header)
			}
			serve.ServeHTTP(w, r)
		})
		err := storage.Check(t.Context(), s3.bucket)
		if err == nil || !strings.Contains(err.Error(), c.want) || len(s3.objects)+len(s3.uploads) > 0 {
			t.Errorf("%+v: got %v, and %d objects and %d uploads are left", c, err, len(s3.objects), len(s3.uploads))
		}
	}
}
