package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const vitestProgram = "node_modules/.bin/vitest"

// vitest is the absolute path of a project. To the queue, each of its files is one test with several results.
type vitest string

func findVitestFiles(ctx context.Context, folder string) (suite, error) {
	root, err := filepath.Abs(folder)
	if err != nil {
		return suite{}, err
	}
	lister := exec.CommandContext(ctx, filepath.Join(root, vitestProgram), "list", "--filesOnly")
	lister.Dir = root
	listed, err := outputOf(lister)
	files := strings.Fields(string(listed))
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("vitest finds no test in %s", folder)
	}
	return suite{name: folder, folder: folder, tests: files, runner: vitest(root)}, err
}

func (root vitest) command(files []string, _ int, resultFile string) []string {
	args := []string{filepath.Join(string(root), vitestProgram), "run", "--no-cache", "--reporter=verbose", "--reporter=json", "--outputFile.json=" + resultFile}
	for _, file := range files {
		args = append(args, filepath.Join(string(root), file))
	}
	return args
}

func (root vitest) results(_ context.Context, _ []byte, resultFile string) (results []result, err error) {
	encoded, err := os.ReadFile(resultFile)
	if err != nil {
		return nil, err
	}
	var report struct {
		TestResults []struct {
			Name             string
			AssertionResults []struct {
				FullName, Status string
				FailureMessages  []string
			}
		}
	}
	if err := json.Unmarshal(encoded, &report); err != nil {
		return nil, err
	}
	for _, file := range report.TestResults {
		for _, test := range file.AssertionResults {
			results = append(results, result{
				test: strings.TrimPrefix(file.Name, string(root)+"/"), detail: test.FullName,
				outcome: vitestOutcomes[test.Status], output: strings.Join(test.FailureMessages, "\n"), late: onlyLate(test.FailureMessages),
			})
		}
	}
	return results, nil
}

// onlyLate returns the limits that a test has missed, if expectIfQuiet made all of its complaints.
func onlyLate(complaints []string) (late []string) {
	for _, complaint := range complaints {
		rest, isLate := strings.CutPrefix(complaint, "AssertionError: on a quiet machine: ")
		if !isLate {
			return nil
		}
		limit, _, _ := strings.Cut(rest, "\n")
		late = append(late, limit)
	}
	return late
}

// Any other status is a failure.
var vitestOutcomes = map[string]outcome{"passed": passed, "skipped": skipped, "todo": skipped}
