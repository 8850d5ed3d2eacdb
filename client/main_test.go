package client_test

import (
	"context"
	"log"
	"sync"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

// The examples share a cluster of one node, which starts when first needed. It is a process: if
// they imported the node, "go mod tidy" would fetch its dependencies for every user of the client.
var (
	stopExampleNode = func() {}
	endpoints       = sync.OnceValue(startExampleNode)
)

func TestMain(m *testing.M) {
	localtest.Main(m)
	stopExampleNode()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func startExampleNode() []string {
	cluster := must(local.Start(context.Background(), local.Config{Binary: must(localtest.Build()), Nodes: 1, Settings: []string{"node.memory=256MiB"}}))
	stopExampleNode = func() { cluster.Close() }
	return cluster.Endpoints()
}

func connect() *client.Client {
	return must(client.New(client.Config{Endpoints: endpoints(), Insecure: true}))
}
