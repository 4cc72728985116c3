// Package ffmpeg runs that program on pipes.
package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/lanternwork/lantern/internal/room/recording"
)

// Process is one run. It ends when its context does, or when its pipes close, as they do if the recorder dies.
type Process struct {
	// Done is closed once it has ended.
	Done chan struct{}
	err  error
	pid  int
}

func start(ctx context.Context, program string, args []string, files []*os.File) (*Process, error) {
	var complaints lastLines
	cmd := exec.CommandContext(ctx, program, slices.Concat([]string{"-nostdin", "-nostats", "-loglevel", "error"}, args)...)
	cmd.ExtraFiles, cmd.Stderr = files, &complaints
	// It decodes what participants send, so it is not shown the recorder's secrets.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "AWS_") || strings.HasPrefix(v, "LANTERN_") })
	// Ctrl-C goes to a whole group, and the recorder still has its last second to encode.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("%s: %w", recording.ProblemNoFFmpeg, err)
	}
	p := &Process{Done: make(chan struct{}), pid: cmd.Process.Pid}
	go func() {
		defer close(p.Done)
		if err := cmd.Wait(); err != nil {
			p.err = fmt.Errorf("ffmpeg: %w: %s", err, cmp.Or(strings.Join(complaints.lines, "; "), "it gave no reason"))
		}
	}()
	return p, nil
}

// Libraries are the optional ones that a build of ffmpeg has.
type Libraries struct {
	// AV1 is needed for that codec, since ffmpeg's own decoder takes a graphics card.
	AV1 bool
	// VP9 is libvpx, which puts out only the best of a picture's spatial layers. ffmpeg's own decoder puts out the worst first.
	VP9 bool
	// RTMP is librtmp, which then replaces ffmpeg's own client and its parser of URLs.
	RTMP bool
}

// LibrariesOf asks the program.
func LibrariesOf(ctx context.Context, program string) (Libraries, error) {
	listed, err := exec.CommandContext(ctx, program, "-decoders").CombinedOutput() // Its banner says how it was configured.
	has := func(name string) bool { return slices.Contains(strings.Fields(string(listed)), name) }
	return Libraries{AV1: has("libdav1d") || has("libaom-av1"), VP9: has("libvpx-vp9"), RTMP: has("--enable-librtmp")}, err
}

// Direction says which way a pipe leads.
type Direction bool

// The directions, as ffmpeg sees them.
const (
	In  Direction = true
	Out Direction = false
)

// Start gives ffmpeg new pipes as pipe:3, pipe:4 and so on, and any files under the numbers after those.
// It returns the caller's end of each pipe, which is closed when ctx ends.
func Start(ctx context.Context, program string, args []string, directions []Direction, files ...*os.File) (*Process, []*os.File, error) {
	var ours, theirs []*os.File
	for _, direction := range directions {
		our, their, err := os.Pipe()
		if err != nil {
			return nil, nil, err
		}
		if direction == In {
			our, their = their, our
		}
		defer func() { _ = their.Close() }()
		context.AfterFunc(ctx, func() { _ = our.Close() })
		ours, theirs = append(ours, our), append(theirs, their)
	}
	p, err := start(ctx, program, args, append(theirs, files...))
	return p, ours, err
}

// Wait returns nil if the run ends well, and otherwise what it said last.
func (p *Process) Wait() error {
	<-p.Done
	return p.err
}

// lastLines keeps whole lines, so that a secret in one can still be found and taken out.
type lastLines struct {
	lines   []string
	partial string
}

func (l *lastLines) Write(text []byte) (int, error) {
	const kept = 3
	lines := strings.Split(l.partial+string(text), "\n")
	l.lines, l.partial = append(l.lines, lines[:len(lines)-1]...), lines[len(lines)-1]
	l.lines = l.lines[max(len(l.lines)-kept, 0):]
	return len(text), nil
}
