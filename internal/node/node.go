// Package node wires a store to its peers, its clients and its operator.
package node

import (
	"context"
	"errors"
)

// Node is one running server.
type Node struct{ addr, httpAddr string }

// Start opens the data folder and serves. It does not wait for a cluster.
func Start(cfg Config) (*Node, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	return nil, errors.New("node: the store is not wired in yet")
}

// Addr returns the advertised address.
func (n *Node) Addr() string { return n.addr }

// HTTPAddr returns the address of the HTTP server, or "" if there is none.
func (n *Node) HTTPAddr() string { return n.httpAddr }

// StoreID returns the ID of the node's store, which changes if it is rebuilt.
func (n *Node) StoreID() uint64 { return 0 }

// Failed delivers the error that made the node give up. It must still be closed.
func (n *Node) Failed() <-chan error { return nil }

// Stop hands off leaders, finishes the requests in flight, and closes the node.
// It takes a few seconds at most, and less if ctx ends.
func (n *Node) Stop(ctx context.Context) error { return nil }

// Close stops the node at once, with no word to its peers or clients.
func (n *Node) Close() error { return nil }
