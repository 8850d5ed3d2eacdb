//go:build system

package examples

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

var programs = []string{"pay.sh", "pay.py", "pay.mjs"}

// made is the date of every request ID.
var made = fmt.Sprint(time.Now().UnixNano())

// pay runs a program, which must exit with a code and print some text.
func pay(t *testing.T, env []string, code int, prints, program string, args ...string) {
	cmd := exec.CommandContext(t.Context(), "./"+program, append(args, made)...)
	cmd.Env = append(append(os.Environ(), "no_proxy=*"), env...)
	if out, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), prints) {
		t.Errorf("%s %q: %v\n%s", program, args, err, out)
	}
}

func seam(t *testing.T, c *local.Cluster, args ...string) string {
	out, err := c.Run(t.Context(), args...)
	if err != nil {
		t.Errorf("seam %q: %v", args, err)
	}
	return strings.TrimSpace(string(out))
}

// Each payment first goes through a proxy that loses the answer, so it is repeated even if no kill meets it.
func TestEachExamplePaysOnceWhileNodesAreKilled(t *testing.T) {
	c := localtest.Start(t, local.Config{Nodes: 3})
	first := c.Node(0).URL()
	lossy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if resp, err := http.Post(first+r.URL.Path, "application/json", r.Body); err == nil {
			resp.Body.Close()
		}
		panic(http.ErrAbortHandler)
	}))
	defer lossy.Close()
	env := []string{"SEAM_URLS=" + strings.Join([]string{lossy.URL, first, c.Node(1).URL(), c.Node(2).URL()}, ",")}

	var stop atomic.Bool
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop.Store(true)
	paid := make([]atomic.Int64, len(programs))
	for i, program := range programs {
		from, to := `a/"Zoë" \ `+program, "b/"+program
		seam(t, c, "range", "split", to)
		seam(t, c, "add", from, "1000000")
		wg.Go(func() {
			for ; !stop.Load(); paid[i].Add(1) {
				pay(t, env, 0, "paid at 1", program, from, to, "1", fmt.Sprint(program, paid[i].Load()))
			}
			if again := seam(t, c, "transfer", from, to, "1", "--min", "0", "--request-id", program+"0"); !strings.Contains(again, "replay") {
				t.Errorf("the command's repeat of the first payment of %s printed %q", program, again)
			}
			if n, left, got := paid[i].Load(), seam(t, c, "get", from), seam(t, c, "get", to); left != fmt.Sprint(1000000-n) || got != fmt.Sprint(n) {
				t.Errorf("after %d payments by %s, the payer has %s and the payee %s", n, program, left, got)
			}
		})
	}
	awaitPayments := func() {
		for i := range paid {
			for goal := paid[i].Load() + 2; paid[i].Load() < goal; {
				time.Sleep(time.Millisecond)
			}
		}
	}
	for _, n := range c.Nodes() {
		awaitPayments()
		n.Kill()
		awaitPayments()
		if err := n.Start(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := n.WaitReady(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEachExamplePaysAndIsDeclinedOverTLS(t *testing.T) {
	dir := t.TempDir()
	if err := certs.Generate(dir, []string{"127.0.0.1"}); err != nil {
		t.Fatal(err)
	}
	c := localtest.Start(t, local.Config{Nodes: 1, Certs: dir})
	env := []string{"SEAM_URLS=" + c.Node(0).URL(), "SEAM_CERTS=" + dir}
	for _, program := range programs {
		seam(t, c, "put", "alice", "100")
		pay(t, env, 0, "paid at 1", program, "alice", "bob", "70", program+"/1")
		pay(t, env, 3, "BELOW_MIN", program, "alice", "bob", "70", program+"/2")
	}
}

func TestNoExampleTakesAnothersAnswerForSeamsNo(t *testing.T) {
	c := localtest.Start(t, local.Config{Nodes: 1})
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	for _, program := range programs {
		seam(t, c, "put", "alice", "100")
		pay(t, []string{"SEAM_URLS=" + proxy.URL + "," + c.Node(0).URL() + "/"}, 0, "paid at 1", program, "alice", "bob", "70", program)
	}
}

func TestNoExamplePaysAgainOnceItsIDIsForgotten(t *testing.T) {
	c := localtest.Start(t, local.Config{Nodes: 1})
	env := []string{"SEAM_URLS=" + c.Node(0).URL()}
	seam(t, c, "put", "alice", "100")
	for _, program := range programs {
		pay(t, env, 0, "paid at 1", program, "alice", "bob", "10", program)
	}
	seam(t, c, "config", "set", "request.keep=1s")
	for _, program := range programs {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if _, err := c.Run(t.Context(), "request-status", program, "--transaction"); err != nil {
				break
			}
		}
		pay(t, env, 4, "REQUEST_ID_FORGOTTEN", program, "alice", "bob", "10", program)
	}
	if left := seam(t, c, "get", "alice"); left != "70" {
		t.Errorf("alice has %s", left)
	}
}
