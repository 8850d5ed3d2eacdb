//go:build system

package etcdapi_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// ycsbModule repeats go-ycsb's own replacement, which applies only to a main module.
const ycsbModule = `module ycsb

go 1.26

require github.com/pingcap/go-ycsb v1.0.3

replace github.com/apache/thrift => github.com/apache/thrift v0.0.0-20171203172758-327ebb6c2b6d
`

// TestYCSB builds go-ycsb as it is published, which takes about five minutes of
// CPU the first time. Workload E is left out: its scan takes etcd's count for the
// number of keys returned.
func TestYCSB(t *testing.T) {
	dir := t.TempDir()
	run := func(program string, args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s %s: %v\n%s", program, args, err, out)
		}
		return string(out)
	}
	if err := os.WriteFile(filepath.Join(dir, "go.mod"), []byte(ycsbModule), 0o600); err != nil {
		t.Fatal(err)
	}
	run("go", "build", "-mod=mod", "-o", "go-ycsb", "github.com/pingcap/go-ycsb/cmd/go-ycsb")
	source := strings.TrimSpace(run("go", "list", "-m", "-f", "{{.Dir}}", "github.com/pingcap/go-ycsb"))

	cluster := startCluster(t)
	split(t, cluster, "usertable:user5")
	for _, step := range []struct{ phase, workload string }{{"load", "a"}, {"run", "a"}, {"run", "b"}, {"run", "c"}, {"run", "f"}, {"run", "d"}} {
		out := run("./go-ycsb", step.phase, "etcd", "-P", filepath.Join(source, "workloads", "workload"+step.workload),
			"-p", "etcd.endpoints="+strings.Join(cluster.Endpoints(), ","), "-p", "debug.pprof=127.0.0.1:0",
			"-p", "recordcount=8000", "-p", "operationcount=16000", "--threads", "16")
		_, summary, _ := strings.Cut(out, "Run finished")
		t.Logf("%s %s:%s", step.phase, step.workload, summary)
		// It exits with 0 whatever happens, and counts failures as operations such as READ_ERROR.
		if strings.Contains(summary, "_ERROR") || !regexp.MustCompile(`TOTAL +- Takes\(s\): \S+ Count: \d{4}`).MatchString(summary) {
			t.Errorf("%s %s failed:\n%s", step.phase, step.workload, out)
		}
	}
}
