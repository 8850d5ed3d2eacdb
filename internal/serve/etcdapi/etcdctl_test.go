//go:build system

package etcdapi_test

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestEtcdctl(t *testing.T) {
	cluster := startCluster(t)
	split(t, cluster, "b")
	for _, step := range []struct{ args, stdin, want string }{
		{args: "endpoint health --cluster", want: `(?s)(is healthy.*){3}`},
		{args: "endpoint status -w table", want: `3\.7\.0`},
		{args: "member list", want: `(?s)(started.*){3}`},
		{args: "put a 1", want: `^OK\n$`},
		{args: "put b 2", want: `^OK\n$`},
		{args: "put b 3 --prev-kv", want: `^OK\nb\n2\n$`},
		{args: "put b --ignore-value", want: `^OK\n$`},
		{args: "get b -w fields", want: `"Version" : 3\n"Value" : "3"`},
		{args: "get a c", want: `^a\n1\nb\n3\n$`},
		{args: "get a --from-key --order DESCEND --keys-only --limit 1", want: `^b\n\n$`},
		{args: "get a --rev 1", want: `required revision has been compacted`},
		{args: "txn", stdin: "value(\"a\") = \"1\"\n\nput a 4\nget a\n\nget a\n\n", want: `^SUCCESS\n\nOK\n\na\n4\n$`},
		{args: "txn", stdin: "version(\"a\") > \"5\"\n\ndel a\n\nget a\n\n", want: `^FAILURE\n\na\n4\n$`},
		{args: "txn", stdin: "value(\"b\") = \"3\"\n\nput a 5\nput b 6\nget a c\n\n\n", want: `^SUCCESS\n\nOK\n\nOK\n\na\n5\nb\n6\n$`},
		{args: "lease grant 10", want: `Unimplemented`},
		{args: "del a c --prev-kv", want: `(?m)^2\na\n5\nb\n6\n$`},
		{args: "get a --from-key", want: `^$`},
	} {
		cmd := exec.CommandContext(t.Context(), "etcdctl", strings.Fields(step.args)...)
		cmd.Env = []string{"ETCDCTL_ENDPOINTS=" + cluster.Endpoints()[1]}
		cmd.Stdin = strings.NewReader(step.stdin)
		out, err := cmd.CombinedOutput()
		if cmd.ProcessState == nil || !regexp.MustCompile(step.want).Match(out) {
			t.Errorf("etcdctl %s: %v\n%s\nwant %s", step.args, err, out, step.want)
		}
	}
}

func TestEtcdctlWatchesAndCompacts(t *testing.T) {
	cluster := startCluster(t)
	split(t, cluster, "k/2")
	c := dial(t, cluster.Endpoints()...)
	first, second := put(t, c, "k/1", "a"), put(t, c, "k/2", "b")
	etcdctl := func(args ...any) *exec.Cmd {
		cmd := exec.CommandContext(patient(t), "etcdctl", strings.Fields(fmt.Sprintln(args...))...)
		cmd.Env = []string{"ETCDCTL_ENDPOINTS=" + cluster.Endpoints()[1]}
		return cmd
	}
	watch := etcdctl("watch k/ --prefix --prev-kv --rev", first)
	out, err := watch.StdoutPipe()
	check(t, errors.Join(err, watch.Start()))
	defer watch.Wait()
	defer watch.Process.Kill()
	expect := func(want string) {
		got := make([]byte, len(want))
		if _, err := io.ReadFull(out, got); string(got) != want {
			t.Fatalf("etcdctl watch printed %q, not %q: %v", got, want, err)
		}
	}
	expect("PUT\nk/1\na\nPUT\nk/2\nb\n")
	cluster.Kill(1)
	cluster.Restart(1)
	cluster.WaitHealthy()
	_, err = dial(t, cluster.Endpoints()[0]).Delete(t.Context(), "k/1")
	check(t, err)
	expect("DELETE\nk/1\na\nk/1\n\n")

	for _, step := range []struct {
		*exec.Cmd
		want string
	}{
		{etcdctl("compact --command-timeout 1m", second), fmt.Sprint("compacted revision ", second)},
		{etcdctl("get k/1 --rev", first), "required revision has been compacted"},
		{etcdctl("watch k/1 --rev", first), "required revision has been compacted"},
	} {
		if out, err := step.CombinedOutput(); !strings.Contains(string(out), step.want) {
			t.Errorf("%v: %v\n%s\nwant %s", step.Args, err, out, step.want)
		}
	}
}

func TestEtcdctlOverTLS(t *testing.T) {
	var dir string
	cluster := testcluster.Start(t, testcluster.Config{Secure: true, Prepare: func(_ int, cfg *node.Config) { dir = cfg.CertsDir }})
	const client = "--cacert ca.crt --cert client.crt --key client.key "
	for _, step := range []struct{ args, want string }{
		{client + "put a 1", `^OK\n$`},
		{client + "endpoint health --cluster", `(?s)(https://\S+ is healthy.*){3}`},
		{"--cacert ca.crt --command-timeout 1s put a 2", `Error:`},
		{client + "get a", `^a\n1\n$`},
	} {
		cmd := exec.CommandContext(t.Context(), "etcdctl", strings.Fields(step.args)...)
		cmd.Dir, cmd.Env = dir, []string{"ETCDCTL_ENDPOINTS=https://" + cluster.Endpoints()[1]}
		if out, err := cmd.CombinedOutput(); !regexp.MustCompile(step.want).Match(out) {
			t.Errorf("etcdctl %s: %v\n%s\nwant %s", step.args, err, out, step.want)
		}
	}
}
