# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a change of leader is no alarm, but a dead shard is
    interval: 15s
    input_series:
      - {series: 'lantern_store_leading{job="lantern-store",instance="s1",shard="0"}', values: 1 1 0x10}
      - {series: 'lantern_store_leading{job="lantern-store",instance="s2",shard="0"}', values: 0 0 0 1x9}
      - {series: 'up{job="lantern-store",instance="s4",shard="1"}', values: 0x12}
    alert_rule_test:
      - eval_time: 2m
        alertname: LanternStoreHasNoLeader
        exp_alerts:
          - exp_labels: {severity: page, shard: "1"}
            exp_annotations:
              summary: The store has no leader. Media flows, but nobody can join and no room can move.

  - name: a new era shows even if no node lived through it
    interval: 1m
    input_series:
      - {series: 'lantern_store_era{instance="old"}', values: 100 100 stale}
      - {series: 'lantern_store_era{instance="new"}', values: _x10 900x80}
    alert_rule_test:
      - {eval_time: 1m, alertname: LanternStoreStartedNewEra, exp_alerts: []}
      - eval_time: 15m
        alertname: LanternStoreStartedNewEra
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The store lost a majority of its disks, and every client had to join again.
      - {eval_time: 80m, alertname: LanternStoreStartedNewEra, exp_alerts: []}
