package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"filippo.io/age"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

// newKey returns a recipient, and a file with its identity.
func newKey(t *testing.T, hybrid bool) (recipient, file string) {
	var secret string
	if hybrid {
		identity, err := age.GenerateHybridIdentity()
		must(t, err)
		recipient, secret = identity.Recipient().String(), identity.String()
	} else {
		//lint:ignore SA1019 most people's keys are X25519
		identity, err := age.GenerateX25519Identity()
		must(t, err)
		recipient, secret = identity.Recipient().String(), identity.String()
	}
	file = filepath.Join(t.TempDir(), "key.txt")
	must(t, os.WriteFile(file, fmt.Appendf(nil, "# public key: %s\n%s\n", recipient, secret), 0o600))
	return recipient, file
}

const secretWord = "card4111"

// fillWithSecrets puts the word in keys, values, bounds of ranges, policies and the audit trail.
func (s shell) fillWithSecrets() {
	s.ok("range", "split", secretWord+"/m", secretWord+"/t")
	s.ok("policy", "set", "--prefix", secretWord+"/x", "--expire-after", "240h")
	s.ok("del-range", "--prefix", secretWord+"/gone")
	s.ok("put", secretWord+"/a", "value "+secretWord)
	s.ok("transfer", secretWord+"/b", secretWord+"/z", "70", "--request-id", secretWord+"/rent")
}

// hides requires that no file of a place has the word or a private key, nor a zstd frame that could have them.
func hides(t *testing.T, dir string) {
	t.Helper()
	files, err := os.ReadDir(dir)
	if err != nil || len(files) < 3 {
		t.Fatal(files, err)
	}
	for _, file := range files {
		data, _ := os.ReadFile(filepath.Join(dir, file.Name()))
		for _, text := range []string{secretWord, hex.EncodeToString([]byte(secretWord)), "AGE-SECRET", "\x28\xb5\x2f\xfd\x04", "\x28\xb5\x2f\xfd\x44", "\x28\xb5\x2f\xfd\x64"} {
			if bytes.Contains(data, []byte(text)) || strings.Contains(file.Name(), text) {
				t.Errorf("%s shows %q", file.Name(), text)
			}
		}
	}
}

func TestEncryptedBackupRestoresOnlyWithAnIdentity(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir, clear := t.TempDir(), t.TempDir()
	alice, alicesKey := newKey(t, false)
	bob, bobsKey := newKey(t, false)
	quantum, quantumKey := newKey(t, true)
	s.fillWithSecrets()
	s.fails(2, "empty", "backup", "--to", dir, "--encrypt-to", "")
	s.fails(2, "private key", "backup", "--to", dir, "--encrypt-to", alicesKey)
	s.fails(2, "post-quantum", "backup", "--to", dir, "--encrypt-to", alice, "--encrypt-to", quantum)
	s.backup(clear)
	s.warns("not encrypted", "backup", "verify", clear, "--identity", alicesKey)
	s.fails(1, "not encrypted", "backup", "--to", clear, "--encrypt-to", alice)
	must(t, os.WriteFile(filepath.Join(clear, "encrypted"), nil, 0o600))
	s.fails(1, "in clear text", "backup", "verify", clear)

	s.backup(dir, "--encrypt-to", alice, "--encrypt-to", bob)
	s.ok("put", secretWord+"/later", secretWord)
	if s.backup(dir, "--encrypt-to", bob, "--encrypt-to", alice).Full || s.backup(dir).Full {
		t.Error("the same recipients took a full backup")
	}
	s.fails(1, "--identity", "backup", "verify", dir)
	s.fails(1, "no identity that was given", "backup", "verify", dir, "--identity", quantumKey)
	s.ok("backup", "verify", dir, "--identity", alicesKey)
	s.mentions(`{"written":4,"kept":0,`, "restore", "--from", dir, "--identity", bobsKey, "--prefix", secretWord, "--as", "copy/", "--json")

	// Neither a stop nor the loss of the mark leads to clear text.
	s.ok("backup", "stop", dir)
	s.fails(1, "--encrypt-to", "backup", "--to", dir)
	must(t, os.Remove(filepath.Join(dir, "encrypted")))
	s.fails(1, "--encrypt-to", "backup", "--to", dir)
	s.fails(1, "--encrypt-to", "archive", "--to", dir, "--prefix", secretWord)

	// A job that follows gets a new recipient, who alone can restore what the command reports, and all that another owner adds.
	s.backup(dir, "--encrypt-to", alice, "--follow", "--detach")
	rotated := s.backup(dir, "--encrypt-to", quantum)
	if status := s.ok("status", "--json"); strings.Contains(status, "AGE-SECRET") || !strings.Contains(status, quantum) {
		t.Error(status)
	}
	s.mentions("encrypted to age1..."+quantum[len(quantum)-16:], "audit")
	s.ok("restore", "--from", dir, "--identity", quantumKey, "--at", rotated.Timestamp, "--prefix", "copy/", "--as", "again/")
	for _, n := range c.Nodes() {
		n.Kill()
	}
	for _, n := range c.Nodes() {
		must(t, n.Start(t.Context()))
	}
	s.ok("put", secretWord+"/last", secretWord)
	s.backup(dir)
	hides(t, dir)
	s.ok("backup", "stop", dir)
	want := s.ok("scan", "", "", "--json")

	_, fresh := startCluster(t, local.Config{Nodes: 1})
	fresh.fails(1, "--identity", "restore", "--from", dir)
	fresh.fails(1, "no identity that was given", "restore", "--from", dir, "--identity", alicesKey)
	fresh.prints("", "scan", "", "")
	fresh.restore(dir, "--identity", quantumKey)
	fresh.prints(want, "scan", "", "", "--json")
	fresh.ok("transfer", secretWord+"/b", secretWord+"/z", "70", "--request-id", secretWord+"/rent")
	fresh.prints("70\n", "get", secretWord+"/z")

	s.ok("backup", "verify", dir, "--identity", quantumKey, "--identity", alicesKey)
	s.ok("backup", "prune", dir, "--before", "-1ns")
	s.ok("backup", "verify", dir, "--identity", quantumKey)
}

func TestEncryptedBackupNoticesDamageWithNoIdentity(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	recipient, key := newKey(t, false)
	s.fillWithSecrets()
	damage := func(of backupResult) {
		files, _ := filepath.Glob(filepath.Join(dir, "data-"+of.Timestamp+"-full-*"))
		data, err := os.ReadFile(files[0])
		must(t, err)
		data[200] ^= 1
		must(t, os.WriteFile(files[0], data, 0o600))
	}
	damage(s.backup(dir, "--encrypt-to", recipient))
	second := s.backup(dir)
	if !second.Full {
		t.Fatal("a backup rests on a damaged file")
	}
	s.ok("backup", "prune", dir, "--before", "-1ns")
	s.ok("backup", "verify", dir, "--identity", key)
	damage(second)
	s.fails(1, "not whole", "backup", "prune", dir, "--before", "-1ns")
	s.fails(1, "checksum", "backup", "verify", dir, "--identity", key)
}

func TestEncryptedSalvageAndArchive(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	archived, salvaged := t.TempDir(), t.TempDir()
	recipient, key := newKey(t, false)
	_, wrong := newKey(t, false)
	s.fillWithSecrets()
	export := s.ok("export", "--prefix", secretWord+"/a")
	s.prints("Archived 1 key.\n", "archive", "--prefix", secretWord+"/a", "--to", archived, "--encrypt-to", recipient)
	hides(t, archived)
	s.fails(1, "--encrypt-to", "archive", "--prefix", secretWord, "--to", archived)
	s.fails(1, "--identity", "archive", "cat", "--from", archived)
	s.fails(1, "no identity that was given", "archive", "cat", "--from", archived, "--identity", wrong)
	s.prints(export, "archive", "cat", "--from", archived, "--identity", key, "--prefix", secretWord)
	s.prints("", "archive", "cat", "--from", archived, "--identity", key, "--prefix", "other")

	want := s.ok("scan", "", "", "--json")
	s.check()
	c.Node(0).Kill()
	c.Node(1).Kill()
	s.fails(1, "nothing was changed", "salvage", "--to", archived, "--yes")
	s.salvage(salvaged, "--yes", "--encrypt-to", recipient)
	must(t, os.Remove(filepath.Join(salvaged, "manifest-salvage"))) // as if it had been interrupted
	s.fails(1, "--encrypt-to", "salvage", "--to", salvaged, "--yes")
	s.salvage(salvaged, "--yes", "--encrypt-to", recipient)
	s.fails(1, "--identity", "salvage", "--to", salvaged, "--yes", "--encrypt-to", recipient)
	s.mentions("seam restore --from", "salvage", "--to", salvaged, "--yes", "--identity", key)
	hides(t, salvaged)

	_, fresh := startCluster(t, local.Config{Nodes: 1})
	fresh.fails(1, "no identity that was given", "restore", "--from", salvaged, "--identity", wrong)
	fresh.restore(salvaged, "--identity", key)
	fresh.prints(want, "scan", "", "", "--json")
}

// The first command names no recipient, and is waiting when the second names a new one.
func TestBackupReportsOnlyATimeThatItsRecipientsCanRestore(t *testing.T) {
	t.Parallel()
	server := fakes3.Start(false)
	defer server.Close()
	_, s := startCluster(t, local.Config{Nodes: 1, Prepare: func(_ *local.Node, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), fakes3.Env...) }})
	s.env = append(s.env, fakes3.Env...)
	to := server.Place("ledger")
	alice, _ := newKey(t, false)
	bob, bobsKey := newKey(t, false)
	s.ok("put", "k", "1")
	s.backup(to, "--encrypt-to", alice)
	s.ok("put", "k2", "2")

	var held atomic.Int32
	hold := func(files string) {
		held.Store(0)
		server.Fail(func(r *http.Request) fakes3.Fault {
			if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "manifest-") || !strings.Contains(r.URL.Path, files) {
				return fakes3.None
			}
			held.Add(1)
			return fakes3.SlowDown
		})
	}
	var outputs [2]bytes.Buffer
	commands := []*exec.Cmd{s.command("backup", "--json", "--to", to), s.command("backup", "--json", "--to", to, "--encrypt-to", bob)}
	commands[0].Stdout, commands[1].Stdout = &outputs[0], &outputs[1]
	hold("")
	must(t, commands[0].Start())
	eventually(t, "the changes are being written", func() bool { return held.Load() > 0 })
	must(t, commands[1].Start())
	eventually(t, "the job has the new recipient", func() bool { return strings.Contains(s.ok("status", "--json"), bob) })
	hold("full")
	eventually(t, "the full backup has been held up", func() bool { return held.Load() > 3 })
	server.Fail(nil)

	for i, cmd := range commands {
		var reported backupResult
		must(t, cmd.Wait())
		must(t, json.Unmarshal(outputs[i].Bytes(), &reported))
		s.prints(`{"written":2,"kept":0,"timestamp":"`+reported.Timestamp+"\"}\n", "restore", "--from", to, "--identity", bobsKey, "--at", reported.Timestamp, "--prefix", "k", "--as", fmt.Sprint(i, "/"), "--json")
	}
}
