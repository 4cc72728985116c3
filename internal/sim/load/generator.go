package load

import (
	"errors"
	"io"
)

// Serve is a generator process. It obeys its pool over in and out, its standard
// input and output, until in ends.
func Serve(in io.Reader, out io.WriteCloser) error {
	return errors.ErrUnsupported
}
