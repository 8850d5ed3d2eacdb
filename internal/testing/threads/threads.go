// Package threads widens the windows between real threads, which the simulator does not have.
// It puts a hook from package delay before every statement of the core, in copies that the
// compiler sees through an overlay. Lines keep their numbers, and the product has no hooks.
package threads

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const hookPackage = "github.com/seamkv/seam/internal/testing/threads/delay"

// hooked are the folders whose packages get hooks.
var hooked = []string{"internal/kv", "internal/storage", "internal/txn", "internal/cluster", "internal/membership/quarantine"}

// preludes go at the start of functions. No setting makes an engine so small that a storm's
// reads often miss its cache, and reach its buffers and tables.
var preludes = map[string]string{
	"mvcc/tuning.go:withDefaults": "if threadsDelay.SmallEngine { o.CacheBytes, o.MemTableBytes = 16<<10, threadsDelay.MemTableBytes }; ",
}

// Overlay writes the hooked copies of a tree into a folder. It returns a file for go build's
// -overlay flag, and the names of the sites.
func Overlay(tree, dir string) (overlay string, sites []string, err error) {
	w, replace := new(rewriter), map[string]string{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := w.rewrite(path)
		if err != nil || text == nil {
			return err
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		return os.WriteFile(replace[path], text, 0o644)
	}
	for _, folder := range hooked {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(tree, folder), visit))
	}
	if w.preludes != len(preludes) {
		err = errors.Join(err, errors.New("a function that has a prelude was moved or renamed"))
	}
	overlay = filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	return overlay, w.sites, errors.Join(err, os.WriteFile(overlay, text, 0o644))
}

type rewriter struct {
	sites    []string
	preludes int
}

// rewrite returns nil for a file that needs no hooks. It edits the text, since printing
// the syntax tree would move the lines.
func (w *rewriter) rewrite(path string) ([]byte, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	set := token.NewFileSet()
	file, err := parser.ParseFile(set, path, source, parser.ParseComments)
	if err != nil || ast.IsGenerated(file) {
		return nil, err
	}
	var text, variables []byte
	done := 0
	insert := func(at token.Pos, code string) {
		offset := set.Position(at).Offset
		text, done = fmt.Appendf(text, "%s%s", source[done:offset], code), offset
	}
	insert(file.Name.End(), fmt.Sprintf("; import threadsDelay %q", hookPackage))
	for _, decl := range file.Decls {
		f, ok := decl.(*ast.FuncDecl)
		if !ok || f.Body == nil {
			continue
		}
		function := fmt.Sprintf("%s/%s:%s", file.Name, filepath.Base(path), f.Name)
		if prelude, ok := preludes[function]; ok {
			insert(f.Body.Lbrace+1, prelude)
			w.preludes++
		}
		for _, start := range statements(f.Body) {
			variable, name := fmt.Sprint("threadsSite", len(w.sites)), fmt.Sprint(function, ":", set.Position(start).Line)
			insert(start, variable+".Pass(); ")
			variables = fmt.Appendf(variables, "var %s = threadsDelay.Site{Name: %q}\n", variable, name)
			w.sites = append(w.sites, name)
		}
	}
	if variables == nil {
		return nil, nil
	}
	return slices.Concat(text, source[done:], variables), nil
}

// statements returns where each statement of each block begins, in order.
func statements(body ast.Node) (starts []token.Pos) {
	for n := range ast.Preorder(body) {
		var list []ast.Stmt
		switch n := n.(type) {
		case *ast.BlockStmt:
			list = n.List
		case *ast.CaseClause:
			list = n.Body
		case *ast.CommClause:
			list = n.Body
		}
		for _, s := range list {
			switch s.(type) {
			case *ast.CaseClause, *ast.CommClause:
			default:
				starts = append(starts, s.Pos())
			}
		}
	}
	slices.Sort(starts)
	return starts
}
