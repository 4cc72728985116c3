package mutate

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// program has one of each kind of marked code. It prints "false 3 4 7 {1 2} rang".
const program = `package main

import "fmt"

type door struct{ width, height int }

func (d *door) ring() { //mutant:method
	fmt.Println("rang")
}

func (d *door) visit(guests, seats int) {
	open := guests > 9 && //mutant:first-operand
		seats > 0 &&
		d.width > 0 //mutant:last-operand
	seated := min(guests, //mutant:argument
		seats)
	free := seats
	if guests > seats { //mutant:condition
		free = 0
	}
	total := 0
	add := func(n int) { total += n }
	add(guests + seats) //mutant:call
	fmt.Print(open, seated, free, total, door{width: 1, height: 2}, " ")
	d.ring() //mutant:statement
}

func main() { (&door{width: 1}).visit(3, 4) }
`

// load makes a module of one file the working directory, and reads it.
func load(t *testing.T, name, text string) (*Source, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{"go.mod": "module door\n\ngo 1.26\n", name: text} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(dir)
	return Load("./...")
}

func TestEditsOutlastRenamesAndMoves(t *testing.T) {
	edits := []Edit{
		True("first-operand"), Zero("argument"), True("condition"), Value("call", "$ + 10*$2"),
		Statement("statement", "$; ${method}()"),
	}
	renamed := strings.NewReplacer("door", "gate", "guests", "people", "seats", "chairs", "ring", "knock", "d.", "g.", "(d ", "(g ")
	for name, text := range map[string]string{"door.go": program, "gate.go": renamed.Replace(program)} {
		t.Run(name, func(t *testing.T) {
			source, err := load(t, name, text)
			if err != nil {
				t.Fatal(err)
			}
			overlay, err := source.Overlay(t.TempDir(), edits)
			if err != nil {
				t.Fatal(err)
			}
			out, err := exec.Command("go", "run", "-overlay", overlay, ".").CombinedOutput()
			if want := "true 0 0 47 {1 2} rang\nrang\n"; err != nil || string(out) != want {
				t.Errorf("got %q and error %v, want %q", out, err, want)
			}
			if unused := source.Unused(edits); len(unused) != 1 || !strings.HasSuffix(unused[0], ":last-operand") {
				t.Errorf("the unused markers are %q", unused)
			}
		})
	}
}

func TestCheckSaysWhyAnEditDoesNotApply(t *testing.T) {
	source, err := load(t, "door.go", program)
	if err != nil {
		t.Fatal(err)
	}
	if err := source.Check([]Edit{False("last-operand"), Skip("statement")}); err != nil {
		t.Error(err)
	}
	for want, edits := range map[string][]Edit{
		"no line is marked //mutant:gone":  {Skip("gone")},
		"no line is marked //mutant:other": {Value("call", "${other}")},
		"no statement begins on this line": {Skip("last-operand")},
		"the function has no parameter 3":  {Value("call", "$3")},
		"two edits overlap":                {Skip("call"), Zero("call")},
		"mismatched types":                 {True("argument")},
	} {
		if err := source.Check(edits); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAMarkerIsUsedOnce(t *testing.T) {
	_, err := load(t, "door.go", strings.Replace(program, ":call", ":condition", 1))
	if err == nil || !strings.Contains(err.Error(), "has the same marker") {
		t.Errorf("got %v", err)
	}
}
