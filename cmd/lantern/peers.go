package main

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"
)

// peerList is --peers: each node's address, by its name.
type peerList map[string]string

// Decode is called by kong, which would by itself keep the last address of a name that is given twice.
func (p *peerList) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("NAME=HOST:PORT")
	if err != nil {
		return err
	}
	var entries []string
	switch given := token.Value.(type) {
	case string:
		entries = kong.SplitEscaped(given, ctx.Value.Tag.MapSep)
	case map[string]any:
		for name, address := range given {
			entries = append(entries, fmt.Sprintf("%s=%v", name, address))
		}
	}
	if *p == nil {
		*p = peerList{}
	}
	for _, entry := range entries {
		name, address, paired := strings.Cut(entry, "=")
		if !paired {
			return fmt.Errorf("want NAME=HOST:PORT, and not %q", entry)
		}
		if other, twice := (*p)[name]; twice && other != address {
			return fmt.Errorf("%s is given twice, at %s and at %s", name, other, address)
		}
		(*p)[name] = address
	}
	return nil
}
