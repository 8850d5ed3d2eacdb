package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

// These tests run the real program, as a script would.
func TestMain(m *testing.M) { localtest.Main(m) }

const waitTimeout = time.Minute

// A shell runs seam with some environment variables.
type shell struct {
	*testing.T
	env   []string
	stdin string
}

func newShell(t *testing.T, env ...string) shell { return shell{T: t, env: env} }

// startCluster returns a cluster, and a shell that is aimed at it.
func startCluster(t *testing.T, cfg local.Config) (*local.Cluster, shell) {
	c := localtest.Start(t, cfg)
	return c, newShell(t, "SEAM_INSECURE=1", "SEAM_ENDPOINTS="+strings.Join(c.Endpoints(), ","))
}

func (s shell) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.Context(), 3*waitTimeout)
	s.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, localtest.Binary(s), args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SEAM_") })
	// The race detector would otherwise sleep for a second at each exit.
	cmd.Env = append(append(cmd.Env, "GORACE=atexit_sleep_ms=0"), s.env...)
	cmd.Stdin = strings.NewReader(s.stdin)
	return cmd
}

func (s shell) run(args ...string) (stdout, stderr string, code int) {
	var out, errs bytes.Buffer
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); cmd.ProcessState == nil {
		s.Fatal(err)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

// ok returns the output of a command that must succeed without a complaint.
func (s shell) ok(args ...string) string {
	s.Helper()
	stdout, stderr, code := s.run(args...)
	if code != 0 || stderr != "" {
		s.Fatalf("seam %.80q: exit %d\n%s%s", args, code, stdout, stderr)
	}
	return stdout
}

// warns runs a command that must succeed, with some text on its standard error.
func (s shell) warns(want string, args ...string) {
	s.Helper()
	if stdout, stderr, code := s.run(args...); code != 0 || !strings.Contains(stderr, want) {
		s.Fatalf("seam %.80q: exit %d, with no warning of %q\n%s%s", args, code, want, stdout, stderr)
	}
}

func (s shell) prints(want string, args ...string) {
	s.Helper()
	if got := s.ok(args...); got != want {
		s.Errorf("seam %.80q: got %.200q, want %.200q", args, got, want)
	}
}

func (s shell) mentions(want string, args ...string) {
	s.Helper()
	if got := s.ok(args...); !strings.Contains(got, want) {
		s.Errorf("seam %q does not mention %q:\n%s", args, want, got)
	}
}

// fails runs a command that must exit with a code, and say why in one line.
func (s shell) fails(code int, why string, args ...string) {
	s.Helper()
	_, stderr, got := s.run(args...)
	if got != code || !strings.Contains(stderr, why) || !strings.HasPrefix(stderr, "seam: ") || strings.Count(stderr, "\n") != 1 {
		s.Errorf("seam %.80q: exit %d with %q, want %d with one line about %q", args, got, stderr, code, why)
	}
}

// decode runs a command with --json. The object, or each object in the array,
// must have all the fields named.
func decode[T any](s shell, fields string, args ...string) (v T) {
	s.Helper()
	out := []byte(s.ok(append(args, "--json")...))
	if err := json.Unmarshal(out, &v); err != nil {
		s.Fatalf("seam %q: %v\n%s", args, err, out)
	}
	objects := make([]map[string]any, 1)
	if json.Unmarshal(out, &objects[0]) != nil && json.Unmarshal(out, &objects) != nil {
		s.Fatalf("seam %q prints no objects: %s", args, out)
	}
	for _, object := range objects {
		for field := range strings.FieldsSeq(fields) {
			if object[field] == nil {
				s.Fatalf("seam %q lacks the field %q: %s", args, field, out)
			}
		}
	}
	return v
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

type (
	item struct {
		Key, Value string
		Timestamp  int64 `json:",string"`
		Total      int64
	}
	listedRange struct {
		ID, Generation     uint64
		Start, End, Leader string
		Replicas           []string
		LiveBytes          int64  `json:"live_bytes"`
		MergeStatus        string `json:"merge_status"`
	}
	listedNode struct {
		ID                   uint64
		Addr, State, Machine string
		Live                 bool
		Replicas, Leaders    int
	}
	clusterStatus struct {
		Nodes               []listedNode
		Ranges, Unavailable int
		UnderReplicated     int `json:"under_replicated"`
	}
	checkReport struct {
		OK                     bool
		Ranges, Replicas, Keys int
		Unreachable            []string
	}
)

func (s shell) ranges() []listedRange {
	s.Helper()
	return decode[[]listedRange](s, "id start end generation leader replicas live_bytes", "range", "list")
}

// layout writes the ranges as, say, "-m m-".
func (s shell) layout() string {
	s.Helper()
	var spans []string
	for _, r := range s.ranges() {
		spans = append(spans, r.Start+"-"+r.End)
	}
	return strings.Join(spans, " ")
}

func (s shell) status() clusterStatus {
	s.Helper()
	return decode[clusterStatus](s, "nodes ranges under_replicated unavailable", "status")
}

func (c clusterStatus) node(addr string) listedNode {
	for _, n := range c.Nodes {
		if n.Addr == addr {
			return n
		}
	}
	return listedNode{}
}

func (s shell) check() checkReport {
	s.Helper()
	r := decode[checkReport](s, "ok problems", "check", "--strict=false")
	if !r.OK {
		s.Errorf("seam check exits 0 with %+v", r)
	}
	return r
}

func numbered(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%s%03d", prefix, i))
	}
	return keys
}
