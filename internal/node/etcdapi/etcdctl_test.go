//go:build system

package etcdapi_test

import (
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
