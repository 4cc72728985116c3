package mutate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
)

// Source is the marked source of some packages.
type Source struct {
	positions *token.FileSet
	imports   types.Importer
	markers   map[string]*marker
}

// listedPackage is what go list says of a package, and the files that were read from it.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
	DepOnly                 bool
	files                   []*file
}

// Load finds the markers in the packages that match a pattern of the go command.
func Load(pattern string) (*Source, error) {
	var complaints bytes.Buffer
	list := exec.Command("go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles,DepOnly", pattern)
	list.Stderr = &complaints
	listed, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w\n%s", err, &complaints)
	}
	s, exports := &Source{positions: token.NewFileSet(), markers: map[string]*marker{}}, map[string]string{}
	s.imports = importer.ForCompiler(s.positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
	for decoder := json.NewDecoder(bytes.NewReader(listed)); decoder.More(); {
		pkg := &listedPackage{}
		if err := decoder.Decode(pkg); err != nil {
			return nil, err
		}
		exports[pkg.ImportPath] = pkg.Export
		if pkg.DepOnly {
			continue
		}
		for _, name := range pkg.GoFiles {
			if err := s.read(pkg, filepath.Join(pkg.Dir, name)); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

func (s *Source) read(pkg *listedPackage, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	syntax, err := s.parse(path, text)
	if err != nil {
		return err
	}
	f := &file{pkg: pkg, path: path, text: text, syntax: syntax, lines: s.positions.File(syntax.Pos())}
	pkg.files = append(pkg.files, f)
	for _, m := range f.markers() {
		if other := s.markers[m.name]; other != nil {
			return fmt.Errorf("%s: %s:%d has the same marker", m, other.file.path, other.line)
		}
		s.markers[m.name] = m
	}
	return nil
}

func (s *Source) parse(path string, text []byte) (*ast.File, error) {
	return parser.ParseFile(s.positions, path, text, parser.ParseComments|parser.SkipObjectResolution)
}

// Check returns an error unless the edits apply, and the packages that they change still type-check.
// It compiles nothing. It is not safe for concurrent use.
func (s *Source) Check(edits []Edit) error {
	edited, err := s.apply(edits)
	if err != nil {
		return err
	}
	changed := map[*listedPackage]bool{}
	for f := range edited {
		changed[f.pkg] = true
	}
	for pkg := range changed {
		files := make([]*ast.File, len(pkg.files))
		for i, f := range pkg.files {
			files[i] = f.syntax
			if edited[f] == nil {
				continue
			}
			if files[i], err = s.parse(f.path, edited[f]); err != nil {
				return err
			}
		}
		if _, err := (&types.Config{Importer: s.imports}).Check(pkg.ImportPath, s.positions, files, nil); err != nil {
			return err
		}
	}
	return nil
}

// Overlay writes the edited files into a directory, and returns the value for the go command's -overlay flag.
func (s *Source) Overlay(dir string, edits []Edit) (string, error) {
	edited, err := s.apply(edits)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for f, text := range edited {
		replace[f.path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(f.path)))
		if err := os.WriteFile(replace[f.path], text, 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, encoded, 0o600)
}
