package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
)

// call gives each change an idempotency key. If the change is left undecided, the error says how to repeat it.
func (c *roomsCommand) call(ctx context.Context, method, path string, in, out proto.Message) error {
	if method == http.MethodGet {
		return c.adminFlags.call(ctx, method, path, in, out)
	}
	client, firstTried := admin.Client{Key: rand.Text()}, time.Now().UTC().Format(time.RFC3339Nano)
	if c.Repeat != "" {
		client.Key, firstTried, _ = strings.Cut(c.Repeat, "@")
		if client.Key == "" || firstTried == "" {
			return fmt.Errorf("--repeat: %q is not what an undecided change printed", c.Repeat)
		}
		client.FirstTried = firstTried
	}
	err := c.callWith(ctx, client, method, path, in, out)
	if failed, ok := errors.AsType[*admin.Error](err); ok && failed.FirstTried != "" {
		firstTried = failed.FirstTried
	} else if !wentUnanswered(err) {
		return err
	}
	return fmt.Errorf("%w; to repeat it safely, add --repeat %s@%s", err, client.Key, firstTried)
}

// wentUnanswered reports whether a request failed after it may have reached the gateway.
func wentUnanswered(err error) bool {
	_, failed := errors.AsType[*url.Error](err)
	step, known := errors.AsType[*net.OpError](err)
	return failed && (!known || step.Op != "dial")
}
