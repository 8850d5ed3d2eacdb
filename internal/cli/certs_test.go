package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/txn/plan"
)

func TestEveryPrefixCoversTheRequestIDsThatClientsMakeUp(t *testing.T) {
	dir := t.TempDir()
	if err := certs.Generate(dir, nil); err != nil {
		t.Fatal(err)
	}
	for size, want := range map[int]int{223: 0, 224: exitInvalid} {
		prefix := strings.Repeat("p", size)
		code := Main([]string{"certs", "issue", "app", "--dir", dir, "--out", t.TempDir(), "--prefix", prefix}, io.Discard, io.Discard)
		if covers := strings.HasPrefix(string(plan.SpillID([]byte(prefix+"key"), []byte("id"))), prefix); code != want || covers != (code == 0) {
			t.Errorf("with a prefix of %d bytes, the exit code is %d, and it covers the ID: %v", size, code, covers)
		}
	}
}

func TestMistypedCertsCommandChangesNothing(t *testing.T) {
	dir := t.TempDir()
	if err := certs.Generate(dir, []string{"db1"}); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(filepath.Join(dir, "node.key"))
	for _, line := range []string{"revok client.crt", "revok", "isue ann", "list", "db1 certs/ann/client.crt", "undo client.crt", "https://db1", ",", "revoke-client ann", "revoke_all", "new-cert ann", "issue revoked.crt"} {
		code := Main(append([]string{"certs", "--dir", dir}, strings.Fields(line)...), io.Discard, io.Discard)
		if after, _ := os.ReadFile(filepath.Join(dir, "node.key")); code != exitInvalid || string(after) != string(before) {
			t.Fatalf("seam certs %s: exit code %d, or the node's key was replaced", line, code)
		}
	}
}

func TestRenewalDropsAHostOnlyWhenAsked(t *testing.T) {
	dir := t.TempDir()
	for _, step := range []struct{ args, want string }{
		{"db1:7400,db2:7400, [::2]:7400", "db1 db2 ::2"},
		{"list:7400", "db1 db2 list ::2"},
		{"--replace-hosts db2", "db2"},
	} {
		code := Main(append([]string{"certs", "--dir", dir}, strings.Fields(step.args)...), io.Discard, io.Discard)
		if got := strings.Join(certs.Hosts(dir), " "); code != 0 || got != step.want {
			t.Errorf("after seam certs %s, with exit code %d, the hosts are %q", step.args, code, got)
		}
	}
}
