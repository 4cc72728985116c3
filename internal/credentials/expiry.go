package credentials

import (
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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

// expiries reports the certificate that was last loaded for each role. It looks at the
// files when it is asked, since a process whose links are all open does not.
type expiries struct {
	description *prometheus.Desc
	sets        sync.Map // From Role to *Set.
}

var expiryMetric = &expiries{description: prometheus.NewDesc("lantern_certificate_expiry_timestamp_seconds",
	"When the certificate that this process presents to other servers expires.", []string{"role"}, nil)}

func init() { prometheus.MustRegister(expiryMetric) }

func (e *expiries) Describe(to chan<- *prometheus.Desc) { to <- e.description }

func (e *expiries) Collect(to chan<- prometheus.Metric) {
	for _, set := range e.sets.Range {
		held := set.(*Set).current()
		to <- prometheus.MustNewConstMetric(e.description, prometheus.GaugeValue, float64(held.identity.Leaf.NotAfter.Unix()), string(held.role))
	}
}
