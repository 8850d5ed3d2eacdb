package node_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/health"
	"github.com/seamkv/seam/internal/storage/synccounter/countertest"
)

// A site is a set of machines whose disks, reboots, --join lists and links a test controls.
type site struct {
	t        *testing.T
	host     string
	port     int
	settings settings.Settings
	// gated puts a gate before each machine that is added, so that links between nodes can be cut. Clients reach them all.
	gated bool
	// withheld, if set, are bytes that no gate lets through. It closes the connection.
	withheld atomic.Pointer[[]byte]

	mu       sync.Mutex
	machines []*machine
	cut      linkTest
	// passing has a function for each connection between nodes, which closes it if it should now be cut.
	passing  []func()
	warnings bytes.Buffer
	told     sync.Once
}

type linkTest func(a, b *machine, lane transport.Lane) bool

// A machine is what outlives a node's restarts.
type machine struct {
	site                      *site
	dir, memory, listen, addr string
	join                      []string
	fs                        vfs.FS
	node                      *node.Node
	// cluster is its --cluster.
	cluster string
}

func newSite(t *testing.T) *site {
	s := &site{t: t, host: fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)), port: 12000, settings: settings.Default()}
	s.settings.NodeMemory = 128 << 20
	s.settings.FirstReplicas = 3 // so that the first three machines stay the only voters, however many join
	return s
}

// Write takes the nodes' warnings.
func (s *site) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.warnings.Write(line)
}

// warned returns the warnings that have some words in them.
func (s *site) warned(words string) (lines string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for line := range strings.Lines(s.warnings.String()) {
		if strings.Contains(line, words) {
			lines += line
		}
	}
	return lines
}

// tellOfFailure logs what each running node reports, and the warnings, if the test has failed.
func (s *site) tellOfFailure() {
	if !s.t.Failed() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	for _, m := range s.machines {
		if m.node != nil {
			operator := admin.New([]string{m.listen}, nil)
			status, err := operator.Status(ctx)
			replicas, _ := operator.Inspect(ctx, m.listen, new(seampb.InspectRequest))
			s.t.Logf("%s reports %v (error: %v), and has %v", m.addr, status, err, replicas.GetReplicas())
			operator.Close()
		}
	}
	s.t.Log(s.warned(""))
}

func (s *site) address() string {
	s.port++
	return fmt.Sprintf("%s:%d", s.host, s.port)
}

// add returns machines that are off. They join the given ones, or else each other.
func (s *site) add(count int, join ...*machine) (added []*machine) {
	for range count {
		m := &machine{site: s, dir: s.t.TempDir(), memory: countertest.Dir(s.t), listen: s.address()}
		if m.addr = m.listen; s.gated {
			m.addr = s.address()
			m.openGate()
		}
		s.t.Cleanup(func() { s.told.Do(s.tellOfFailure); m.kill() })
		added = append(added, m)
	}
	if len(join) == 0 {
		join = added
	}
	for _, m := range added {
		m.join = addrsOf(join...)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.machines = append(s.machines, added...)
	return added
}

// found starts a cluster on new machines, and waits until it is whole. Its key k is "old".
func (s *site) found(count int) []*machine {
	all := s.add(count)
	s.start(all...)
	_, err := s.operator(all[0]).Init(s.t.Context(), false)
	must(s.t, err)
	s.awaitWhole(all...)
	s.put("old", all...)
	return all
}

func (s *site) start(machines ...*machine) {
	s.t.Helper()
	for _, m := range machines {
		must(s.t, m.tryStart())
	}
}

func (m *machine) tryStart() (err error) {
	s := m.site
	m.node, err = node.Start(node.Config{
		Dir: m.dir, FS: m.fs, Listen: m.listen, Advertise: m.addr, Join: m.join, Cluster: m.cluster, Machine: m.addr, Insecure: true,
		SyncCounterDir: m.memory, Settings: s.settings, Workers: 1,
		Logger: slog.New(slog.NewTextHandler(s, &slog.HandlerOptions{Level: slog.LevelWarn})).With("at", m.addr),
	})
	return err
}

// kill ends the processes. Their sync counters stay.
func (s *site) kill(machines ...*machine) {
	for _, m := range machines {
		m.kill()
	}
}

// powerOff ends the processes, and loses their sync counters.
func (s *site) powerOff(machines ...*machine) {
	for _, m := range machines {
		m.kill()
		m.memory = countertest.Dir(s.t)
	}
}

func (m *machine) kill() {
	if m.node != nil {
		m.node.Close()
		m.node = nil
	}
}

// backUp copies the folder while the node is stopped for a moment.
func (m *machine) backUp() string {
	backup := m.site.t.TempDir()
	m.kill()
	must(m.site.t, os.CopyFS(backup, os.DirFS(m.dir)))
	m.site.start(m)
	return backup
}

// replaceDisk turns the machine off, and gives it an empty folder, or a backup.
func (m *machine) replaceDisk(backup string) {
	m.site.powerOff(m)
	if m.dir = backup; backup == "" {
		m.dir = m.site.t.TempDir()
	}
}

// replace follows "A node or its disk is lost" in docs/runbooks.md.
func (s *site) replace(m *machine, all []*machine) {
	old := m.node.StoreID()
	m.replaceDisk("")
	s.start(m)
	s.awaitWhole(all...)
	must(s.t, s.operator(all...).DeclareGone(s.t.Context(), &seampb.NodeStatus{Store: old}))
}

// setCuts cuts the links that match in either direction, and heals the rest.
func (s *site) setCuts(cut linkTest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cut = cut
	for _, review := range s.passing {
		review()
	}
}

// isolate cuts some machines off from all the others.
func (s *site) isolate(side ...*machine) {
	s.setCuts(func(a, b *machine, _ transport.Lane) bool {
		return slices.Contains(side, a) && !slices.Contains(side, b)
	})
}

// mayPass reports whether a node's connection to a machine is let through, and calls end if it is cut later.
func (m *machine) mayPass(hello *transport.Hello, end func() error) bool {
	s := m.site
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.machines, func(from *machine) bool { return from.addr == hello.Addr })
	isCut := func() bool {
		return i >= 0 && s.machines[i] != m && s.cut != nil && (s.cut(s.machines[i], m, hello.Lane) || s.cut(m, s.machines[i], hello.Lane))
	}
	s.passing = append(s.passing, func() {
		if isCut() {
			end()
		}
	})
	return !isCut()
}

// A censor fails a write that has the site's withheld bytes in it.
type censor struct {
	to   io.Writer
	site *site
}

func (c censor) Write(data []byte) (int, error) {
	if withheld := c.site.withheld.Load(); withheld != nil && bytes.Contains(data, *withheld) {
		return 0, io.ErrClosedPipe
	}
	return c.to.Write(data)
}

func (m *machine) openGate() {
	t := m.site.t
	listener, err := net.Listen("tcp", m.addr)
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	ctx := t.Context()
	pass := func(near net.Conn) {
		defer near.Close()
		defer context.AfterFunc(ctx, func() { near.Close() })()
		const lead = len("SEAM") + 1 + frame.HeaderSize
		in, hello := bufio.NewReaderSize(near, 16<<10), new(transport.Hello)
		in.Peek(1)
		if first, _ := in.Peek(in.Buffered()); len(first) > lead && bytes.HasPrefix(first, []byte("SEAM")) {
			_ = hello.UnmarshalVT(first[lead:]) // more may follow it
		}
		if !m.mayPass(hello, near.Close) {
			return
		}
		far, err := net.Dial("tcp", m.listen)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { io.Copy(censor{near, m.site}, far); near.Close() }()
		io.Copy(censor{far, m.site}, in)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go pass(near)
		}
	}()
}

func addrsOf(machines ...*machine) (addrs []string) {
	for _, m := range machines {
		addrs = append(addrs, m.addr)
	}
	return addrs
}

func storesOf(machines ...*machine) (stores []uint64) {
	for _, m := range machines {
		stores = append(stores, m.node.StoreID())
	}
	return stores
}

func (s *site) operator(endpoints ...*machine) *admin.Client {
	operator := admin.New(addrsOf(endpoints...), nil)
	s.t.Cleanup(operator.Close)
	return operator
}

func (s *site) client(endpoints ...*machine) *client.Client {
	return connect(s.t, addrsOf(endpoints...), nil)
}

func (m *machine) askStatus() (*seampb.StatusResponse, error) {
	operator := admin.New([]string{m.addr}, nil)
	defer operator.Close()
	return operator.Status(m.site.t.Context())
}

func (m *machine) status() *seampb.StatusResponse {
	status, _ := m.askStatus()
	return status
}

// awaitNode waits until the machine reports some node that matches.
func (m *machine) awaitNode(what string, match func(*seampb.NodeStatus) bool) {
	m.site.t.Helper()
	eventually(m.site.t, what, func() bool { return slices.ContainsFunc(m.status().GetNodes(), match) })
}

func (s *site) put(value string, endpoints ...*machine) {
	s.t.Helper()
	kv := s.client(endpoints...)
	defer kv.Close()
	_, err := kv.Put(s.t.Context(), []byte("k"), []byte(value))
	must(s.t, err)
}

// expect fails the test unless a current read of k gives a value.
func (s *site) expect(value string, endpoints ...*machine) {
	s.t.Helper()
	if got, err := s.client(endpoints...).Get(s.t.Context(), []byte("k")); err != nil || string(got.Value) != value {
		s.t.Fatalf("got %q, %v; want %q\n%s", got.Value, err, value, s.warned(""))
	}
}

// expectOnly fails the test if a current read of k gives anything but a value or, after some time, an error.
func (s *site) expectOnly(value string, within time.Duration, endpoints ...*machine) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), within)
	defer cancel()
	if got, err := s.client(endpoints...).Get(ctx, []byte("k")); err == nil && string(got.Value) != value {
		s.t.Fatalf("a current read gave %q, though %q was acknowledged", got.Value, value)
	}
}

// ailment says why some running machines are not one whole cluster, or returns "".
func (s *site) ailment(machines ...*machine) string {
	for _, m := range machines {
		status, err := m.askStatus()
		if err != nil {
			return err.Error()
		}
		well, seen := 0, ""
		for _, n := range status.GetNodes() {
			seen += fmt.Sprintf("; %s is %v, and %d of its replicas wait", n.Addr, n.State, n.Waiting)
			if n.State == seampb.NodeStatus_LIVE && n.Waiting == 0 && slices.Contains(storesOf(machines...), n.Store) {
				well++
			}
		}
		if well < len(machines) || status.Ranges == 0 || health.Mendable(status)+status.Unavailable > 0 {
			return fmt.Sprintf("%s sees %d of %d nodes well, and %d of %d ranges unavailable%s", m.addr, well, len(machines), status.GetUnavailable(), status.GetRanges(), seen)
		}
	}
	return ""
}

// awaitWhole waits until some machines have been one whole cluster for half a second.
func (s *site) awaitWhole(machines ...*machine) {
	s.t.Helper()
	for deadline, well := time.Now().Add(40*time.Second), 0; well < 5; time.Sleep(100 * time.Millisecond) {
		ailment := s.ailment(machines...)
		if well++; ailment == "" {
			continue
		}
		if well = 0; time.Now().After(deadline) {
			s.t.Fatalf("after 40 s, %s\ngoroutines have waited up to %.2f s for a processor\n%s", ailment, longestWaitToRun(), s.warned(""))
		}
	}
}

// longestWaitToRun tells a starved process from a stuck node. A late sleep would not, since timers pass the queue.
func longestWaitToRun() (seconds float64) {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	waits := sample[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		if count > 0 {
			seconds = waits.Buckets[i]
		}
	}
	return seconds
}
