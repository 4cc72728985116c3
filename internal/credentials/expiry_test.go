package credentials

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestExpiredCertificatesCanBeRotated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := newCluster(t)
		running, err := Load(filepath.Join(dir, string(Worker)))
		must(t, err)
		time.Sleep(lifetime + time.Hour)
		if _, err := Load(filepath.Join(dir, string(Worker))); err == nil || !strings.Contains(err.Error(), "rotate add") {
			t.Errorf("loading an expired certificate gave %v", err)
		}

		must(t, Add(dir, []Kind{Certificates}))
		must(t, Use(dir))
		_, err = Retire(dir, []Kind{Certificates}, nil)
		must(t, err)
		store := frozen(t, dir, Store)
		must(t, store.current().verify([]*x509.Certificate{running.current().identity.Leaf}))
	})
}

func TestTheExpiryMetricFollowsTheFilesOfAnIdleProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := newCluster(t)
		_, err := Load(filepath.Join(dir, string(Gateway)))
		must(t, err)
		time.Sleep(lifetime - time.Hour)
		must(t, os.RemoveAll(dir))
		must(t, Init(dir))

		families, err := prometheus.DefaultGatherer.Gather()
		must(t, err)
		var expiry int64
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "lantern_certificate_expiry_timestamp_seconds" && metric.GetLabel()[0].GetValue() == string(Gateway) {
					expiry = int64(metric.GetGauge().GetValue())
				}
			}
		}
		if left := time.Until(time.Unix(expiry, 0)); left != lifetime {
			t.Errorf("after the renewal, %v is left", left)
		}
	})
}

func TestAServerIsNotReadyWhileItsCertificateHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := newCluster(t)
		running, err := Load(filepath.Join(dir, string(Worker)))
		must(t, err)
		ready := running.Ready(func() error { return nil })
		must(t, ready())
		time.Sleep(lifetime + time.Hour)
		if ready() == nil {
			t.Error("it is ready")
		}
		must(t, Add(dir, []Kind{Certificates}))
		must(t, Use(dir))
		time.Sleep(recheckEvery)
		must(t, ready())
	})
}
