package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
	for _, line := range []string{"revok client.crt", "revok", "isue ann", "lst", "ls", "--ttl 90 db1", "--ttl -1h db1", "--ttl 99999d db1", "db1 certs/ann/client.crt", "undo client.crt", "https://db1", ",", "revoke-client ann", "revoke_all", "new-cert ann", "issue revoked.crt"} {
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

func TestListShowsEachCertificateOnceEvenIfItsFolderIsGone(t *testing.T) {
	dir, away := t.TempDir(), t.TempDir()
	run := func(line string) (rows []listedCert, code int) {
		var out bytes.Buffer
		code = Main(append([]string{"certs", "--dir", dir}, strings.Fields(line)...), &out, io.Discard)
		_ = json.Unmarshal(out.Bytes(), &rows) // only a list is JSON
		return rows, code
	}
	for _, line := range []string{"db1 --ttl 365d", "issue ann --role reader --prefix j/ --ttl 90d", "issue bob --ttl 12h --out " + away} {
		if _, code := run(line); code != 0 {
			t.Fatalf("%s: exit code %d", line, code)
		}
	}
	os.RemoveAll(away)
	rows, _ := run("list --json")
	if len(rows) != 6 {
		t.Fatalf("listed %v", rows)
	} else if _, code := run("revoke " + rows[0].File); code != 0 {
		t.Fatalf("revoking %v: exit code %d", rows[0], code)
	}
	os.WriteFile(filepath.Join(dir, "torn.crt"), []byte("-----BEGIN CERT"), 0o644)
	rows, code := run("list --json")
	var got []string
	for _, r := range rows {
		expiry, _ := time.Parse(time.RFC3339, r.Expires)
		got = append(got, fmt.Sprintf("%s%v%s %g", r.Role, r.Prefixes, r.State, time.Until(expiry).Round(time.Hour).Hours()/24))
	}
	slices.Sort(got)
	want := []string{"admin[]valid 365", "authority[]valid 7300", "client[]revoked 0.5", "client[]valid 365", "node[]valid 365", "reader[j/]valid 90"}
	if !slices.Equal(got, want) || code == 0 {
		t.Errorf("beside a file that cannot be read, the exit code is %d, and the list %q", code, got)
	}
}
