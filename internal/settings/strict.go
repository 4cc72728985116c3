package settings

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// misreading is a kind of value that would be accepted, but not as its author meant it.
type misreading struct {
	concerns func(*kong.Flag) bool
	pattern  *regexp.Regexp
	advice   string
}

var misreadings = []misreading{
	{takesInteger, regexp.MustCompile(`^[+-]?0[0-9_]+$`), "would be read as octal: leave out the leading zero"},
	{takes("DIR", "FILE", "PROGRAM"), regexp.MustCompile(`^~`), "begins with ~, which only a shell expands: give the whole path, or ./~ for a folder of that name"},
	{takes("DIR", "FILE", "PROGRAM", "URL"), regexp.MustCompile(`^\s|\s$`), "begins or ends with white space"},
}

// takesInteger leaves out named types, such as durations and ids, which have their own syntax.
func takesInteger(flag *kong.Flag) bool {
	return (flag.Target.CanInt() || flag.Target.CanUint()) && flag.Target.Type().PkgPath() == ""
}

func takes(placeholders ...string) func(*kong.Flag) bool {
	return func(flag *kong.Flag) bool {
		first, _, _ := strings.Cut(flag.PlaceHolder, "|")
		return slices.Contains(placeholders, first)
	}
}

// Strict makes a parser refuse the values that it would misread, wherever they come from.
func Strict() kong.Option {
	return kong.PostBuild(func(parser *kong.Kong) error {
		return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
			for _, m := range misreadings {
				if flag, ok := node.(*kong.Flag); ok && m.concerns(flag) {
					flag.Mapper = m.refusedBy(flag.Mapper)
				}
			}
			return next(nil)
		})
	})
}

func (m misreading) refusedBy(mapper kong.Mapper) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, ok := ctx.Scan.Peek().Value.(string); ok && m.pattern.MatchString(text) {
			return fmt.Errorf("%q %s", text, m.advice)
		}
		return mapper.Decode(ctx, target)
	}
}
