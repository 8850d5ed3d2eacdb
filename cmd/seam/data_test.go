package main

import (
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

func TestDataCommands(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	for name, test := range map[string]func(shell){
		"keys": testKeys, "the past": testThePast, "spans": testSpans, "counters": testCounters, "bad input": testBadInput,
		"transfers": testTransfers,
		"flags go anywhere": func(s shell) {
			s.env = nil
			at := c.Node(1).Addr
			s.prints("-1\n", "add", "anywhere", "-1", "--insecure", "--endpoints", at)
			s.prints("-3\n", "add", "--insecure", "--endpoints="+at, "anywhere", "--min", "-3", "-2")
			s.prints("-3\n", "--insecure", "--endpoints", "127.0.0.1:1,"+at, "get", "anywhere")
			s.mentions(at, "range", "--json", "list", "--insecure", "--endpoints", "127.0.0.1:1,"+at)
		},
	} {
		t.Run(name, func(t *testing.T) { test(newShell(t, s.env...)) })
	}
}

func testKeys(s shell) {
	s.fails(3, `key "k" not found`, "get", "k")
	s.prints("OK\n", "put", "k", "one")
	s.prints("one\n", "get", "k")
	s.fails(3, `key "k" exists`, "put", "k", "two", "--if-absent")
	s.fails(3, "another value", "put", "k", "two", "--if-value", "")
	put := decode[item](s, "key timestamp", "put", "k", "", "--if-value", "one")
	if got := decode[item](s, "key value timestamp", "get", "k"); got != put {
		s.Errorf("put %+v, got %+v", put, got)
	}
	s.mentions(`"deleted":true`, "del", "k", "--json")
	s.mentions(`"deleted":false`, "del", "k", "--json")
	s.fails(3, "not found", "get", "k")

	s.ok("put", "--escaped", `bin\x00\xff`, `a\x0ab`)
	s.prints("a\nb\n", "get", "--escaped", `bin\x00\xff`)
	s.prints(`bin\x00\xff`+"\t"+`a\x0ab`+"\n", "scan", "bin", "bio")
	s.ok("put", "--escaped", `bin\x00\xff`, "swapped", "--if-value", `a\x0ab`)
	s.ok("put", "--", "-dash", "--value")
	s.prints("--value\n", "get", "--", "-dash")

	longest := strings.Repeat("k", client.MaxKeySize)
	s.stdin = strings.Repeat("v", client.MaxValueSize)
	s.ok("put", longest, "--stdin")
	s.prints(s.stdin+"\n", "get", longest)
}

func testThePast(s shell) {
	first := decode[item](s, "timestamp", "put", "past", "first").Timestamp
	s.ok("put", "past", "second")
	s.prints("first\n", "get", "past", "--at", fmt.Sprint(first))
	s.prints("past\tfirst\n", "scan", "past", "pasu", "--at", fmt.Sprint(first))
	s.fails(3, "not found", "get", "--at", fmt.Sprint(first-1), "past")
	eventually(s.T, "a read of 200 ms ago saw the write", func() bool {
		out, _, _ := s.run("get", "past", "--at", "-200ms")
		return out == "second\n"
	})
	// A node that has no recent list of the pins serves all the history that it has, in which the key did not exist yet.
	eventually(s.T, "a read of a day ago was refused", func() bool {
		_, stderr, code := s.run("get", "past", "--at", "-24h")
		refused := code == 1 && strings.Contains(stderr, "too old")
		if !refused && (code != 3 || !strings.Contains(stderr, "not found")) || !strings.HasPrefix(stderr, "seam: ") || strings.Count(stderr, "\n") != 1 {
			s.Fatalf("a read of a day ago: exit %d with %q", code, stderr)
		}
		return refused
	})
	s.fails(1, "future", "get", "past", "--at", "2200-01-01T00:00:00Z")
}

func testSpans(s shell) {
	for _, k := range []string{"a", "b", "c", "d"} {
		s.ok("put", "span/"+k, k)
	}
	s.ok("range", "split", "span/c")
	s.prints("span/b\tb\nspan/c\tc\n", "scan", "span/b", "span/d")
	s.prints("span/a\nspan/b\nspan/c\n", "scan", "span/", "", "--keys-only", "--limit", "3")
	s.prints("span/c\tc\nspan/b\tb\n", "scan", "span/", "span/d", "--reverse", "--limit", "02")
	s.prints("4\n", "scan", "span/", "span0", "--count")
	s.prints("4\n", "scan", "span/", "span0", "--count", "--snapshot")
	s.fails(2, "--from-start", "del-range", "", "")
	s.fails(2, "--from-start", "del-range", "", "span/b", "--to-end")
	s.fails(2, "--to-end", "del-range", "span/b", "", "--from-start")
	for range 2 {
		s.prints("deleted 2 keys\n", "del-range", "span/b", "span/d", "--request-id", "trim")
	}
	decode[item](s, "timestamp deleted", "del-range", "span/b", "span/d")
	s.ok("put", "zz", "last")
	s.prints("deleted 1 key\n", "del-range", "zz", "", "--to-end")
	var got []string
	for _, it := range decode[[]item](s, "key value timestamp", "scan", "span/", "span0") {
		got = append(got, it.Key, it.Value)
	}
	if want := []string{"span/a", "a", "span/d", "d"}; !reflect.DeepEqual(got, want) {
		s.Errorf("got %q, want %q", got, want)
	}
	s.prints("[]\n", "scan", "span/b", "span/d", "--json")
}

func testCounters(s shell) {
	s.prints("10\n", "add", "n", "010")
	s.prints("5\n", "add", "n", "-5", "--min", "0")
	s.fails(3, "holds 5, and adding -6 would leave it below the minimum of 0", "add", "n", "-6", "--min", "0")
	for range 2 {
		s.prints("12\n", "add", "n", "7", "--request-id", "payment-1")
	}
	s.fails(2, "request", "add", "n", "8", "--request-id", "payment-1")
	s.fails(2, "cannot be empty", "add", "n", "8", "--request-id", "")
	s.fails(2, "Unix nanoseconds", "add", "fees", "3", "--request-id", "fee-0", "--request-date", "1700000000")
	s.fails(2, "needs a request ID", "add", "fees", "3", "--request-date", "1700000000000000000")
	for range 2 {
		s.prints("3\n", "add", "fees", "3", "--request-id", "fee-1", "--request-date", "1700000000000000000")
	}
	if got := decode[item](s, "key total timestamp", "add", "n", "-20"); got.Total != -8 {
		s.Errorf("got %+v", got)
	}
	s.prints("-8\n", "get", "n")
}

func testTransfers(s shell) {
	s.ok("range", "split", "pay/b")
	s.ok("add", "pay/alice", "100")
	rent := []string{"transfer", "pay/alice", "pay/bob", "70", "--min", "0", "--request-id", "rent"}
	s.prints("OK\n", rent...)
	s.mentions("a replay", rent...)
	s.mentions(`"replayed":true`, append(rent, "--json")...)
	s.fails(2, "different transaction", "transfer", "pay/alice", "pay/bob", "7", "--request-id", "rent")
	s.fails(3, "holds 30, and taking 31 would leave it below the minimum of 0", "transfer", "pay/alice", "pay/bob", "31", "--min", "0")
	s.fails(2, `"pay/bob": invalid request: the total would overflow`, "transfer", "pay/alice", "pay/bob", "9223372036854775807")
	s.fails(2, "same key", "transfer", "pay/bob", "pay/bob", "1")
	s.fails(2, "negative", "transfer", "pay/alice", "pay/bob", "-1")
	s.prints("pay/alice\t30\npay/bob\t70\n", "scan", "pay/", "pay0")
}

func testBadInput(s shell) {
	s.ok("put", "bad/text", "hello")
	s.ok("put", "bad/top", "9223372036854775807")
	tooLong := strings.Repeat("k", client.MaxKeySize+1)
	for _, args := range [][]string{{"put", "", "v"}, {"get", ""}, {"del", ""}, {"add", "", "1"}, {"range", "split", "bad/u", ""},
		{"put", tooLong, "v"}, {"get", tooLong}, {"range", "split", tooLong}} {
		s.fails(2, "key", args...)
	}
	s.fails(2, "span", "scan", "bad/z", "bad/a")
	s.fails(2, "span", "del-range", "bad/z", "bad/a")
	s.fails(2, "not a decimal number", "add", "bad/text", "1")
	s.fails(2, "overflow", "add", "bad/top", "1")
	s.fails(2, "not a whole number", "add", "bad/top", "1.5")
	s.fails(2, "not a whole number", "add", "bad/top", "-9223372036854775809")
	s.stdin = strings.Repeat("v", client.MaxValueSize+1)
	s.fails(2, "value", "put", "bad/text", "--stdin")
	s.prints("bad/text\thello\nbad/top\t9223372036854775807\n", "scan", "bad/", "bad0")
}

// A script repeats a write that has failed. Here the output goes to a log on a full disk.
func TestAppliedWriteDoesNotExitAsAFailure(t *testing.T) {
	t.Parallel()
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	reader, unread, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer unread.Close()
	_, s := startCluster(t, local.Config{Nodes: 1})
	for _, out := range []*os.File{full, unread} {
		for _, line := range []string{"put a 1", "add a 70", "transfer a b 70", "del a", "del-range a c",
			"range split m", "range merge a", "backup --to " + t.TempDir(), "config set history.keep=1h", "upgrade"} {
			cmd := s.command(strings.Fields(line)...)
			cmd.Stdout = out
			if err := cmd.Run(); cmd.ProcessState.ExitCode() != 5 {
				t.Errorf("seam %s > %s: %v", line, out.Name(), err)
			}
		}
	}
}

func TestPutWaitsForItsInputOutsideItsTimeout(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "report", "old")
	cmd := s.command("put", "report", "--stdin", "--timeout", "8s")
	input, producer := io.Pipe()
	cmd.Stdin = input
	time.AfterFunc(9*time.Second, func() { producer.Close() })
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
