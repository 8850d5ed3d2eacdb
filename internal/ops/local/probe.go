package local

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// URL returns the address of the node's console.
func (n *Node) URL() string {
	if n.cluster.cfg.Certs != "" {
		return "https://" + n.HTTP
	}
	return "http://" + n.HTTP
}

// WaitReady waits until the node is in a cluster and serves requests.
func (n *Node) WaitReady(ctx context.Context) error { return n.waitFor(ctx, "/readyz") }

// Metrics returns the node's samples by name, labels included.
func (n *Node) Metrics(ctx context.Context) (map[string]float64, error) {
	return Metrics(ctx, n.cluster.web, n.URL())
}

// Metrics returns the samples of any node, given the URL of its console.
func Metrics(ctx context.Context, web http.RoundTripper, url string) (map[string]float64, error) {
	body, err := get(ctx, web, url+"/metrics")
	if err != nil {
		return nil, err
	}
	samples := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		space := strings.LastIndexByte(line, ' ')
		if space < 0 || line[0] == '#' {
			continue
		}
		if samples[line[:space]], err = strconv.ParseFloat(strings.TrimSpace(line[space:]), 64); err != nil {
			return nil, fmt.Errorf("%s: metrics: %w", url, err)
		}
	}
	return samples, nil
}

func (n *Node) waitFor(ctx context.Context, path string) error {
	return poll(ctx, 20*time.Millisecond, func() error {
		if n.running() == nil {
			return errGiveUp{fmt.Errorf("%s is not running: %s", n, n.lastWords())}
		}
		_, err := get(ctx, n.cluster.web, n.URL()+path)
		return err
	})
}

func get(ctx context.Context, web http.RoundTripper, url string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := web.RoundTrip(req)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, resp.Status, bytes.TrimSpace(body))
	}
	return body, err
}
