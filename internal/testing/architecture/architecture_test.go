// Package architecture holds tests of the rules that the whole tree must keep.
package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/seamkv/seam/"

// layers are the top folders, less any "internal/". Each may import only itself and those
// before it, so nothing in the product imports testing.
var layers = strings.Fields(`base api cluster txn storage kv net membership client ops ledger serve node cli cmd/seam
	testing cmd deploy scripts bench examples`)

// core is what the simulator runs. Each package may import only those before it.
var core = strings.Fields(`base/version base/invariant base/diskfile base/hugepage base/prefetch base/protofield base/spare base/striped base/keys base/memory api/seampb txn/cell txn/steps txn/recovery kv/arena client/retry client/idle client/scan client/feed
	txn/plan client/witness base/settings kv/wire cluster/quorum cluster/directory cluster/placement kv/peers kv/system ops/health
	membership/inquiry txn/coordinator storage/pagecache storage/logparity storage/enginefs storage/offheap storage/pointread
	storage/valuefile storage/buffer storage/mvcc txn/locks kv/eval kv/snapshot/staging storage/raftlog kv/storeenv kv/rangestate kv/legacy/internal/oldpb
	kv/legacy/internal/oldholds kv/legacy/internal/oldeval kv/legacy kv/raftgroup storage/backup kv/salvage kv/controller
	kv/replica/lifecycle kv/replica/apply kv/replica/consistency kv/replica/admission kv/replica kv/readindex kv/snapshot/transfer
	kv/store/remains kv/store membership/quarantine membership/farewell`)

// outside lists all that a package may import from this module. These see a
// cluster only as its users do.
var outside = map[string]string{
	"client":          "api/seampb client net/certs cluster/directory net/frame base/hedge base/keys base/prefetch base/protofield base/scratch base/spare client/retry client/scan client/feed client/idle base/sleep net/socket txn/plan client/witness txn/cell",
	"serve/etcdapi":   "api/seampb client net/certs base/keys base/memory net/rpc base/sleep txn/cell",
	"serve/publicapi": "api/apipb api/seampb client serve/meter txn/cell net/certs base/keys base/memory net/rpc base/sleep",
	"api/apipb":       "",
	"ops/admin":       "api/seampb storage/backup cluster/directory base/hedge membership/inquiry base/keys ops/restore kv/salvage base/sleep base/version",
	"ops/restore":     "api/seampb storage/backup base/keys",
	"ops/audit":       "api/seampb ops/admin base/keys",
	"serve/console":   "api/seampb ops/admin base/keys",
	"ops/local":       "net/certs",
	"testing/checker": "testing/checker/precedence",
	"testing/replay":  "api/apipb api/seampb testing/checker client testing/checker/precedence",
}

// realRuntime lists the files of the core that may use real clocks and goroutines. The
// first joins a store to them, and the second names unfinished files. The others only wait for Pebble, which has its own, or pace it.
var realRuntime = []string{"internal/kv/store/run.go", "internal/storage/backup/bucket.go", "internal/storage/enginefs/backoff.go", "internal/storage/mvcc/open.go", "internal/storage/mvcc/stall.go"}

// A file is a source file that is neither a test nor generated.
type file struct {
	*ast.File
	path string
	// pkg is its folder, less any "internal/".
	pkg   string
	place func(ast.Node) token.Position
}

func sources(t *testing.T) (files []file) {
	root, set := os.DirFS("../../.."), token.NewFileSet()
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		f, err := parser.ParseFile(set, name, text, parser.ParseComments)
		if err == nil && !ast.IsGenerated(f) {
			place := func(n ast.Node) token.Position { return set.Position(n.Pos()) }
			files = append(files, file{f, name, strings.TrimPrefix(path.Dir(name), "internal/"), place})
		}
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files: %v", len(files), err)
	}
	return files
}

// imports yields the path of each package that a file imports.
func (f file) imports(yield func(*ast.ImportSpec, string) bool) {
	for _, spec := range f.Imports {
		if imported, _ := strconv.Unquote(spec.Path.Value); !yield(spec, imported) {
			return
		}
	}
}

// layerOf returns the position of a folder's layer, or -1.
func layerOf(folder string) int {
	folder = strings.TrimPrefix(folder, "internal/") + "/"
	return slices.IndexFunc(layers, func(layer string) bool { return strings.HasPrefix(folder, layer+"/") })
}

func TestLayersDependOneWay(t *testing.T) {
	for _, f := range sources(t) {
		folder := path.Dir(f.path)
		if layerOf(folder) < 0 {
			t.Errorf("%s is in no layer", f.path)
			continue
		}
		for spec, imported := range f.imports {
			imported, ours := strings.CutPrefix(imported, module)
			if ours && layerOf(imported) > layerOf(folder) {
				t.Errorf("%v: %s is in a higher layer", f.place(spec), imported)
			}
		}
	}
}

func TestPackagesImportOnlyWhatTheyMay(t *testing.T) {
	for _, f := range sources(t) {
		list, bound := outside[f.pkg]
		allowed := strings.Fields(list)
		if i := slices.Index(core, f.pkg); i >= 0 {
			allowed, bound = core[:i], true
		}
		for spec, imported := range f.imports {
			imported, ours := strings.CutPrefix(imported, module)
			imported = strings.TrimPrefix(imported, "internal/")
			if ours && (bound && !slices.Contains(allowed, imported) || imported == "cli" && f.pkg != "cmd/seam") {
				t.Errorf("%v: %s may not import %s", f.place(spec), f.pkg, imported)
			}
		}
	}
}

// A seed replays exactly only if the core is handed its time, its randomness and
// its threads.
func TestCoreIsDeterministic(t *testing.T) {
	banned := map[string][]string{
		"time":    strings.Fields("Now Since Until Sleep After AfterFunc Tick NewTimer NewTicker"),
		"context": strings.Fields("WithTimeout WithDeadline"),
		"rand":    strings.Fields("Int IntN Int32 Int32N Int64 Int64N Uint32 Uint64 Uint64N N Float64 Perm Shuffle Read Text"),
	}
	for _, f := range sources(t) {
		if !slices.Contains(core, f.pkg) || slices.Contains(realRuntime, f.path) {
			continue
		}
		ast.Inspect(f.File, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.GoStmt:
				t.Errorf("%v: the core may not start a goroutine", f.place(n))
			case *ast.SelectorExpr:
				if x, ok := n.X.(*ast.Ident); ok && slices.Contains(banned[x.Name], n.Sel.Name) {
					t.Errorf("%v: the core may not use %s.%s", f.place(n), x.Name, n.Sel.Name)
				}
			}
			return true
		})
	}
}

// A pebble.Snapshot empties without a word when its span is excised (R4).
func TestNoPebbleSnapshots(t *testing.T) {
	for _, f := range sources(t) {
		ast.Inspect(f.File, func(n ast.Node) bool {
			if call, ok := n.(*ast.CallExpr); ok && len(call.Args) == 0 {
				if method, ok := call.Fun.(*ast.SelectorExpr); ok && method.Sel.Name == "NewSnapshot" {
					t.Errorf("%v: pin data with an iterator, not a snapshot", f.place(n))
				}
			}
			return true
		})
	}
}

// fixtures are the harnesses that every storm and script calls. No type of the product may be listed here.
var fixtures = []string{"testing/chaos.run", "testing/sim.Cluster"}

// A type with more methods than this has more than one job. Give a part of its state a type of its own, with the methods that use it.
const mostMethods = 100

func TestNoTypeHasTooManyMethods(t *testing.T) {
	methods := map[string]int{}
	for _, f := range sources(t) {
		for _, decl := range f.Decls {
			if fn, ok := decl.(*ast.FuncDecl); ok && fn.Recv != nil {
				receiver, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(fn.Recv.List[0].Type), "*"), "[")
				methods[f.pkg+"."+receiver]++
			}
		}
	}
	for name, count := range methods {
		if excused := slices.Contains(fixtures, name); count > mostMethods != excused {
			t.Errorf("%s has %d methods, and the limit is %d (listed as a fixture: %v)", name, count, mostMethods, excused)
		}
	}
}
