package clustertest

import (
	"fmt"
	"os/exec"
	"sync"
	"testing"
)

func TestAScriptRunsThoughOthersForkMeanwhile(t *testing.T) {
	folder := t.TempDir()
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for i := range 50 {
				if err := exec.CommandContext(t.Context(), Script(t, folder, fmt.Sprint(writer, "-", i), "#!/bin/sh\n")).Run(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}
