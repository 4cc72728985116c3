// Package names keeps out the room names and identities that would stand for
// something else in a URL path. Some proxies decode a path and tidy it before they
// pass it on, so that removing "../../board" from one room would end another.
package names

import (
	"fmt"
	"slices"
	"strings"
)

// CheckIdentity says why nobody may join under this identity, if nobody may.
func CheckIdentity(identity string) error { return check("identity", identity) }

// CheckRoom says why no new room may have this name, if none may.
func CheckRoom(name string) error {
	for _, route := range []string{"/participants/", "/removals/"} {
		if strings.Contains(name, route) {
			return fmt.Errorf("the room name may not contain %q, which is part of the admin API's paths", route)
		}
	}
	for _, route := range []string{"/participants", "/log"} {
		if strings.HasSuffix(name, route) {
			return fmt.Errorf("the room name may not end with %q, which is part of the admin API's paths", route)
		}
	}
	return check("room name", name)
}

func check(what, name string) error {
	switch parts := strings.Split(name, "/"); {
	case strings.HasPrefix(name, "/") || strings.HasSuffix(name, "/"):
		return fmt.Errorf("the %s may not begin or end with a slash", what)
	case slices.Contains(parts, ".") || slices.Contains(parts, ".."):
		return fmt.Errorf(`the %s may not be "." or "..", or have one of them next to a slash`, what)
	case strings.Contains(name, "\x00"):
		return fmt.Errorf("the %s may not contain a NUL character, which no command line can carry", what)
	}
	return nil
}

// CheckPrefix returns an error if any of the rooms that are named lacks the prefix to which a key is limited.
func CheckPrefix(prefix string, rooms ...string) error {
	for _, room := range rooms {
		if room != "" && !strings.HasPrefix(room, prefix) {
			return fmt.Errorf("the token's key is only for rooms whose names begin with %q, and not for %.100q", prefix, room)
		}
	}
	return nil
}
