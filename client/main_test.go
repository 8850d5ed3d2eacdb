package client_test

import (
	"context"
	"log"
	"log/slog"
	"os"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/node"
)

// The examples share a cluster of one node, which starts when first needed.
var (
	stopExampleNode = func() {}
	endpoints       = sync.OnceValue(startExampleNode)
)

func TestMain(m *testing.M) {
	m.Run()
	stopExampleNode()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func startExampleNode() []string {
	config := node.Config{
		Dir: must(os.MkdirTemp("", "seam-example")), Listen: "127.0.0.1:0", Insecure: true,
		Settings: settings.Default(), Logger: slog.New(slog.DiscardHandler),
	}
	config.Settings.NodeMemory = 256 << 20
	n := must(node.Start(config))
	stopExampleNode = func() {
		n.Close()
		os.RemoveAll(config.Dir)
	}
	conn := must(grpc.NewClient(n.Addr(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	must(seampb.NewAdminClient(conn).Init(context.Background(), &seampb.InitRequest{}))
	return []string{n.Addr()}
}

func connect() *client.Client { return must(client.New(client.Config{Endpoints: endpoints()})) }
