package raftgroup

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// parts are the fields by which the group and its parts reach each other.
var parts = []string{"log", "config", "tally", "replicator", "elector"}

// throughAPart reports whether an expression is a field of a part that was reached from outside it.
func throughAPart(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.SelectorExpr:
		outer, ok := e.X.(*ast.SelectorExpr)
		return ok && slices.Contains(parts, outer.Sel.Name) || throughAPart(e.X)
	case *ast.IndexExpr:
		return throughAPart(e.X)
	case *ast.StarExpr:
		return throughAPart(e.X)
	}
	return false
}

func TestOnlyAPartSetsItsFields(t *testing.T) {
	names, _ := filepath.Glob("*.go")
	if len(names) == 0 {
		t.Fatal("found no source")
	}
	set := token.NewFileSet()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(set, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			var targets []ast.Expr
			switch node := node.(type) {
			case *ast.AssignStmt:
				targets = node.Lhs
			case *ast.IncDecStmt:
				targets = []ast.Expr{node.X}
			}
			if slices.ContainsFunc(targets, throughAPart) {
				t.Errorf("%v: this sets a field of another part", set.Position(node.Pos()))
			}
		}
	}
}
