package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestAWorkerThatNobodyCouldReachDoesNotStart(t *testing.T) {
	const good = "worker --credentials c --name w --store 127.0.0.1:1 --listen :1 --media 127.0.0.1:20000 "
	for flags, want := range map[string]string{
		"--advertise w1":            "--advertise",
		"--advertise 0.0.0.0:7100":  "names no machine",
		"--advertise :7100":         "names no machine",
		"--media-advertise 0.0.0.0": "--media-advertise",
		"--media 127.0.0.1:444":     "port 444",
		"--media 127.0.0.1:10080":   "port 10080",
		"--capacity 0":              "--capacity",
		"--store 127.0.0.1:99999":   "--store",
		"--name=":                   "--name",
		"--name=Jos\xe9":            "--name",
		"--host=Jos\xe9":            "--host",
		"--zone=Jos\xe9":            "--zone",
	} {
		var line commandLine
		_, err := kong.Must(&line).Parse(strings.Fields(good + flags))
		if err == nil {
			err = line.Worker.Run(t.Context())
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", flags, err)
		}
	}
}

// The credentials are missing, which is no mistake in the settings, and is found later.
func TestMistakesInSettingsAreUsageErrors(t *testing.T) {
	const (
		store   = "store --credentials c --name a --data d --listen :1 --peer-listen :2 --peers a=a:1 "
		worker  = "worker --credentials c --name w --listen 127.0.0.1:1 --media 127.0.0.1:20000 --loops 2 "
		gateway = "gateway --credentials c --name g --listen :1 "
	)
	check := func(line string, mistaken bool) {
		if usage, err := runLine(t, strings.Fields(line)); usage != mistaken {
			t.Errorf("%s: got %v", line, err)
		}
	}
	for command, mistakes := range map[string][]string{
		store:                    {"--name b", "--peers b=b:1", "--data=", "--listen 7000", "--listen=", "--peer-listen=", "--ops 7009", "--peer-listen :", "--credentials=", "--name= --peers =b:1,c=c:1"},
		worker + "--store s:1 ":  {"--listen 127.0.0.1:", "--credentials=", "--store s:1", "--name=", "--listen 7100", "--listen :1", "--media :20000", "--media 0.0.0.0:20000 --media-advertise ::1", "--media 127.0.0.1:6000", "--loops 100000", "--webhook-url app/hooks --webhook-secret-file s"},
		gateway + "--store s:1 ": {"--listen :", "--ops 127.0.0.1:", "--credentials=", "--store t:1,s:1", "--name=", "--listen 443", "--listen=", "--ops :99999"},
	} {
		for _, flags := range append(mistakes, "") {
			check(command+flags, flags != "")
		}
	}
	check(worker+"--store=", true)
	check(gateway+"--store=", true)
}

func TestAShortSecretIsAUsageErrorAndAMissingFileIsNot(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/short", []byte("fifteen letters\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{
		workerLine + " --advertise w:1 --loops 1 --webhook-url http://app --webhook-secret-file ",
		gatewayLine + " --turn-url turn:relay --turn-secret-file ",
	} {
		for file, mistaken := range map[string]bool{"short": true, "missing": false} {
			if usage, err := runLine(t, append(strings.Fields(line), dir+"/"+file)); usage != mistaken || !strings.Contains(fmt.Sprint(err), dir) {
				t.Errorf("%s%s: got %v, as a usage error: %t", line, file, err, usage)
			}
		}
	}
}

// runLine runs a command, and reports whether its error gives exitUsage.
func runLine(t *testing.T, words []string) (usage bool, _ error) {
	parsed, err := kong.Must(new(commandLine)).Parse(words)
	if err != nil {
		t.Fatal(err)
	}
	parsed.BindTo(t.Context(), (*context.Context)(nil))
	var exit kong.ExitCoder
	err = parsed.Run()
	return errors.As(err, &exit) && exit.ExitCode() == exitUsage, err
}
