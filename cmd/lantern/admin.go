package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/token"
)

// adminFlags are shared by the commands that call the admin API.
type adminFlags struct {
	Gateway     string `required:"" placeholder:"URL" help:"Any gateway, such as https://meet.example.com."`
	Credentials string `placeholder:"DIR" help:"The admin folder from 'lantern credentials init'."`
	Token       string `nonempty:"" placeholder:"JWT" help:"An admin token, in place of --credentials."`
	JSON        bool   `name:"json" help:"Print the API's JSON in place of a table."`
}

func (f *adminFlags) call(ctx context.Context, method, path string, in, out proto.Message) error {
	return f.callWith(ctx, admin.Client{}, method, path, in, out)
}

// callWith fills in the client's gateway and token.
func (f *adminFlags) callWith(ctx context.Context, client admin.Client, method, path string, in, out proto.Message) error {
	client.URL, client.Token = f.Gateway, strings.TrimSpace(f.Token)
	switch {
	case !strings.HasPrefix(f.Gateway, "http://") && !strings.HasPrefix(f.Gateway, "https://"):
		return fmt.Errorf("--gateway: %q must start with http:// or https://", f.Gateway)
	case f.Token == "" && f.Credentials == "":
		return errors.New("give --credentials or --token")
	case f.Token == "":
		key, err := signingKey(f.Credentials)
		if err != nil {
			return err
		}
		// The identity is for the gateway's log of who did what.
		claims := token.Claims{AllRooms: true, Identity: os.Getenv("USER"), Grants: token.Grants{Admin: true}, Expires: time.Now().Add(5 * time.Minute)}
		if client.Token, err = token.Sign(key, claims); err != nil {
			return err
		}
	}
	return client.Call(ctx, method, path, in, out)
}

// show prints m as JSON, or else the table that fill writes.
func (f *adminFlags) show(m proto.Message, fill func(row func(cells ...any))) error {
	if f.JSON {
		_, err := os.Stdout.Write(admin.JSON(m))
		return err
	}
	out := bufio.NewWriter(os.Stdout) // The table writes each cell by itself.
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fill(func(cells ...any) {
		texts := make([]string, len(cells))
		for i, cell := range cells {
			// Participants choose much of this text, and must not get to drive the terminal.
			texts[i] = fmt.Sprint(cell)
			if strings.ContainsFunc(texts[i], func(r rune) bool { return !unicode.IsGraphic(r) }) {
				texts[i] = strconv.QuoteToGraphic(texts[i])
			}
		}
		_, _ = fmt.Fprintln(table, strings.Join(texts, "\t"))
	})
	return cmp.Or(table.Flush(), out.Flush())
}

// when returns text if a condition holds, and otherwise nothing.
func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}
