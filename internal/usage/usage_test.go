package usage

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestTheTightestQuotaCounts(t *testing.T) {
	for name, c := range map[string]struct {
		files map[string]string
		want  float64
	}{
		"no cgroups":  {nil, 8},
		"a container": {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "50000 100000\n"}, 0.5},
		"no quota":    {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "max 100000\n"}, 8},
		"a slice": {map[string]string{
			"proc/self/cgroup":                        "1:name=systemd:/other\n0::/a.slice/b.service\n",
			"sys/fs/cgroup/a.slice/cpu.max":           "150000 100000\n",
			"sys/fs/cgroup/a.slice/b.service/cpu.max": "400000 100000\n",
		}, 1.5},
		"a container under version 1": {map[string]string{
			"proc/self/cgroup":                    "5:cpuset:/docker/c\n4:cpu,cpuacct:/docker/c\n0::/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":  "200000\n",
			"sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		}, 2},
		"a service under version 1": {map[string]string{
			"proc/self/cgroup":                              "4:cpu:/b.service\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":            "-1\n",
			"sys/fs/cgroup/cpu/cpu.cfs_period_us":           "100000\n",
			"sys/fs/cgroup/cpu/b.service/cpu.cfs_quota_us":  "150000\n",
			"sys/fs/cgroup/cpu/b.service/cpu.cfs_period_us": "50000\n",
		}, 3},
	} {
		root := fstest.MapFS{}
		for file, text := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := withinQuotas(root, 8); got != c.want {
			t.Errorf("%s: %v cores, want %v", name, got, c.want)
		}
	}
}

func TestBurstsWithinAQuotaReadAsASteadyShare(t *testing.T) {
	m, start := Meter{Limit: 0.5}, time.Unix(1e9, 0)
	for ms := 0; ms < 5000; ms += 25 {
		// It runs for the first 30 ms of every 100.
		used := float64(ms/100*30+min(ms%100, 30)) / 1000
		share := m.Share(start.Add(time.Duration(ms)*time.Millisecond), func() float64 { return used })
		if ms > 2000 && (share < 0.55 || share > 0.65) {
			t.Fatalf("after %d ms the share is %v, want about 0.6", ms, share)
		}
	}
}
