package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

// A mishap is a cluster with a backup, in which the keys of acct/ are deleted by mistake.
type mishap struct {
	shell
	c           *client.Client
	place       string
	first, last int64
	// recipe is the runbook's line that undoes the deletes.
	recipe string
}

// eachUndo runs a test with each of the runbook's two commands.
func eachUndo(t *testing.T, test func(m *mishap)) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/runbooks.md")
	must(t, err)
	recipes := regexp.MustCompile(`(?m)^    (seam (\w+) .*--deleted-from FIRST.*)$`).FindAllStringSubmatch(string(page), -1)
	if len(recipes) != 2 {
		t.Fatalf("the runbook has these commands: %q", recipes)
	}
	for _, recipe := range recipes {
		t.Run(recipe[2], func(t *testing.T) {
			t.Parallel()
			cluster, s := startCluster(t, local.Config{Nodes: 1})
			c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
			must(t, err)
			defer c.Close()
			m := &mishap{shell: s, c: c, place: t.TempDir(), recipe: recipe[1]}
			m.ok("backup", "--to", m.place)
			test(m)
		})
	}
}

func (m *mishap) deleteAll() {
	at, err := m.c.DeleteSpan(m.Context(), []byte("acct/"), []byte("acct0"))
	must(m.T, err)
	if m.last = at; m.first == 0 {
		m.first = at
	}
}

func (m *mishap) script(line string) *exec.Cmd {
	cmd := exec.CommandContext(m.Context(), "sh", "-ec", line)
	cmd.Dir, cmd.Env = m.TempDir(), append(m.command().Env, "PATH="+filepath.Dir(localtest.Binary(m.T))+":"+os.Getenv("PATH"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd
}

func (m *mishap) undoCommand() *exec.Cmd {
	m.ok("backup", "--to", m.place)
	return m.script(strings.NewReplacer("jrnl/d2/", "acct/", "PLACE", m.place, "FIRST", fmt.Sprint(m.first), "LAST", fmt.Sprint(m.last)).Replace(m.recipe))
}

func (m *mishap) undo(code int, mentions string) string {
	m.Helper()
	cmd := m.undoCommand()
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), mentions) {
		m.Fatalf("%v exits with %d, and says %s", cmd.Args, cmd.ProcessState.ExitCode(), out)
	}
	return string(out)
}

// pay credits Alice, and gives her statement a numbered line with her balance.
func (m *mishap) pay(amount int64) error {
	alice := []byte("acct/alice")
	_, err := m.c.Commit(m.Context(), client.NewTxn().Transfer([]byte("bank"), alice, amount).
		PutLine([]client.Field{client.Text("stmt/"), client.SequenceOf(alice)}, []client.Field{client.BalanceOf(alice)}))
	return err
}

func (m *mishap) requireStatementToEndWith(balance string) {
	m.Helper()
	page, err := m.c.Scan(m.Context(), []byte("stmt/"), []byte("stmt0"), client.Reverse(), client.Limit(1))
	if must(m.T, err); string(page.Items[0].Value) != balance {
		m.Errorf("the latest line is %s=%s, and not %s", page.Items[0].Key, page.Items[0].Value, balance)
	}
	m.prints(balance+"\n", "get", "acct/alice")
}

func TestUndoGivesBackAWorkingAccount(t *testing.T) {
	eachUndo(t, func(m *mishap) {
		for range 5 {
			must(m.T, m.pay(10))
		}
		m.deleteAll()
		m.undo(0, "Wrote 1 key.")
		must(m.T, m.pay(10))
		m.undo(0, "Left 1 key")
		m.requireStatementToEndWith("60")

		// The second loss includes the first.
		m.deleteAll()
		m.undo(0, "Wrote 1 key.")
		must(m.T, m.pay(10))
		m.requireStatementToEndWith("70")
	})
}

func TestUndoNamesEveryValueThatIsNotBack(t *testing.T) {
	for _, deletes := range []int{1, 2} {
		t.Run(fmt.Sprint(deletes), func(t *testing.T) {
			eachUndo(t, func(m *mishap) {
				for range 10 {
					must(m.T, m.pay(10))
				}
				m.deleteAll()
				m.ok("transfer", "bank", "acct/alice", "5")
				if deletes == 2 {
					m.deleteAll()
				}
				if err := m.pay(1); !errors.Is(err, client.ErrExists) {
					m.Fatalf("a payment before the undo gives %v", err)
				}
				add := regexp.MustCompile(`(?m)^  seam add .*$`).FindAllString(m.undo(3, `acct/alice had "100"`), -1)
				for range 2 {
					must(m.T, m.script(strings.Join(add, "\n")).Run())
				}
				m.undo(0, "Left")
				must(m.T, m.pay(1))
				m.requireStatementToEndWith("106")
			})
		})
	}
}

func TestUndoLeavesAloneWhatWasRightlyDeletedLater(t *testing.T) {
	eachUndo(t, func(m *mishap) {
		m.ok("add", "acct/hold-1", "30")
		m.deleteAll()
		m.ok("add", "acct/hold-2", "30")
		m.ok("del", "acct/hold-2")
		m.ok("backup", "--to", m.place)
		m.fails(2, "give --at", "restore", "--from", m.place, "--prefix", "acct/", "--deleted-from", fmt.Sprint(m.first))
		m.undo(0, "Wrote 1 key.")
		m.ok("del", "acct/hold-1")
		m.undo(3, "acct/hold-1")
		m.prints("", "scan", "--prefix", "acct/")
	})
}

func TestUndoThatIsKilledGoesOn(t *testing.T) {
	eachUndo(t, func(m *mishap) {
		const accounts = 8000
		txn := client.NewTxn()
		for _, key := range numbered("acct/", accounts) {
			txn.Add([]byte(key), 7)
		}
		for range 2 {
			_, err := m.c.Commit(m.Context(), txn)
			must(m.T, err)
		}
		m.deleteAll()
		cmd := m.undoCommand()
		must(m.T, cmd.Start())
		for batch, err := range m.c.Watch(m.Context(), []byte("acct/"), []byte("acct0"), client.WatchOptions{After: m.last}) {
			if must(m.T, err); len(batch.Changes) > 0 {
				break
			}
		}
		_, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL), cmd.Wait() // it may have ended
		m.undo(0, "Wrote")
		back := 0
		for item, err := range m.c.Iterate(m.Context(), []byte("acct/"), []byte("acct0")) {
			if must(m.T, err); string(item.Value) == "14" && item.Version == 2 {
				back++
			}
		}
		if back != accounts {
			m.Errorf("%d of %d accounts are as they were", back, accounts)
		}
	})
}

func TestImportKeepsSequenceNumbers(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	for range 3 {
		s.ok("add", "acct/alice", "1")
	}
	file := filepath.Join(t.TempDir(), "accounts.jsonl")
	must(t, os.WriteFile(file, []byte(s.ok("export", "--prefix", "acct/")), 0o600))
	s.ok("del", "acct/alice")
	s.ok("import", file)
	s.mentions(`"sequence":3`, "export", "--prefix", "acct/")
}

// The undo cannot tell this payment from an older balance that was put back.
func TestAdviceToAddExceptsAKeyThatWasPutBack(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	l := newLoss(s)
	l.pay()
	s.stdin = l.deleted
	if _, said, code := s.run("import", "-"); code != 3 || !strings.Contains(said, "Run none for a key that somebody has set by hand") {
		t.Errorf("the undo exits with %d, and says %s", code, said)
	}
}

// A node of release 0.4 would halt at a write that sets a version, so none is made until the upgrade.
func TestUndoBeforeTheUpgradeNamesTheCounters(t *testing.T) {
	t.Parallel()
	cluster, s := startCluster(t, local.Config{Nodes: 1, Settings: []string{"node.max-version=4"}})
	for _, key := range []string{"acct/alice", "acct/alice", "acct/new"} {
		s.ok("add", key, "1")
	}
	s.ok("put", "acct/note", "text")
	plain := s.ok("export", "--prefix", "acct/")
	at := fmt.Sprint(decode[item](s, "timestamp", "del-range", "--prefix", "acct/").Timestamp)
	s.stdin = s.ok("export", "--prefix", "acct/", "--deleted-from", at)
	for range 2 {
		if _, said, code := s.run("import", "-"); code != 3 || strings.Count(said, "not back") != 1 || !strings.Contains(said, "seam upgrade") {
			t.Errorf("the undo exits with %d, and says %s", code, said)
		}
		s.prints("acct/new\t1\nacct/note\ttext\n", "scan", "--prefix", "acct/")
	}
	s.stdin = plain
	s.warns("sequence numbers of 1 counter", "import", "-")

	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	if _, err := c.Mutate(t.Context(), []byte("k"), &seampb.Mutation{Kind: seampb.Mutation_PUT, LeastVersion: 2}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a write that sets a version gives %v", err)
	}
	s.ok("cursor", "create", "w", "--prefix", "j/")
	s.ok("cursor", "drop", "w")
	s.fails(3, "no such cursor", "cursor", "drop", "w")
}

// Such a key's writes with request IDs become transactions, which cannot set a version.
func TestUndoOfAKeyWithNoRoomForRequestIDs(t *testing.T) {
	t.Parallel()
	cluster, s := startCluster(t, local.Config{Nodes: 1, Settings: []string{"request.max-bytes=64KiB", "range.max-bytes=32KiB", "range.min-bytes=1KiB"}})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	key, adds := []byte("fees"), 0
	probe := &seampb.Mutation{Kind: seampb.Mutation_PUT, LeastVersion: 1, Conditions: []*seampb.Condition{client.ValueIs(nil)}}
	eventually(t, "the key has no room", func() bool {
		var paying sync.WaitGroup
		for range 500 {
			adds++
			id := client.RequestID(fmt.Sprint(adds))
			paying.Go(func() {
				if _, err := c.Add(t.Context(), key, 1, id); err != nil {
					t.Error(err)
				}
			})
		}
		paying.Wait()
		_, err := c.Mutate(t.Context(), key, probe, client.RequestID(fmt.Sprint("probe-", adds)))
		return errors.Is(err, client.ErrRefused)
	})
	s.stdin = s.ok("export", "--prefix", "fees", "--deleted-from", fmt.Sprint(decode[item](s, "timestamp", "del", "fees").Timestamp))
	s.prints("Wrote 1 key.\n", "import", "-")
	s.mentions(fmt.Sprintf(`"sequence":%d`, adds), "export", "--prefix", "fees")
}

// A backup has an older value than the one that was lost, which must not pass for that.
func TestUndoAfterARestoreOfAnOlderValueFails(t *testing.T) {
	eachUndo(t, func(m *mishap) {
		must(m.T, m.pay(10))
		older := fmt.Sprint(decode[item](m.shell, "timestamp", "backup", "--to", m.place).Timestamp)
		must(m.T, m.pay(10))
		m.deleteAll()
		m.ok("restore", "--from", m.place, "--prefix", "acct/", "--at", older)
		must(m.T, m.pay(1))
		m.requireStatementToEndWith("11")
		if said := m.undo(3, "an older value"); strings.Contains(said, "seam add") {
			m.Errorf("it advises an add of money that is partly there: %s", said)
		}
	})
}

// Such a restore knows of no loss, so it must neither advise an add nor write to a key that has a value.
func TestRestoreOfAPrefixLeavesLiveCountersAlone(t *testing.T) {
	eachUndo(t, func(m *mishap) {
		must(m.T, m.pay(10))
		must(m.T, m.pay(10))
		older := fmt.Sprint(decode[item](m.shell, "timestamp", "backup", "--to", m.place).Timestamp)
		m.deleteAll()
		m.ok("add", "acct/alice", "5")
		live := m.ok("get", "acct/alice", "--json")
		m.mentions("Left 1 key", "restore", "--from", m.place, "--prefix", "acct/", "--at", older)
		m.prints(live, "get", "acct/alice", "--json")

		m.deleteAll()
		m.ok("backup", "--to", m.place)
		_, said, code := m.run("restore", "--from", m.place, "--prefix", "acct/", "--as", "old/", "--deleted-from", fmt.Sprint(m.first), "--at", fmt.Sprint(m.last))
		if code != 3 || !strings.Contains(said, `old/alice had "20"`) || strings.Contains(said, "seam add") {
			m.Errorf("a copy of two losses exits with %d, and says %s", code, said)
		}
	})
}

func TestUndoOfAnOldDeleteNeedsAWord(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1, Settings: []string{"request.keep=1s"}})
	s.ok("put", "hold", "30")
	at := fmt.Sprint(decode[item](s, "timestamp", "del", "hold").Timestamp)
	s.stdin = s.ok("export", "--prefix", "hold", "--deleted-from", at)
	probes := 0
	eventually(t, "request IDs of that time are forgotten", func() bool {
		probes++
		_, _, code := s.run("put", "probe", "", "--request-id", fmt.Sprint(probes), "--request-date", at)
		return code == 4
	})
	s.fails(1, "--first-undo", "import", "-")
	s.prints("", "scan", "--prefix", "hold")
	s.ok("config", "set", "request.keep=1h")
	s.prints("Wrote 1 key.\n", "import", "-", "--first-undo")
}
