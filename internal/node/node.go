// Package node wires a store to its peers, its clients and its operator.
//
// The port, the services and the directory last as long as the node. The store
// and its part in the cluster are an instance, which the node replaces when the
// disk fails under it.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/scratch"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/membership/farewell"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/preauth"
	"github.com/seamkv/seam/internal/net/socket"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/node/repair"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/expiry"
	"github.com/seamkv/seam/internal/serve/backupapi"
	"github.com/seamkv/seam/internal/serve/cursorapi"
	"github.com/seamkv/seam/internal/serve/etcdapi"
	"github.com/seamkv/seam/internal/serve/history"
	"github.com/seamkv/seam/internal/serve/server"
	"github.com/seamkv/seam/internal/serve/systemapi"
	"github.com/seamkv/seam/internal/serve/transactions"
)

const (
	// seedCheckTime is how long a start waits for seeds to show that the folder is the wrong one. They can do so later too.
	seedCheckTime = 500 * time.Millisecond
	// finishTime is how long requests in flight have, once the leaders have left.
	finishTime = 2 * time.Second
)

// Node is one running server.
type Node struct {
	cfg            Config
	addr, httpAddr string
	certs          *certs.Source // nil if insecure

	lock         io.Closer
	port         *transport.Port
	directory    *directory.Table
	history      *history.History
	disk         reading[vfs.DiskUsage]
	server       *server.Server
	client       *client.Client // behind both APIs, relayed reads and transactions
	transactions *transactions.Service
	expiry       expiry.Sweeper
	scratch      scratch.Space
	system       *systemapi.Service
	watches      *etcdapi.Watches
	surveyor     *admin.Client // behind the console
	web          *preauth.Listener
	http         *http.Server
	backups      *backupapi.Service
	cursors      *cursorapi.Service

	// instance is the latest, even while it is stopped. It is nil if the node
	// started on a full disk or a broken store, until one opens.
	instance           atomic.Pointer[instance]
	reopened, rebuilds atomic.Uint64
	broken             atomic.Pointer[repair.Broken]
	lastKept           atomic.Pointer[kept]
	// undeclared belongs to the running instance's disown, and between instances to supervise.
	undeclared *repair.Undeclared

	// readings outlast a store, which is asked about again once it has stopped.
	readings admin.Readings

	claimant *claimant
	// claiming is set while the store waits for its keepers.
	claiming atomic.Bool

	// These belong to supervise.
	attempts repair.Attempts
	// supervised is set once Start is over.
	supervised bool

	// allTaken is closed once the server has every connection that the port will give it.
	allTaken chan struct{}
	failed   chan error
	ctx      context.Context
	cancel   context.CancelFunc
	wg       sync.WaitGroup
	close    func() error
}

// Start opens the data folder and serves. It waits neither for a cluster, nor for
// a full disk to have room.
func Start(cfg Config) (*Node, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	n := newNode(cfg)
	for _, step := range n.steps() {
		if err := step(); err != nil {
			n.Close()
			return nil, err
		}
	}
	n.wg.Go(n.supervise)
	n.wg.Go(n.keepHistory)
	if n.certs != nil {
		n.wg.Go(n.watchCertificate)
		n.wg.Go(n.keepRevocations)
	}
	n.cfg.Logger.Info("node started", "store", n.StoreID(), "listen", n.ListenAddr(), "advertise", n.addr, "http", n.httpAddr, "version", cfg.Version)
	return n, nil
}

func newNode(cfg Config) *Node {
	n := &Node{cfg: cfg, directory: directory.New(), history: history.New(), allTaken: make(chan struct{}), failed: make(chan error, 1)}
	n.cfg.Logger, n.disk.take = n.history.Logger(cfg.Logger), n.diskUsage
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	return n
}

// steps start the node, in order.
func (n *Node) steps() []func() error {
	return []func() error{n.takeFolder, n.listen, n.makeClient, n.makeSystem, n.openUnlessFull, n.serveClients, n.serveHTTP}
}

func (n *Node) listen() (err error) {
	if n.cfg.CertsDir != "" {
		if n.certs, err = n.loadCerts(); err != nil {
			return err
		}
	}
	if n.port, err = transport.Listen(n.cfg.Listen, n.certs, n.cfg.Logger); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if n.addr = n.cfg.Advertise; n.addr == "" {
		n.addr = reachableAt(n.cfg.Listen, n.port.Addr(), n.ownHost)
	}
	if host, _, _ := net.SplitHostPort(n.addr); n.certs != nil && !n.certs.Names(host) {
		n.cfg.Logger.Warn(`clients will refuse this node, whose certificate does not name the host that it advertises: add it with "seam certs", or use --advertise`, "host", host)
	}
	if n.cfg.HTTP != "" {
		if n.web, err = preauth.Listen(n.cfg.HTTP); err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		n.httpAddr = reachableAt(n.cfg.HTTP, n.web.Addr(), func() string {
			host, _, _ := net.SplitHostPort(n.addr)
			return host
		})
	}
	plan := memory.PlanFor(n.cfg.Settings.NodeMemory)
	plan.Connections = min(plan.Connections, int(socket.MaxDescriptors()/2))
	n.server = server.New(server.Config{
		Addr: n.addr, Directory: n.directory, Memory: plan, Audit: n.audit, System: n.systemStatus,
		Certs: n.certs, LatestTime: n.latestTime,
		Logger: n.cfg.Logger, History: n.history, Relay: n.relay, Gather: n.gather, Closed: n.closedForRestore, Coordinate: n.coordinate, Prove: n.prove, Behind: n.behind,
		Disk: func() (total, free int64) {
			usage := n.disk.get()
			return int64(usage.TotalBytes), int64(usage.AvailBytes)
		},
	})
	return nil
}

// openUnlessFull leaves the store of a full or failing disk for supervise to open, as it does one whose keepers are silent, and a broken one for it to replace.
func (n *Node) openUnlessFull() error {
	if n.claimant = newClaimant(n); !n.claimant.ask() {
		n.claiming.Store(true)
		n.cfg.Logger.Warn(errAwaitsKeepers.Error()+". Start them. If they are lost, delete the file and restart this node",
			"peers", addrsOf(n.claimant.claim.Unanswered()), "until", n.claimant.until, "file", n.path(farewell.File))
		return nil
	}
	err := n.openFirst()
	if errors.Is(err, errHeld) {
		n.cfg.Logger.Error("the store cannot open", "err", err)
		return nil
	} else if refused(err) {
		n.cfg.Logger.Error("the disk is full or failing, and the store will open once it has room and works", "err", err)
		return nil
	}
	return err
}

func (n *Node) openFirst() error {
	if err := n.open(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.ctx, seedCheckTime)
	defer cancel()
	members := n.instance.Load().members()
	if err := members.CheckSeeds(ctx); err != nil {
		return fmt.Errorf("data folder %s: %w", n.cfg.Dir, err)
	}
	if members.ClusterID() == "" {
		n.cfg.Logger.Info(`waiting for a cluster: run "seam init" once, unless a --join node is in one`)
	}
	return nil
}

// clientTLS is how the node's own clients reach other nodes.
func (n *Node) clientTLS() *tls.Config {
	if n.certs == nil {
		return nil
	}
	return n.certs.Peer()
}

// Addr returns the advertised address.
func (n *Node) Addr() string { return n.addr }

// ListenAddr returns the address that was bound.
func (n *Node) ListenAddr() string { return n.port.Addr().String() }

// HTTPAddr returns the address of the HTTP server, or "" if there is none.
func (n *Node) HTTPAddr() string { return n.httpAddr }

// StoreID returns the ID of the node's store, which changes if it is rebuilt, or 0
// if it has yet to open.
func (n *Node) StoreID() uint64 {
	if in := n.instance.Load(); in != nil {
		return in.id
	}
	return 0
}

// Failed delivers the error that made the node give up. It must still be closed.
func (n *Node) Failed() <-chan error { return n.failed }

// Stop transfers its leaderships, finishes the requests in flight, and closes the node.
// It takes a few seconds at most, and less if ctx ends.
func (n *Node) Stop(ctx context.Context) error {
	if inst := n.instance.Load(); inst != nil {
		inst.keeper.Stopping()
	}
	n.flushAudit(ctx)
	n.cfg.Logger.Info("handing off leaders before stopping")
	if left := n.server.ShedLeaders(ctx); left > 0 {
		n.cfg.Logger.Warn("stopping with leaders that found no successor", "leaders", left)
	}
	n.stopListening(ctx)
	finishing, cancel := context.WithTimeout(ctx, finishTime)
	defer cancel()
	if n.http != nil {
		_ = n.http.Shutdown(finishing) // Close ends what is left
	}
	n.server.Stop(finishing)
	if inst := n.instance.Load(); inst != nil && inst.ctx.Err() == nil {
		inst.prepareFarewell(ctx)
		inst.members().Leave()
	}
	return n.Close()
}

// stopListening refuses new connections, and takes those that have arrived. A proxy
// goes elsewhere when it is refused, but fails a call whose connection was taken and then closed.
func (n *Node) stopListening(ctx context.Context) {
	if n.web != nil {
		n.web.StopListening()
	}
	n.port.StopListening()
	select {
	case <-n.allTaken:
	case <-ctx.Done():
	case <-time.After(finishTime / 2):
	}
}

// Close stops the node at once, with no word to its peers or clients.
func (n *Node) Close() error { return n.close() }

// shutDown undoes as much of Start as was done.
func (n *Node) shutDown() (err error) {
	n.cancel()
	if n.port != nil {
		n.port.Close()
	}
	if n.http != nil {
		n.http.Close()
		n.surveyor.Close()
	} else if n.web != nil {
		n.web.Close()
	}
	if n.server != nil {
		n.server.Stop(n.ctx)
	}
	if n.client != nil {
		n.client.Close()
	}
	n.wg.Wait()
	if inst := n.instance.Load(); inst != nil {
		err = inst.stop()
	}
	if n.lock != nil {
		err = errors.Join(err, n.lock.Close())
	}
	return err
}
