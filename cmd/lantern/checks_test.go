package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestAWorkerThatNobodyCouldReachDoesNotStart(t *testing.T) {
	const good = "worker --credentials c --name w --store 127.0.0.1:1 --listen :1 --media 127.0.0.1:20000 "
	for flags, want := range map[string]string{
		"--advertise w1":                     "--advertise",
		"--advertise 0.0.0.0:7100":           "names no machine",
		"--advertise :7100":                  "names no machine",
		"--media-advertise 0.0.0.0":          "--media-advertise",
		"--media 127.0.0.1:443 --loops 2":    "port 444",
		"--media 127.0.0.1:10000 --loops 96": "port 10080",
		"--capacity 0":                       "--capacity",
		"--store 127.0.0.1:99999":            "--store",
		"--name=":                            "--name",
		"--name=Jos\xe9":                     "--name",
		"--host=Jos\xe9":                     "--host",
		"--zone=Jos\xe9":                     "--zone",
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
