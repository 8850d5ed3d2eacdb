package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/seamkv/seam/internal/ledger/transfers"
	"github.com/seamkv/seam/internal/ops/local"
)

func TestBenchLedger(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 3})
	ledger := strings.Fields("bench ledger --json --accounts 500 --rate 400 --duration 2s --min-age 100ms --request-timeout 1m " +
		"--archive --archive-rate 2 --span-entries 20 --seed 7 --shards 2 --shard")
	merge := []string{"bench", "merge"}
	var shards sync.WaitGroup
	for i, api := range []string{"native", "etcd"} {
		file := filepath.Join(t.TempDir(), "report.json")
		merge = append(merge, file)
		cmd := s.command(append(ledger[:len(ledger):len(ledger)], strconv.Itoa(i), "--api", api)...)
		shards.Go(func() {
			report, err := cmd.Output()
			if err != nil || os.WriteFile(file, report, 0o600) != nil {
				t.Errorf("the %s shard: %v\n%s", api, err, report)
			}
		})
	}
	shards.Wait()

	sum := decode[map[string]json.RawMessage](s, "ops_per_s errors wrong_answers merges write read follower_read", merge...)
	for _, class := range []string{"write", "read", "follower_read"} {
		for _, field := range []string{"p50_ms", "p99_ms", "p999_ms", "max_ms"} {
			if !strings.Contains(string(sum[class]), `"`+field+`":`) {
				t.Errorf("%s lacks %s", class, field)
			}
		}
	}
	s.mentions("0 wrong answers", merge...)
	s.fails(2, "each of 2 shards", merge[:3]...)
	s.fails(2, "native or etcd", "bench", "ledger", "--api", "redis")
	s.fails(2, "--seed", "bench", "ledger", "--shards", "2")
	s.fails(2, "an account for each shard", "bench", "ledger", "--accounts", "0")
	s.fails(1, "cannot reach", "bench", "ledger", "--endpoints", "127.0.0.1:1")
}

func TestBenchTransfers(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 3})
	for i, flags := range [][]string{
		{"--rate", "300", "--read-rate", "100"}, {"--rate", "0", "--concurrency", "16", "--house", "--request-ids", "unrelated"},
		{"--rate", "0", "--concurrency", "16", "--fee", "--read-rate", "100"}, {"--rate", "0", "--concurrency", "16", "--fee", "--statements"},
	} {
		if i == 2 {
			s.ok("config", "set", "txn.spread-from=1")
		}
		args := append([]string{"bench", "transfers", "--accounts", "50", "--ranges", "5", "--journal-ranges", "2", "--warm-up", "0", "--duration", "1s", "--audit-every", "50ms"}, flags...)
		out, progress, code := s.run(append(args, "--json")...)
		var r transfers.Report
		if err := json.Unmarshal([]byte(out), &r); err != nil || code != 0 || r.Paid == 0 || r.Audits == 0 || r.WrongAnswers > 0 {
			t.Errorf("%v ended with %d:\n%s%s", flags, code, progress, out)
		}
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	out := newShell(t).ok("demo", "--accounts", "1000", "--rate", "300", "--duration", "12s")
	for _, want := range []string{"http://127.0.0.1:", "Killing node3", "Restarting node3", "0 wrong answers", "replicas agree", "Killing node2", "The books balanced at all"} {
		if !strings.Contains(out, want) {
			t.Errorf("the demo does not say %q:\n%s", want, out)
		}
	}
}
