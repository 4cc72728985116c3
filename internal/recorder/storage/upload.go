package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// A file of over partSize is uploaded in parts, so that a failure costs one part. S3 takes up to mostParts.
const partSize, mostParts, partsAtOnce = 16 << 20, 10_000, 3

var errNoUpload = errors.New("cannot begin a multipart upload")

// upload is Create by a multipart upload.
func (b *Bucket) upload(ctx context.Context, name string, content io.Reader, size int64) error {
	id, err := b.client.NewMultipartUpload(ctx, b.name, b.key(name), minio.PutObjectOptions{ContentType: contentTypes[path.Ext(name)]})
	if err != nil {
		return fmt.Errorf("%w: %s", errNoUpload, b.explain(name, err).Error())
	}
	parts, err := b.uploadParts(ctx, name, id, content, size)
	if err == nil {
		_, err = b.client.CompleteMultipartUpload(ctx, b.name, b.key(name), id, parts, ifAbsent()) // S3 judges the condition here.
	}
	if err == nil {
		b.abortUploads(ctx, name)
		return nil
	}
	// The upload is gone if a rival has won, or if the answer to its completion was lost.
	if minio.ToErrorResponse(err).Code == minio.NoSuchUpload {
		if _, missing := b.Size(ctx, name); missing == nil {
			err = fs.ErrExist
		}
	}
	cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), briefly)
	defer cancel()
	_ = b.client.AbortMultipartUpload(cleanup, b.name, b.key(name), id) // Whoever makes the file tries again.
	return b.explain(name, err)
}

func (b *Bucket) uploadParts(ctx context.Context, name, id string, content io.Reader, size int64) ([]minio.CompletePart, error) {
	each := max(partSize, size/mostParts+1)
	parts := make([]minio.CompletePart, (size+each-1)/each)
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(partsAtOnce)
	for i := range parts {
		data, err := readExactly(content, min(each, size-int64(i)*each))
		if err != nil || ctx.Err() != nil {
			return nil, cmp.Or(uploads.Wait(), err, ctx.Err())
		}
		uploads.Go(func() error {
			part, err := b.client.PutObjectPart(ctx, b.name, b.key(name), id, i+1, bytes.NewReader(data), int64(len(data)), minio.PutObjectPartOptions{})
			parts[i] = minio.CompletePart{PartNumber: i + 1, ETag: part.ETag}
			return err
		})
	}
	return parts, uploads.Wait()
}

// abortUploads removes what writers that died have uploaded of a file, which would stay unseen and paid for. The file is whole if that fails.
func (b *Bucket) abortUploads(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_ = b.client.RemoveIncompleteUpload(ctx, b.name, b.key(name))
}

func readExactly(r io.Reader, size int64) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	err := copyExactly(content, r, size)
	return content.Bytes(), err
}
