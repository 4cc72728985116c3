package credentials

import (
	"fmt"
	"time"
)

// Ready returns a check of readiness that also fails once the certificate has expired, since no new link can then be made.
func (s *Set) Ready(otherwise func() error) func() error {
	return func() error {
		if expiry := s.current().identity.Leaf.NotAfter; time.Now().After(expiry) {
			return fmt.Errorf("the certificate in %s expired on %s: rotate the credentials", s.dir, expiry.Format(time.DateOnly))
		}
		return otherwise()
	}
}
