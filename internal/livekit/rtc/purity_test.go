package rtc

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// shell has the files that serve HTTP, and give a call its turns and its clock.
var shell = []string{"hello.go", "join.go", "run.go", "server.go", "socket.go"}

func TestACallReadsNoClockAndNeverWaits(t *testing.T) {
	clock := []string{"Now", "Since", "Until", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick", "Sleep"}
	paths, _ := filepath.Glob("*.go") // The pattern is well formed.
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") || slices.Contains(shell, path) {
			continue
		}
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
				t.Errorf("%v: this belongs in the shell", files.Position(node.Pos()))
			case *ast.SelectorExpr:
				if pkg, ok := node.X.(*ast.Ident); ok && pkg.Name == "time" && slices.Contains(clock, node.Sel.Name) {
					t.Errorf("%v: use the time of the step", files.Position(node.Pos()))
				}
			}
		}
	}
}
