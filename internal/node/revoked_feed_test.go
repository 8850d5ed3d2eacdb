package node_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestFeedEndsOnceItsCertificateIsRevoked(t *testing.T) {
	t.Parallel()
	s := &secured{t: t}
	s.Cluster = testcluster.Start(t, testcluster.Config{Nodes: 1, Secure: true, Prepare: func(_ int, cfg *node.Config) { s.dir = cfg.CertsDir }})
	holder, config := s.issue(certs.Client)
	kv, err := client.New(client.Config{Endpoints: s.Endpoints(), TLS: config, Timeout: 2 * time.Second})
	must(t, err)
	defer kv.Close()
	ctx, cancel := context.WithCancel(t.Context()) // with a deadline, each read would be retried until then
	defer time.AfterFunc(time.Minute, cancel).Stop()
	revoked := false
	for _, err = range kv.Watch(ctx, nil, nil, client.WatchOptions{}) {
		if !revoked && err == nil {
			_, err := certs.Revoke(s.dir, filepath.Join(holder, "client.crt"))
			must(t, err)
			revoked = true
		}
	}
	if !errors.Is(err, client.ErrRefused) {
		t.Errorf("it ended with %v", err)
	}
}
