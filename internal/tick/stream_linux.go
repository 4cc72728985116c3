package tick

import (
	"errors"
	"sync"
	"time"
)

// outputs has the buffers in which streams gather. One that is idle holds none.
var outputs = sync.Pool{New: func() any { return new([]byte) }}

func (c *conn) Drive(serve func()) {
	_ = c.SetDeadline(time.Time{})
	c.driver.Store(&serve)
	c.Wake(Urgent)
}

func (c *conn) Wake(priority Priority) { c.poller.queue.add(&c.job, priority) }

func (c *conn) Join(group string) { c.poller.queue.join(&c.job, group) }

// serve is the connection's turn.
func (c *conn) serve() {
	if driver := c.driver.Load(); driver != nil {
		(*driver)()
	} else {
		signal(c.in.wake)
	}
}

func (c *conn) Flush() (done bool, err error) {
	if c.output == nil {
		return true, nil
	}
	output := *c.output
	sent, err := c.send(output)
	if errors.Is(err, ErrWouldBlock) {
		*c.output = output[:copy(output, output[sent:])]
		return false, nil
	}
	*c.output = output[:0]
	outputs.Put(c.output)
	c.output = nil
	return err == nil, err
}
