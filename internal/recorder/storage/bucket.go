package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

// piecesAtOnce is how many pieces of a file are fetched together.
const piecesAtOnce = 16

var contentTypes = map[string]string{
	".mp4": "video/mp4", ".m4a": "audio/mp4", ".ogg": "audio/ogg",
	".mkv": "video/x-matroska", ".ts": "video/mp2t", ".m3u8": "application/vnd.apple.mpegurl", ".json": "application/json",
}

// BucketConfig names a place in a bucket.
type BucketConfig struct {
	// Endpoint has only a scheme and a host.
	Endpoint               *url.URL
	Region, Bucket, Prefix string
	// CredentialsFile is in the format of ~/.aws/credentials. If it is empty, AWS's environment variables are used.
	CredentialsFile string
}

// Bucket is a place in an S3-compatible bucket. Objects cannot grow, so an appended file is a folder of pieces.
type Bucket struct {
	client       minio.Core
	name, prefix string
}

// NewBucket makes no request. It never looks for credentials anywhere but where cfg says.
func NewBucket(cfg BucketConfig) (*Bucket, error) {
	keys := credentials.NewEnvAWS()
	if cfg.CredentialsFile != "" {
		keys = newKeyFile(cfg.CredentialsFile)
	}
	// A parser's error would quote the file's line.
	if found, _ := keys.GetWithContext(nil); found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, errors.New("found no access key and secret in " + cmp.Or(cfg.CredentialsFile, "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"))
	}
	secure := cfg.Endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	// The library's own retries would miss an answer that breaks off, and have no time limit for each try.
	client, err := minio.New(cfg.Endpoint.Host, &minio.Options{Creds: keys, Secure: secure, Region: cfg.Region, MaxRetries: 1, Transport: retrier{transport}})
	return &Bucket{client: minio.Core{Client: client}, name: cfg.Bucket, prefix: strings.Trim(cfg.Prefix, "/")}, err
}

func (b *Bucket) key(name string) string { return path.Join(b.prefix, name) }

// folderKey returns what all keys in a folder begin with. At the top of a bucket that is nothing.
func (b *Bucket) folderKey(folder string) string {
	if b.key(folder) == "" {
		return ""
	}
	return b.key(folder) + "/"
}

// Location implements Storage.
func (b *Bucket) Location(name string) string { return "s3://" + b.name + "/" + b.key(name) }

// explain names the object that an error is about, and gives it the meaning that it would have in a folder.
func (b *Bucket) explain(name string, err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case answer.StatusCode == http.StatusPreconditionFailed, answer.Code == minio.PreconditionFailed: // The end of an upload may fail after a 200.
		err = fs.ErrExist
	}
	return fmt.Errorf("%s: %w", b.Location(name), err)
}

func (b *Bucket) put(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	options.ContentType, options.DisableMultipart = contentTypes[path.Ext(name)], true
	_, err := b.client.Client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(content), int64(len(content)), options)
	err = b.explain(name, err)
	if errors.Is(err, fs.ErrExist) { // A try whose answer was lost may have written it.
		if stored, failure := b.Read(ctx, name); failure == nil && bytes.Equal(stored, content) {
			return nil
		}
	}
	return err
}

func ifAbsent() (options minio.PutObjectOptions) {
	options.SetMatchETagExcept("*")
	return options
}

// Create implements Storage.
func (b *Bucket) Create(ctx context.Context, name string, content io.Reader, size int64) error {
	if size > partSize {
		return b.upload(ctx, name, content, size)
	}
	whole, err := readExactly(content, size)
	if err != nil {
		return err
	}
	return b.put(ctx, name, whole, ifAbsent())
}

// Replace implements Storage.
func (b *Bucket) Replace(ctx context.Context, name string, content []byte) error {
	return b.put(ctx, name, content, minio.PutObjectOptions{})
}

// Update implements Storage.
func (b *Bucket) Update(ctx context.Context, name string, edit func(old []byte) []byte) error {
	options := minio.PutObjectOptions{CacheControl: "no-cache"}
	old, tag, err := b.get(ctx, name, 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		options.SetMatchETagExcept("*")
	case err != nil:
		return err
	default:
		options.SetMatchETag(tag)
	}
	content := edit(old)
	if content == nil {
		return nil
	}
	return b.put(ctx, name, content, options)
}

// get returns an object of about the given size, and its ETag.
func (b *Bucket) get(ctx context.Context, name string, size int64) ([]byte, string, error) {
	body, info, _, err := b.client.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, "", b.explain(name, err)
	}
	defer func() { _ = body.Close() }()
	content := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err = content.ReadFrom(body)
	return content.Bytes(), info.ETag, b.explain(name, err)
}

// Read implements Storage.
func (b *Bucket) Read(ctx context.Context, name string) ([]byte, error) {
	content, _, err := b.get(ctx, name, 0)
	return content, err
}

// Size implements Storage.
func (b *Bucket) Size(ctx context.Context, name string) (int64, error) {
	info, err := b.client.StatObject(ctx, b.name, b.key(name), minio.StatObjectOptions{})
	return info.Size, b.explain(name, err)
}

// Append implements Storage. The file is a folder of pieces, whose names sort in the order of their offsets.
// Each name has the size too, so that a write that lands late replaces no longer piece.
func (b *Bucket) Append(ctx context.Context, name string, offset int64, data []byte) error {
	return b.Replace(ctx, fmt.Sprintf("%s/%013d-%d", name, offset, len(data)), data)
}

// piece is an object, of which a file takes the bytes between from and to.
type piece struct {
	name           string
	size, from, to int64
}

// tile returns the pieces that make up a file's first bytes.
func (b *Bucket) tile(ctx context.Context, name string, size int64) (pieces []piece, err error) {
	objects, err := b.list(ctx, name, true)
	var covered int64
	for _, object := range objects {
		var offset int64
		_, stray := fmt.Sscanf(path.Base(object.Key), "%d", &offset)
		if end := min(offset+object.Size, size); stray == nil && offset <= covered && covered < end {
			pieces, covered = append(pieces, piece{path.Join(name, path.Base(object.Key)), object.Size, covered - offset, end - offset}), end
		}
	}
	if err == nil && covered < size {
		err = b.explain(name, io.ErrUnexpectedEOF)
	}
	return pieces, err
}

// CopyAppended implements Storage.
func (b *Bucket) CopyAppended(ctx context.Context, w io.Writer, name string, size int64) error {
	pieces, err := b.tile(ctx, name, size)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(pieces, piecesAtOnce) {
		var fetches errgroup.Group
		contents := make([][]byte, len(batch))
		for i, p := range batch {
			fetches.Go(func() (err error) {
				contents[i], _, err = b.get(ctx, p.name, p.size)
				return err
			})
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
		for i, p := range batch {
			if err := copyExactly(w, io.NewSectionReader(bytes.NewReader(contents[i]), p.from, p.size), p.to-p.from); err != nil {
				return err
			}
		}
	}
	return nil
}

// list returns a folder's objects in the order of their keys, which S3's directory buckets do not keep.
func (b *Bucket) list(ctx context.Context, folder string, recursive bool) (objects []minio.ObjectInfo, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.folderKey(folder), Recursive: recursive}) {
		if object.Err != nil {
			return nil, b.explain(folder, object.Err)
		}
		objects = append(objects, object)
	}
	slices.SortFunc(objects, func(a, b minio.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
	return objects, ctx.Err() // The iterator ends in silence when its context does.
}

// Folders implements Storage.
func (b *Bucket) Folders(ctx context.Context, folder string) (names []string, err error) {
	objects, err := b.list(ctx, folder, false)
	for _, object := range objects {
		if strings.HasSuffix(object.Key, "/") && object.Key != b.folderKey(folder) {
			names = append(names, path.Base(object.Key))
		}
	}
	slices.Sort(names)
	return names, err
}

// RemoveAll implements Storage.
func (b *Bucket) RemoveAll(ctx context.Context, folder string) error {
	objects, err := b.list(ctx, folder, true)
	if err != nil || len(objects) == 0 {
		return err
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return b.explain(folder, err)
	}
	for result := range results {
		err = cmp.Or(err, result.Err)
	}
	return b.explain(folder, cmp.Or(err, ctx.Err()))
}
