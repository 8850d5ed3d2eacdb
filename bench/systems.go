package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// system is how one kind of server is run.
type system interface {
	command(n *node, all []*node) []string
	// form makes a cluster of nodes that have started.
	form(ctx context.Context, all []*node) error
	// drain takes leadership off a node. undrain lets it lead again, and waits
	// until it is back in service.
	drain(ctx context.Context, n *node, all []*node) error
	undrain(ctx context.Context, n *node) error
	// check examines the cluster after a run.
	check(ctx context.Context, all []*node) error
}

type seam struct {
	program, syncCounterDir string
	security                string // the flag
	settings                []string
}

// seamSettings let a run of a minute show the hard part: emptied ranges merge in
// seconds, and old spans are too large to merge before that. A node that was away
// then needs snapshots that subsume the ranges which merged. The rest are the defaults.
var seamSettings = []string{"range.merge-after=2s", "range.min-bytes=16KiB"}

// makeCerts fills a folder with certificates, and returns a client's configuration.
func makeCerts(ctx context.Context, program, dir string) (*tls.Config, error) {
	if out, err := exec.CommandContext(ctx, program, "certs", "--dir", dir, "127.0.0.1").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("seam certs: %w: %s", err, out)
	}
	own, err := tls.LoadX509KeyPair(filepath.Join(dir, "client.crt"), filepath.Join(dir, "client.key"))
	authority, unread := os.ReadFile(filepath.Join(dir, "ca.crt"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: roots}, errors.Join(err, unread)
}

func (s seam) command(n *node, all []*node) []string {
	args := []string{
		s.program, "start", s.security, "--data", n.dir, "--listen", n.addr, "--http", n.otherAddr,
		"--join", endpoints(all), "--machine", n.name, "--sync-counter-dir", s.syncCounterDir,
	}
	for _, setting := range s.settings {
		args = append(args, "--set", setting)
	}
	return args
}

func (s seam) run(ctx context.Context, endpoints string, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, s.program, append(args, s.security, "--endpoints", endpoints)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %s", args[0], bytes.TrimSpace(exit.Stderr))
	}
	return out, err
}

func (s seam) form(ctx context.Context, all []*node) error {
	for _, n := range all {
		if err := await(ctx, n.tls, n.otherAddr, "/healthz"); err != nil {
			return err
		}
	}
	if _, err := s.run(ctx, all[0].addr, "init"); err != nil {
		return err
	}
	return eventually(ctx, func() error {
		out, err := s.run(ctx, all[0].addr, "status", "--json")
		if err != nil {
			return err
		}
		var status struct {
			Nodes           []struct{ Replicas int }
			UnderReplicated int `json:"under_replicated"`
		}
		err = json.Unmarshal(out, &status)
		holders := 0
		for _, n := range status.Nodes {
			holders += min(1, n.Replicas)
		}
		if err == nil && (holders < len(all) || status.UnderReplicated > 0) {
			err = errors.New("the first range is not on every node")
		}
		return err
	})
}

func (s seam) drain(ctx context.Context, n *node, _ []*node) error {
	_, err := s.run(ctx, n.addr, "node", "drain")
	return err
}

func (s seam) undrain(ctx context.Context, n *node) error {
	if err := eventually(ctx, func() error {
		_, err := s.run(ctx, n.addr, "node", "drain", "--cancel")
		return err
	}); err != nil {
		return err
	}
	return await(ctx, n.tls, n.otherAddr, "/readyz")
}

func (s seam) check(ctx context.Context, all []*node) error {
	_, err := s.run(ctx, endpoints(all), "check")
	return err
}

type etcd struct{ program string }

// command departs from etcd's defaults only in its favor: room for the data,
// the same history as Seam keeps, a log long enough that a member which was away
// needs no snapshot, and no logging of each slow request.
func (e etcd) command(n *node, all []*node) []string {
	var members []string
	for _, m := range all {
		members = append(members, m.name+"=http://"+m.otherAddr)
	}
	return []string{
		e.program, "--name", n.name, "--data-dir", n.dir, "--initial-cluster", strings.Join(members, ","),
		"--listen-client-urls", "http://" + n.addr, "--advertise-client-urls", "http://" + n.addr,
		"--listen-peer-urls", "http://" + n.otherAddr, "--initial-advertise-peer-urls", "http://" + n.otherAddr,
		"--quota-backend-bytes", fmt.Sprint(int64(64 << 30)),
		"--auto-compaction-mode", "periodic", "--auto-compaction-retention", "2m",
		"--snapshot-count", "100000", "--snapshot-catchup-entries", "200000",
		"--log-level", "error",
	}
}

func (e etcd) form(ctx context.Context, all []*node) error { return e.check(ctx, all) }

func (etcd) drain(ctx context.Context, n *node, all []*node) error {
	var own, other struct {
		Leader string
		Header struct {
			ID string `json:"member_id"`
		}
	}
	successor := all[0]
	if successor == n {
		successor = all[1]
	}
	for m, status := range map[*node]any{n: &own, successor: &other} {
		text, err := fetch(ctx, nil, m.addr, "/v3/maintenance/status", "{}")
		if err = errors.Join(err, json.Unmarshal(text, status)); err != nil {
			return err
		}
	}
	if own.Leader != own.Header.ID {
		return nil
	}
	_, err := fetch(ctx, nil, n.addr, "/v3/maintenance/transfer-leadership", fmt.Sprintf(`{"targetID":%q}`, other.Header.ID))
	return err
}

func (etcd) undrain(ctx context.Context, n *node) error { return await(ctx, nil, n.addr, "/readyz") }

func (e etcd) check(ctx context.Context, all []*node) (err error) {
	for _, n := range all {
		err = errors.Join(err, e.undrain(ctx, n))
	}
	return err
}

func endpoints(all []*node) string {
	var addrs []string
	for _, n := range all {
		addrs = append(addrs, n.addr)
	}
	return strings.Join(addrs, ",")
}

// fetchTime bounds a fetch that has no deadline.
const fetchTime = 10 * time.Second

// fetch gets a page, or posts a body if there is one.
func fetch(ctx context.Context, secure *tls.Config, addr, path, body string) ([]byte, error) {
	if _, limited := ctx.Deadline(); !limited {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, fetchTime)
		defer cancel()
	}
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	scheme := "http://"
	if secure != nil {
		scheme = "https://"
	}
	req, err := http.NewRequestWithContext(ctx, method, scheme+addr+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := (&http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s%s: %s: %s", addr, path, resp.Status, bytes.TrimSpace(text))
	}
	return text, err
}

func await(ctx context.Context, secure *tls.Config, addr, path string) error {
	return eventually(ctx, func() error {
		_, err := fetch(ctx, secure, addr, path, "")
		return err
	})
}
