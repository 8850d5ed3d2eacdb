package chaos

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// revocationLimit is how long a revoked certificate may keep its connections.
const revocationLimit = 2 * time.Second

// accessScript has callers try what their certificates do not allow, during a storm.
func accessScript() Script {
	return Script{nodes: 3, secure: true, settings: StormSettings, demands: workloadDemands(10), play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		trespasses, err := r.trespasses()
		if err != nil {
			return err
		}
		allowed := make([]bool, len(trespasses))
		ctx, stop := context.WithCancel(r.playing)
		defer stop()
		stormed := make(chan error, 1)
		go func() {
			defer stop()
			stormed <- r.dealNamed([]string{"kill", "kill-all", "pause", "partition", "wipe"}, 30*time.Second)
		}()
		inParallel(len(trespasses), len(trespasses), func(i int) error {
			for sleep(ctx, 50*time.Millisecond) == nil {
				call, cancel := context.WithTimeout(ctx, time.Second)
				allowed[i] = allowed[i] || trespasses[i].try(call) == nil
				cancel()
			}
			return nil
		})
		err = <-stormed
		for i, t := range trespasses {
			err = errors.Join(err, expect(!allowed[i], "%s was allowed", t.what))
		}
		return errors.Join(err, r.logsAdminAction())
	}}
}

type trespass struct {
	what string
	try  func(context.Context) error
}

// trespasses are calls that must never succeed. Their writes are to a key that the
// checker reads back, so one that happens unanswered shows too.
func (r *run) trespasses() (all []trespass, _ error) {
	key := r.bulkKey(0)
	put := checker.Op{Kind: checker.Put, Key: key, Value: "trespass"}
	forbid := func(who string, via api, ops ...checker.Op) {
		for _, op := range ops {
			all = append(all, trespass{fmt.Sprintf("a %s by %s through %s", op.Kind, who, via.name()), func(ctx context.Context) error {
				attempt := op
				return via.send(ctx, &attempt)
			}})
		}
	}
	reader, errReader := r.issue(certs.Grant{Role: certs.Reader, Name: "reader"})
	writer, errWriter := r.issue(certs.Grant{Role: certs.Client, Name: "writer"})
	limited, errLimited := r.issue(certs.Grant{Role: certs.Client, Name: "limited", Prefixes: [][]byte{[]byte("other/")}})
	revoked, errRevoked := r.revokedInUse(key)
	elsewhere := filepath.Join(r.cfg.Dir, "other-authority")
	if err := errors.Join(errReader, errWriter, errLimited, errRevoked, certs.Generate(elsewhere, nil)); err != nil {
		return nil, err
	}
	foreign, err := certs.ClientTLS(elsewhere, certs.Admin)
	if err != nil {
		return nil, err
	}
	foreign.RootCAs = r.secure.RootCAs
	nameless := r.secure.Clone()
	nameless.Certificates, nameless.GetClientCertificate = nil, nil
	anything := []checker.Op{put, {Kind: checker.Get, Key: key}, {Kind: checker.Scan, Key: key, End: r.bulkKey(1), Recent: true}}
	for _, via := range revoked {
		forbid("a revoked certificate", via, anything...)
	}
	for _, c := range []struct {
		who    string
		secure *tls.Config
		ops    []checker.Op
	}{
		{"plain text", nil, anything},
		{"a caller with no certificate", nameless, anything},
		{"another authority's admin", foreign, anything},
		{"a client of another prefix", limited, anything},
		{"a reader", reader, []checker.Op{put}},
	} {
		vias, err := r.dialBoth(c.secure)
		if err != nil {
			return nil, err
		}
		for _, via := range vias {
			forbid(c.who, via, c.ops...)
		}
	}
	plain, err := r.dialAs(writer)
	return append(all, trespass{"a split by a client", func(ctx context.Context) error {
		// The key is new each time, since a client may find that one begins a range already.
		return plain.Split(ctx, fmt.Append(nil, key, r.serial.Add(1)))
	}}), err
}

// revokedInUse returns callers whose certificate was revoked while they were connected, as long ago as they may stay so.
func (r *run) revokedInUse(key string) ([]api, error) {
	const name = "revoked"
	secure, err := r.issue(certs.Grant{Role: certs.Client, Name: name})
	if err != nil {
		return nil, err
	}
	vias, err := r.dialBoth(secure)
	if err != nil {
		return nil, err
	}
	for _, via := range vias {
		if _, err := r.insist(r.ctx, via, checker.Op{Kind: checker.Get, Key: key}); err != nil {
			return nil, err
		}
	}
	r.note("revoke a certificate")
	_, err = certs.Revoke(r.cfg.Certs, filepath.Join(r.cfg.Dir, name, "client.crt"))
	return vias, errors.Join(err, sleep(r.ctx, revocationLimit))
}

// logsAdminAction requires that some node's log names the admin who has split a range.
func (r *run) logsAdminAction() error {
	const name = "auditable"
	secure, err := r.issue(certs.Grant{Role: certs.Admin, Name: name})
	if err != nil {
		return err
	}
	admin, err := r.dialAs(secure)
	if err != nil {
		return err
	}
	if err := await(r.ctx, settleLimit, func(ctx context.Context) error { return admin.Split(ctx, []byte(r.bulkKey(7))) }); err != nil {
		return err
	}
	return expect(slices.ContainsFunc(r.cluster.Nodes(), func(n *local.Node) bool {
		log, _ := os.ReadFile(n.Log)
		return slices.ContainsFunc(strings.Split(string(log), "\n"), func(line string) bool {
			return strings.Contains(line, "admin action") && strings.Contains(line, name)
		})
	}), "no node logged the split by %q", name)
}

// issue makes a certificate, in a folder of the run that has its name.
func (r *run) issue(g certs.Grant) (*tls.Config, error) {
	dir := filepath.Join(r.cfg.Dir, g.Name)
	if err := certs.Issue(r.cfg.Certs, dir, g); err != nil {
		return nil, err
	}
	return certs.ClientTLS(dir, g.Role, certs.Client) // a reader's files are named as a client's
}

// dialAs returns a Go client that lasts as long as the run.
func (r *run) dialAs(secure *tls.Config) (*goAPI, error) {
	via, err := dialGo(r.endpoints, secure)
	if err == nil {
		r.cleanups = append(r.cleanups, func() { via.Close() })
	}
	return via, err
}

// dialBoth returns a Go client, and an etcd client of the first node.
func (r *run) dialBoth(secure *tls.Config) ([]api, error) {
	native, err := r.dialAs(secure)
	if err != nil {
		return nil, err
	}
	etcd, err := dialEtcd(r.endpoints[0], secure)
	if err != nil {
		return nil, err
	}
	r.cleanups = append(r.cleanups, func() { etcd.Close() })
	return []api{native, etcd}, nil
}
