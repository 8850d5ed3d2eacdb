// Package fakes3 is an S3 server on loopback, with one bucket in memory, that fails when it is told to.
package fakes3

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"
)

// Env gives a process credentials of its own, so that it looks for no others. The server takes any.
var Env = []string{"AWS_ACCESS_KEY_ID=tester", "AWS_SECRET_ACCESS_KEY=no-secret-at-all", "AWS_SESSION_TOKEN="}

// A Fault is what becomes of a request.
type Fault int

// A request that meets AnswerLost or AnswerCut takes effect. One that meets the others does not.
const (
	None Fault = iota
	SlowDown
	Denied
	NotImplemented
	Reset
	AnswerLost
	AnswerCut
)

// Server is safe for concurrent use.
type Server struct {
	web           *httptest.Server
	unconditional bool

	mu      sync.Mutex
	fault   func(*http.Request) Fault
	files   map[string]file
	uploads map[string]map[string][]byte
	largest int
}

type file struct {
	data    []byte
	written time.Time
	// class is set once the file is archived.
	class string
}

// Start runs a server. An unconditional one replaces a file even when it is asked not to, as some do.
func Start(unconditional bool) *Server {
	s := &Server{unconditional: unconditional, files: map[string]file{}, uploads: map[string]map[string][]byte{}}
	s.web = httptest.NewServer(s)
	return s
}

// Close ends the server.
func (s *Server) Close() { s.web.Close() }

// Place names a prefix of the bucket, with the server's address.
func (s *Server) Place(prefix string) string {
	return "s3://backups/" + prefix + "?endpoint=" + s.web.URL + "&region=us-east-1"
}

// Fail has fault decide on each request from now on, one at a time. It may be nil.
func (s *Server) Fail(fault func(*http.Request) Fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = fault
}

// Files returns the bucket's keys.
func (s *Server) Files() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.files))
}

// Lose removes a file, as a rule of the bucket might.
func (s *Server) Lose(key string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.files, key)
	return nil
}

// Copy gives a file a second key.
func (s *Server) Copy(from, to string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[to] = s.files[from]
}

// Archive has a file listed with a storage class, and no longer served.
func (s *Server) Archive(key, class string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[key]
	f.class = class
	s.files[key] = f
}

// Stats returns the size of the largest request, and how many uploads in parts are unfinished.
func (s *Server) Stats() (largest, unfinished int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.largest, len(s.uploads)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	answer, fault := httptest.NewRecorder(), None
	s.mu.Lock()
	if s.largest = max(s.largest, len(body)); s.fault != nil {
		fault = s.fault(r)
	}
	switch fault {
	case SlowDown:
		refuse(answer, http.StatusServiceUnavailable, "SlowDown")
	case Denied:
		refuse(answer, http.StatusForbidden, "AccessDenied")
	case NotImplemented:
		refuse(answer, http.StatusNotImplemented, "NotImplemented")
	case None, AnswerLost, AnswerCut:
		s.serve(answer, r, body)
	}
	if s.mu.Unlock(); fault == Reset || fault == AnswerLost {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	if fault == AnswerCut {
		_, _ = w.Write(answer.Body.Next(answer.Body.Len() / 2))
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	_, _ = answer.Body.WriteTo(w) // the client may have gone
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request, body []byte) {
	key, query := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/backups"), "/"), r.URL.Query()
	f, exists := s.files[key]
	parts, inParts := s.uploads[query.Get("uploadId")]
	switch {
	case key == "":
		s.list(w, query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token")))
	case query.Has("uploads"):
		id := fmt.Sprint(time.Now().UnixNano())
		s.uploads[id] = map[string][]byte{}
		fmt.Fprintf(w, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case query.Has("uploadId") && !inParts:
		refuse(w, http.StatusNotFound, "NoSuchUpload")
	case exists && r.Header.Get("If-None-Match") == "*" && !s.unconditional:
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case inParts && r.Method == http.MethodPut:
		parts[query.Get("partNumber")] = body
	case inParts && r.Method == http.MethodPost:
		var data []byte
		for i := range len(parts) {
			data = append(data, parts[fmt.Sprint(i+1)]...)
		}
		s.files[key] = file{data: data, written: time.Now()}
		delete(s.uploads, query.Get("uploadId"))
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
	case inParts:
		delete(s.uploads, query.Get("uploadId"))
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut:
		s.files[key] = file{data: body, written: time.Now()}
	case r.Method == http.MethodDelete:
		delete(s.files, key)
		w.WriteHeader(http.StatusNoContent)
	case !exists:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	case f.class != "" && r.Method == http.MethodGet:
		refuse(w, http.StatusForbidden, "InvalidObjectState")
	default:
		http.ServeContent(w, r, "", f.written, bytes.NewReader(f.data))
	}
}

func (s *Server) list(w io.Writer, prefix, after string) {
	const page = 1000
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s.files)), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= after })
	slices.Sort(keys)
	if fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated>", len(keys) > page); len(keys) > page {
		keys = keys[:page]
		fmt.Fprintf(w, "<NextContinuationToken>%s</NextContinuationToken>", html.EscapeString(keys[page-1]))
	}
	for _, key := range keys {
		f := s.files[key]
		fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified><StorageClass>%s</StorageClass></Contents>",
			html.EscapeString(key), len(f.data), f.written.UTC().Format(time.RFC3339Nano), cmp.Or(f.class, "STANDARD"))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}
