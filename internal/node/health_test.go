package node_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestHealthCanBeWatched(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, NoInit: true})
	probe := health.NewHealthClient(c.Conn(0))
	if _, err := probe.Check(t.Context(), &health.HealthCheckRequest{Service: "nothing"}); status.Code(err) != codes.NotFound {
		t.Errorf("an unknown service: %v", err)
	}
	if all, err := probe.List(t.Context(), &health.HealthListRequest{}); all.GetStatuses()["etcdserverpb.KV"].GetStatus() != health.HealthCheckResponse_NOT_SERVING {
		t.Errorf("the list is %v: %v", all, err)
	}
	watch, err := probe.Watch(t.Context(), &health.HealthCheckRequest{Service: "etcdserverpb.KV"})
	must(t, err)
	next := func(want health.HealthCheckResponse_ServingStatus) {
		t.Helper()
		if got, err := watch.Recv(); got.GetStatus() != want {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
	}
	next(health.HealthCheckResponse_NOT_SERVING)
	_, err = c.Admin(0).Init(t.Context(), &seampb.InitRequest{})
	must(t, err)
	next(health.HealthCheckResponse_SERVING)
	c.Stop(0)
	next(health.HealthCheckResponse_NOT_SERVING)
	if _, err := watch.Recv(); err == nil {
		t.Error("the watch outlived the node")
	}
}

// hangingDisk stops for good, until it is released, at the first write to the
// engine's manifest after it is armed. The engine holds a lock meanwhile.
type hangingDisk struct {
	vfs.FS
	armed, hung atomic.Bool
	released    chan struct{}
}

func newHangingDisk() *hangingDisk {
	d := &hangingDisk{released: make(chan struct{})}
	d.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d.armed.Load() && strings.Contains(op.Path, "MANIFEST") {
			d.hung.Store(true)
		}
		d.wait()
		return nil
	}))
	return d
}

func (d *hangingDisk) wait() {
	if d.hung.Load() {
		<-d.released
	}
}

func (d *hangingDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	d.wait()
	return vfs.Default.GetDiskUsage(path)
}

func TestProbesAnswerWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	disk := newHangingDisk()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) {
		cfg.FS, cfg.Settings.NodeMemory = disk, 16<<20
	}})
	release := sync.OnceFunc(func() { close(disk.released) })
	defer release()
	kv, value := connect(t, c.Endpoints(), nil), make([]byte, 64<<10)
	disk.armed.Store(true)
	eventually(t, "the metrics to say that the disk hangs", func() bool {
		kv.Go(t.Context(), client.OpPut([]byte("k"), value), func(client.Result, error) {})
		_, metrics := fetch(t, c.Node(0), nil, "/metrics")
		return disk.hung.Load() && strings.Contains(metrics, "\nseam_disk_hung 1\n")
	})
	if code, why := fetch(t, c.Node(0), nil, "/readyz"); code == 200 || !strings.Contains(why, "disk") {
		t.Errorf("/readyz: %d %s", code, why)
	}
	release()
	eventually(t, "the node to be ready again", func() bool {
		code, _ := fetch(t, c.Node(0), nil, "/readyz")
		return code == 200
	})
}
