package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/names"
)

// A proxy that decodes a path turns the slashes in a name into the path's own.
func TestNoAllowedNameReadsAsAnotherCallBehindAProxy(t *testing.T) {
	mux, words := http.NewServeMux(), map[string]bool{}
	for pattern := range routes {
		mux.Handle(pattern, http.NotFoundHandler())
		for word := range strings.SplitSeq(pattern, "/") {
			if !strings.ContainsAny(word, "{ ") {
				words[word] = true
			}
		}
	}
	var tricky []string
	for a := range words {
		tricky = append(tricky, "x/"+a)
		for b := range words {
			tricky = append(tricky, "x/"+a+"/"+b, "x/"+a+"/"+b+"/attributes", "x/"+a+"/"+b+"/mute")
		}
	}
	for pattern := range routes {
		method, path, _ := strings.Cut(pattern, " ")
		for wildcard, check := range map[string]func(string) error{"{room}": names.CheckRoom, "{identity}": names.CheckIdentity} {
			for _, name := range tricky {
				if !strings.Contains(path, wildcard) || check(name) != nil {
					continue
				}
				decoded := strings.NewReplacer("{", "", "}", "").Replace(strings.Replace(path, wildcard, name, 1))
				if _, reached := mux.Handler(httptest.NewRequest(method, decoded, nil)); reached != "" {
					t.Errorf("%s for %q reaches %s", pattern, name, reached)
				}
			}
		}
	}
}
