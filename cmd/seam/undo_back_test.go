package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

// A loss is a cluster that has lost Alice's 100, with exports of that value, of her earlier 60, and of the delete.
type loss struct {
	shell
	older, last, deleted string
}

func (l loss) imports(rows string, flags ...string) {
	l.stdin = rows
	l.ok(append([]string{"import", "-"}, flags...)...)
}

func (l loss) pay() { l.ok("add", "acct/alice", "5") }

func (l loss) lose() string {
	return l.ok("export", "--prefix", "acct/", "--deleted-from", fmt.Sprint(decode[item](l.shell, "timestamp", "del-range", "--prefix", "acct/").Timestamp))
}

func newLoss(s shell) loss {
	l := loss{shell: s}
	l.ok("add", "acct/alice", "60")
	l.older = l.ok("export", "--prefix", "acct/")
	l.ok("add", "acct/alice", "40")
	l.last = l.ok("export", "--prefix", "acct/")
	l.deleted = l.lose()
	return l
}

func (l loss) requireNoAdvice(want int, mentions string) {
	l.Helper()
	l.stdin = l.deleted
	if out, said, code := l.run("import", "-"); code != want || !strings.Contains(out+said, mentions) || strings.Contains(said, "seam add") {
		l.Errorf("the undo exits with %d, and says %s%s", code, out, said)
	}
}

func TestUndoAdvisesNoAddOfAValueThatIsBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		putBack  func(*loss)
		code     int
		mentions string
	}{
		"an import":                     {func(l *loss) { l.imports(l.last) }, 0, "Left 1 key"},
		"an import of an older value":   {func(l *loss) { l.imports(l.older) }, 3, "an older value"},
		"an import over a payment":      {func(l *loss) { l.pay(); l.imports(l.last, "--overwrite") }, 0, "Left 1 key"},
		"an older value over a payment": {func(l *loss) { l.pay(); l.imports(l.older, "--overwrite") }, 3, "an older value"},
		"an undo over a payment":        {func(l *loss) { l.pay(); l.imports(l.deleted, "--overwrite") }, 0, "Left 1 key"},
		"a put":                         {func(l *loss) { l.ok("put", "acct/alice", "100") }, 3, "may have put it back"},
		"one import, twice":             {func(l *loss) { l.imports(l.last); l.pay(); l.deleted = l.lose(); l.imports(l.last) }, 3, "an older value"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := startCluster(t, local.Config{Nodes: 1})
			l := newLoss(s)
			c.putBack(&l)
			l.pay()
			l.requireNoAdvice(c.code, c.mentions)
		})
	}
}

func TestUndoAdvisesNoAddOfAValueThatCameBackBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	held := []string{"node.max-version=4"}
	cluster, s := startCluster(t, local.Config{Nodes: 1, Settings: held})
	l := newLoss(s)
	l.stdin = l.last
	l.warns("sequence numbers", "import", "-")
	l.pay()
	held[0] = "node.max-version=5"
	must(t, cluster.Node(0).Restart(t.Context()))
	eventually(t, "the upgrade", func() bool { _, _, code := s.run("upgrade"); return code == 0 })
	l.requireNoAdvice(3, "may have put it back")
}
