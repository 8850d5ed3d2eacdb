// Package console serves a read-only view of the cluster to a browser.
//
// It runs nothing in the background. The node surveys the cluster when a page asks, at most
// once in an interval however many pages do, and each page remembers what it has been
// shown. What happened before the page was opened comes from the nodes' own histories.
package console

import (
	"compress/gzip"
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/ops/admin"
)

//go:embed static
var static embed.FS

const (
	surveyTimeout = 10 * time.Second
	// forgetAfter is how long the last survey outlives the last page.
	forgetAfter = time.Minute
)

// A Surveyor examines the cluster, as admin.Client does.
type Surveyor interface {
	Survey(ctx context.Context) (*admin.Survey, error)
	History(ctx context.Context) (*admin.History, error)
	MergeStatus(ctx context.Context, s *admin.Survey, ranges []*admin.Range) []string
}

type console struct {
	cluster Surveyor
	isAdmin func(*http.Request) bool
	past    recollection

	mu     sync.Mutex // held during a survey, so that pages share it
	last   *sighting
	forget *time.Timer
}

// A sighting is the outcome of one survey.
type sighting struct {
	survey *admin.Survey
	err    error
	at     time.Time
}

// New returns the console, to be served at the root of a site. It shows only an admin the events that are part of the audit trail.
func New(cluster Surveyor, isAdmin func(*http.Request) bool) http.Handler {
	c := &console{cluster: cluster, isAdmin: isAdmin}
	files, _ := fs.Sub(static, "static")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /api/cluster", c.serveCluster)
	mux.HandleFunc("GET /api/history", c.serveHistory)
	mux.HandleFunc("GET /api/ranges/{id}", c.serveRange)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}

// interval grows with the cluster, so that a watched node asks at most 50 nodes
// and hears of at most 2,000 ranges a second.
func interval(s *admin.Survey) time.Duration {
	if s == nil {
		return time.Second
	}
	return max(time.Second, time.Duration(len(s.Nodes))*time.Second/50, time.Duration(len(s.Ranges))*time.Second/2000)
}

// look returns a survey that is no older than its interval.
func (c *console) look() *sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last != nil && time.Since(c.last.at) < interval(c.last.survey) {
		return c.last
	}
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	survey, err := c.cluster.Survey(ctx)
	c.last = &sighting{survey, err, time.Now()}
	if c.forget != nil {
		c.forget.Stop()
	}
	c.forget = time.AfterFunc(forgetAfter, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.last = nil
	})
	return c.last
}

func (c *console) serveCluster(w http.ResponseWriter, r *http.Request) {
	seen := c.look()
	if seen.err != nil {
		http.Error(w, seen.err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(w, r, viewCluster(seen.survey, seen.at))
}

func (c *console) serveRange(w http.ResponseWriter, r *http.Request) {
	seen := c.look()
	if seen.err != nil {
		http.Error(w, seen.err.Error(), http.StatusServiceUnavailable)
		return
	}
	for _, rng := range seen.survey.Ranges {
		if strconv.FormatUint(rng.Id, 10) == r.PathValue("id") {
			mergeStatus := c.cluster.MergeStatus(r.Context(), seen.survey, []*admin.Range{rng})[0]
			writeJSON(w, r, viewReplicas(seen.survey, rng, mergeStatus))
			return
		}
	}
	http.Error(w, "there is no such range", http.StatusNotFound)
}

// writeJSON ignores errors, which mean that the page has gone.
func writeJSON(w http.ResponseWriter, r *http.Request, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Vary", "Accept-Encoding")
	if !strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		_ = json.NewEncoder(w).Encode(v)
		return
	}
	w.Header().Set("Content-Encoding", "gzip")
	z, _ := gzip.NewWriterLevel(w, gzip.BestSpeed)
	defer z.Close()
	_ = json.NewEncoder(z).Encode(v)
}
