package style

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// The clause before a condition may declare variables, or take the err or ok that the condition tests. Any other effect is easily missed there.
func TestNoEffectHidesBeforeACondition(t *testing.T) {
	positions := token.NewFileSet()
	for _, file := range parseSources(t, positions) {
		for node := range ast.Preorder(file) {
			if clause := initClause(node); clause != nil && !isPlain(clause) {
				t.Errorf("%s: give this statement a line of its own", positions.Position(clause.Pos()))
			}
		}
	}
}

func initClause(node ast.Node) ast.Stmt {
	switch statement := node.(type) {
	case *ast.IfStmt:
		return statement.Init
	case *ast.SwitchStmt:
		return statement.Init
	case *ast.TypeSwitchStmt:
		return statement.Init
	}
	return nil
}

func isPlain(clause ast.Stmt) bool {
	assignment, ok := clause.(*ast.AssignStmt)
	if !ok {
		return false
	}
	last, named := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	takesOutcome := named && (last.Name == "err" || last.Name == "ok")
	return assignment.Tok == token.DEFINE || takesOutcome
}

// parseSources parses all of the repository's Go files that are not generated.
func parseSources(t *testing.T, positions *token.FileSet) []*ast.File {
	t.Helper()
	var files []*ast.File
	err := filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if name := entry.Name(); entry.IsDir() && (name == "node_modules" || name == ".tools" || name == ".git") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(path, ".go") {
			return nil
		}
		file, err := parser.ParseFile(positions, path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err == nil && !ast.IsGenerated(file) {
			files = append(files, file)
		}
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("parsed %d files: %v", len(files), err)
	}
	return files
}
