// Package bearer reads bearer tokens (RFC 6750).
package bearer

import (
	"net/http"
	"strings"
)

// Token returns the token in a request's Authorization header, or "".
func Token(r *http.Request) string {
	if scheme, signed, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(signed)
	}
	return ""
}
