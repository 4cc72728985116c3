package settings

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"
)

const prefix = "LANTERN_"

// serviceLink matches what Kubernetes sets for a service whose name begins with lantern.
var serviceLink = regexp.MustCompile(`_(SERVICE_(HOST|PORT(_\w+)?)|PORT(_\d+_(TCP|UDP|SCTP)\w*)?)$`)

func variable(flag string) string {
	return prefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// fromEnvironment returns a flag's variable, less the carriage return of a file from
// Windows. An empty one counts as unset, unless that would hide a mistake.
func fromEnvironment(flag *kong.Flag) (s setting, set bool) {
	value, present := os.LookupEnv(variable(flag.Name))
	value = strings.TrimSuffix(value, "\r")
	return setting{value: value, source: variable(flag.Name)}, value != "" || present && flag.Tag.Has(nonEmptyTag)
}

// checkEnvironment refuses a variable that no command has a flag for. One file of
// variables may serve several commands, so another command's flags are let be.
func checkEnvironment(root *kong.Node) error {
	known := map[string]bool{}
	_ = kong.Visit(root, func(node kong.Visitable, next kong.Next) error { // It returns only its callback's errors.
		if flag, ok := node.(*kong.Flag); ok {
			known[variable(flag.Name)] = true
		}
		return next(nil)
	})
	for _, pair := range os.Environ() {
		name, value, _ := strings.Cut(pair, "=")
		if known[name] && strings.Contains(value, " # ") {
			return fmt.Errorf("%s: %q seems to end in a comment, which would be part of the value: put it on a line of its own", name, value)
		}
		if strings.HasPrefix(strings.ToUpper(name), prefix) && !known[name] && !serviceLink.MatchString(name) {
			return fmt.Errorf("%s: no command has such a setting; a flag such as --log-level is set by %s", name, variable("log-level"))
		}
	}
	return nil
}
