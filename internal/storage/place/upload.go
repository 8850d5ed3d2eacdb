package place

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// A file goes to S3 in one request if it has at most partBytes, as all have but those with a very busy key.
	partBytes = 28 << 20
	// An upload that holds more than smallBytes needs one of its place's largeAtOnce slots.
	smallBytes  = 1 << 20
	largeAtOnce = 3
	abortWithin = 10 * time.Second
)

// largeUploads has the slots of each place, so that one which hangs holds up no other.
var largeUploads sync.Map

func (b *s3Bucket) slots() chan struct{} {
	slots, _ := largeUploads.LoadOrStore(b.s3Address, make(chan struct{}, largeAtOnce))
	return slots.(chan struct{})
}

// Create gives the file its name in one request, which S3 takes whole or not at all.
func (b *s3Bucket) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	u := &upload{s3Bucket: b, ctx: ctx, name: name}
	defer u.close()
	if err := write(u); err != nil {
		return err
	}
	return u.finish()
}

// An upload holds one part of a file at a time.
type upload struct {
	*s3Bucket
	ctx   context.Context
	name  string
	held  []byte
	large bool
	// sent counts the bytes before those that are held.
	sent int64
	// id is set while S3 has parts that belong to no file yet.
	id    string
	parts []minio.CompletePart
}

func (u *upload) Write(p []byte) (written int, _ error) {
	if !u.large && len(u.held)+len(p) > smallBytes {
		select {
		case u.slots() <- struct{}{}:
			u.large = true
		case <-u.ctx.Done():
			return 0, u.ctx.Err()
		}
	}
	for written < len(p) {
		if len(u.held) == partBytes {
			if err := u.sendPart(); err != nil {
				return written, err
			}
			u.sent, u.held = u.sent+partBytes, u.held[:0]
		}
		n := min(len(p)-written, partBytes-len(u.held))
		if len(u.held)+n > cap(u.held) {
			u.held = append(make([]byte, 0, min(2*(len(u.held)+n), partBytes)), u.held...)
		}
		u.held, written = append(u.held, p[written:written+n]...), written+n
	}
	return written, nil
}

func (u *upload) checksum() string {
	sum := md5.Sum(u.held)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (u *upload) sendPart() (err error) {
	ctx, cancel := context.WithTimeout(u.ctx, s3Within)
	defer cancel()
	if u.id == "" {
		if u.id, err = u.client.NewMultipartUpload(ctx, u.bucket, u.key(u.name), minio.PutObjectOptions{}); err != nil {
			return u.explain(u.name, err)
		}
	}
	number := len(u.parts) + 1
	part, err := u.client.PutObjectPart(ctx, u.bucket, u.key(u.name), u.id, number, bytes.NewReader(u.held), int64(len(u.held)),
		minio.PutObjectPartOptions{Md5Base64: u.checksum(), DisableContentSha256: true})
	u.parts = append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag})
	return u.explain(u.name, err)
}

func (u *upload) finish() error {
	if u.id != "" {
		if err := u.sendPart(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(u.ctx, s3Within)
	defer cancel()
	// Not every server heeds the condition below.
	if _, err := u.Size(ctx, u.name); err == nil {
		return fmt.Errorf("s3://%s/%s: %w", u.bucket, u.key(u.name), fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	if u.id == "" {
		_, err := u.client.PutObject(ctx, u.bucket, u.key(u.name), bytes.NewReader(u.held), int64(len(u.held)), u.checksum(), "", options)
		return u.outcome(ctx, err)
	}
	_, err := u.client.CompleteMultipartUpload(ctx, u.bucket, u.key(u.name), u.id, u.parts, options)
	if err == nil {
		u.id = ""
	}
	return u.outcome(ctx, err)
}

// outcome is for the request that names a file, which is the only one with a condition.
// The library repeats one whose answer is lost, and S3 then refuses the name that the first has taken.
func (u *upload) outcome(ctx context.Context, err error) error {
	if refusal := minio.ToErrorResponse(err); refusal.StatusCode == http.StatusPreconditionFailed || refusal.Code == minio.NoSuchUpload {
		if landed, err := u.landed(ctx); landed || err != nil {
			return err
		}
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return fmt.Errorf("the server does not take conditional writes (If-None-Match), which keep a backup's files from being replaced: %w", u.explain(u.name, err))
	}
	return u.explain(u.name, err)
}

// landed compares only the last part. A file that has several ends with the checksums of the rest.
func (u *upload) landed(ctx context.Context) (bool, error) {
	size, err := u.Size(ctx, u.name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || size != u.sent+int64(len(u.held)) {
		return false, err
	}
	stored := make([]byte, len(u.held))
	err = u.ReadAt(ctx, u.name, stored, u.sent)
	return err == nil && bytes.Equal(stored, u.held), err
}

func (u *upload) close() {
	if u.held = nil; u.large {
		<-u.slots()
	}
	if u.id != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), abortWithin)
		defer cancel()
		_ = u.client.AbortMultipartUpload(ctx, u.bucket, u.key(u.name), u.id) // what stays is no file, and only takes space
	}
}
