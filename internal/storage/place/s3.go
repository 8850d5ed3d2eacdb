package place

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	s3Scheme    = "s3"
	awsEndpoint = "https://s3.amazonaws.com"
	// s3Attempts is few, since whoever asks tries again too, and on other nodes.
	s3Attempts = 4
	// s3Within ends a transfer that has stalled.
	s3Within = 3 * time.Minute
	// stalledAfter is how long an answer may pause. The transport waits as long for it to begin.
	stalledAfter = time.Minute
)

// s3Address is s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
type s3Address struct{ bucket, prefix, endpoint, region string }

func parseS3(typed string) (a s3Address, _ error) {
	_, rest, _ := strings.Cut(typed, "://")
	rest, query, _ := strings.Cut(rest, "?")
	bucket, prefix, _ := strings.Cut(rest, "/")
	if strings.ContainsAny(bucket, "@:") { // which is not shown, as it may have a secret
		return a, errors.New("s3:// is followed by a bucket's name alone: give a server as ?endpoint=URL, and credentials in the environment")
	} else if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return a, fmt.Errorf("%q is no bucket's name: %w", bucket, err)
	}
	options, err := url.ParseQuery(query)
	if err != nil {
		return a, fmt.Errorf("the options after ? are unreadable: %w", err)
	}
	a = s3Address{bucket, path.Clean("/" + prefix)[1:], strings.TrimSuffix(options.Get("endpoint"), "/"), options.Get("region")}
	for name := range options {
		if name != "endpoint" && name != "region" {
			return a, fmt.Errorf("s3:// takes the options endpoint and region, not %q; credentials belong in the environment", name)
		}
	}
	if a.endpoint != "" {
		_, err = parseEndpoint(a.endpoint)
	}
	return a, err
}

func parseEndpoint(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.User != nil || strings.Trim(u.Path, "/") != "" {
		return nil, errors.New("S3's endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return u, nil
}

func (a s3Address) String() string {
	var options []string
	if a.endpoint != "" {
		options = append(options, "endpoint="+a.endpoint)
	}
	if a.region != "" {
		options = append(options, "region="+url.QueryEscape(a.region))
	}
	return strings.TrimSuffix(s3Scheme+"://"+path.Join(a.bucket, a.prefix)+"?"+strings.Join(options, "&"), "?")
}

// transport is shared, so that connections outlast the buckets, which are opened for each piece of work.
var transport = sync.OnceValues(func() (*http.Transport, error) { return minio.DefaultTransport(true) })

// wholeAnswers fails a request whose answer breaks off or stalls, so that the client repeats it like any other.
// No answer is larger than the part of a file that its caller holds anyway, or a page of a listing.
type wholeAnswers struct{ http.RoundTripper }

func (w wholeAnswers) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	defer cancel(nil)
	resp, err := w.RoundTripper.RoundTrip(req.WithContext(ctx))
	if err != nil || req.Method == http.MethodHead {
		return resp, err
	}
	defer resp.Body.Close()
	var body bytes.Buffer
	body.Grow(int(min(resp.ContentLength, partBytes)) + bytes.MinRead)
	stall := watchdog{time.AfterFunc(stalledAfter, func() { cancel(os.ErrDeadlineExceeded) })}
	defer stall.Stop()
	if _, err := body.ReadFrom(io.TeeReader(resp.Body, stall)); err != nil {
		return nil, fmt.Errorf("the answer broke off: %w", cmp.Or(context.Cause(ctx), err))
	}
	resp.Body = io.NopCloser(&body)
	return resp, nil
}

// A watchdog is put off by each write.
type watchdog struct{ *time.Timer }

func (w watchdog) Write(p []byte) (int, error) {
	w.Reset(stalledAfter)
	return len(p), nil
}

type s3Bucket struct {
	s3Address
	client minio.Core
}

func openS3(name string) (*s3Bucket, error) {
	a, err := parseS3(name)
	if err != nil {
		return nil, err
	}
	endpoint, err := parseEndpoint(cmp.Or(a.endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), awsEndpoint))
	if err != nil {
		return nil, err
	}
	creds, err := findCredentials()
	if err != nil {
		return nil, err
	}
	shared, err := transport()
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: creds, Secure: endpoint.Scheme == "https", Transport: wholeAnswers{shared}, MaxRetries: s3Attempts,
		Region: cmp.Or(a.region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{a, *client}, nil
}

func (b *s3Bucket) key(name string) string { return strings.TrimPrefix(b.prefix+"/"+name, "/") }

func (b *s3Bucket) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if len(p) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s3Within)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(p))-1); err != nil {
		return err
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, b.key(name), options)
	if err != nil {
		return b.explain(name, err)
	}
	defer body.Close()
	if n, _ := io.ReadFull(body, p); n < len(p) { // it is all in memory
		return io.ErrUnexpectedEOF
	}
	return nil
}

func (*s3Bucket) Keys() *backup.Keys { return nil }

func (b *s3Bucket) Size(ctx context.Context, name string) (int64, error) {
	info, err := b.client.Client.StatObject(ctx, b.bucket, b.key(name), minio.StatObjectOptions{})
	return info.Size, b.explain(name, err)
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	return b.explain(name, b.client.RemoveObject(ctx, b.bucket, b.key(name), minio.RemoveObjectOptions{}))
}

func (b *s3Bucket) List(ctx context.Context, prefix string) ([]string, error) {
	files, err := b.Survey(ctx, prefix, "")
	return slices.Sorted(maps.Keys(files)), err
}

func (b *s3Bucket) First(ctx context.Context, prefix, end string, limit int) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.key(prefix)}) {
		name := strings.TrimPrefix(object.Key, b.key(""))
		if object.Err != nil {
			return nil, b.explain(prefix, object.Err)
		} else if name >= end {
			break
		} else if names = append(names, name); len(names) >= limit {
			break
		}
	}
	return names, ctx.Err() // which ends the listing in silence
}

func (b *s3Bucket) Survey(ctx context.Context, prefix, after string) (map[string]backup.FileState, error) {
	files, options := map[string]backup.FileState{}, minio.ListObjectsOptions{Prefix: b.key(prefix)}
	if after != "" {
		options.StartAfter = b.key(after)
	}
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, b.explain(prefix, object.Err)
		} else if name := strings.TrimPrefix(object.Key, b.key("")); name > after {
			files[name] = backup.FileState{Size: object.Size, Modified: object.LastModified.UnixNano(), Class: object.StorageClass}
		}
	}
	if err := ctx.Err(); err != nil { // which ends the listing in silence
		return nil, err
	}
	return files, nil
}

// explain gives S3's refusals the meanings that backup.Bucket promises.
func (b *s3Bucket) explain(name string, err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case refusal.Code == minio.NoSuchBucket:
		return fmt.Errorf("S3 has no bucket %q", b.bucket)
	case refusal.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case refusal.Code == minio.InvalidObjectState:
		err = fmt.Errorf("%w, since it is archived", backup.ErrWithheld)
	case refusal.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		err = io.ErrUnexpectedEOF
	case mayPass(refusal, err):
		err = fmt.Errorf("%w: %v", backup.ErrAway, err) // a connection that broke must not pass for a file that is too short
	}
	return fmt.Errorf("s3://%s/%s: %w", b.bucket, b.key(name), err)
}

// mayPass is true of a server that is busy or failing, and of any failure to get its answer but a certificate's.
func mayPass(refusal minio.ErrorResponse, err error) bool {
	switch refusal.StatusCode {
	case 0:
		return !errors.As(err, new(*tls.CertificateVerificationError)) && !errors.Is(err, context.Canceled)
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests, statusClientClosed:
		return true
	}
	return refusal.StatusCode >= 500 && refusal.StatusCode != http.StatusNotImplemented ||
		slices.Contains(passingCodes, refusal.Code)
}

// statusClientClosed is how some proxies say that a request has timed out.
const statusClientClosed = 499

// passingCodes are those after which the library tries again too. An expired token is renewed for the next request.
var passingCodes = []string{
	"RequestError", "RequestTimeout", "IncompleteBody", "InternalError", "SlowDown", "SlowDownRead", "SlowDownWrite",
	"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "ExpiredToken", "ExpiredTokenException",
}
