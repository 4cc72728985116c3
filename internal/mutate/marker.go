package mutate

import (
	"fmt"
	"go/ast"
	"go/token"
	"strings"
)

const prefix = "//mutant:"

// file is one file of the product's source.
type file struct {
	pkg    *listedPackage
	path   string
	text   []byte
	syntax *ast.File
	lines  *token.File
}

func (f *file) offset(p token.Pos) int { return f.lines.Offset(p) }

// code returns a node as source text that can stand inside other code.
func (f *file) code(n ast.Node) string {
	if method, ok := n.(*ast.FuncDecl); ok {
		return method.Recv.List[0].Names[0].Name + "." + method.Name.Name
	}
	text := string(f.text[f.offset(n.Pos()):f.offset(n.End())])
	if _, ok := n.(ast.Expr); ok {
		return "(" + text + ")"
	}
	return text
}

// marker is a marked line, and the code that it stands for. The line may lack a statement or a value.
type marker struct {
	name             string
	file             *file
	line             int
	statement, value ast.Node
	parameters       []string
}

func (m *marker) String() string {
	return fmt.Sprintf("%s:%d: %s%s", m.file.path, m.line, prefix, m.name)
}

// markers returns the marked lines of a file.
func (f *file) markers() []*marker {
	var all []*marker
	for _, group := range f.syntax.Comments {
		for _, comment := range group.List {
			if name, ok := strings.CutPrefix(comment.Text, prefix); ok {
				m := &marker{name: name, file: f, line: f.lines.Line(comment.Pos())}
				ast.Inspect(f.syntax, m.visit)
				all = append(all, m)
			}
		}
	}
	return all
}

// visit notes what a node is to the marker, and reports whether its children may matter.
// Nodes come in the order of the source, so the last value to be noted is the last on the line.
func (m *marker) visit(n ast.Node) bool {
	if n == nil {
		return false
	}
	first, last := m.file.lines.Line(n.Pos()), m.file.lines.Line(n.End())
	if first > m.line || last < m.line {
		return false
	}
	if statement, ok := n.(ast.Stmt); ok && first == m.line && m.statement == nil && standsAlone(statement) {
		m.statement = statement
	}
	switch n := n.(type) {
	case *ast.FuncDecl:
		for _, field := range n.Type.Params.List {
			for _, name := range field.Names {
				m.parameters = append(m.parameters, name.Name)
			}
		}
		if first == m.line && last > first && n.Recv != nil && len(n.Recv.List[0].Names) > 0 {
			m.value = n
			return false
		}
	case *ast.FuncType:
		return false
	case *ast.ExprStmt:
		if call, ok := n.X.(*ast.CallExpr); ok {
			ast.Inspect(call.Fun, m.visit)
			for _, argument := range call.Args {
				ast.Inspect(argument, m.visit)
			}
			return false
		}
	case ast.Expr:
		if first == last && !hasValues(n) {
			if name, ok := n.(*ast.Ident); !ok || name.Name != "nil" {
				m.value = n
			}
			return false
		}
	}
	return true
}

// standsAlone reports whether another statement could take the place of this one.
func standsAlone(s ast.Stmt) bool {
	switch s.(type) {
	case *ast.BlockStmt, *ast.CaseClause, *ast.CommClause:
		return false
	}
	return true
}

// hasValues reports whether a marker stands for a part of an expression even if all of it is on one line.
func hasValues(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.KeyValueExpr:
		return true
	case *ast.BinaryExpr:
		return e.Op == token.LAND || e.Op == token.LOR
	}
	return false
}
