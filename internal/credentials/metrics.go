package credentials

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// collector reports on the set that was last loaded for each role. It looks at the
// files when it is asked, since a process whose links are all open does not.
type collector struct {
	expiry, problems *prometheus.Desc
	sets             sync.Map // From Role to *Set.
}

var setMetrics = &collector{
	expiry: prometheus.NewDesc("lantern_certificate_expiry_timestamp_seconds",
		"When the certificate that this process presents to other servers expires.", []string{"role"}, nil),
	problems: prometheus.NewDesc("lantern_credentials_problems",
		"How many files of credentials, and lines in them, this process cannot use. Its log names them.", []string{"role"}, nil),
}

func init() { prometheus.MustRegister(setMetrics) }

func (c *collector) Describe(to chan<- *prometheus.Desc) {
	to <- c.expiry
	to <- c.problems
}

func (c *collector) Collect(to chan<- prometheus.Metric) {
	for _, set := range c.sets.Range {
		held := set.(*Set).current()
		to <- prometheus.MustNewConstMetric(c.expiry, prometheus.GaugeValue, float64(held.identity.Leaf.NotAfter.Unix()), string(held.role))
		to <- prometheus.MustNewConstMetric(c.problems, prometheus.GaugeValue, float64(len(held.problems)), string(held.role))
	}
}
