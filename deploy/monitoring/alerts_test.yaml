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

  - name: damage that was found at the start opens a ticket
    interval: 1m
    input_series:
      - {series: 'lantern_store_damage_found_total{instance="s1"}', values: 1x80}
      - {series: 'process_start_time_seconds{instance="s1"}', values: 0x80}
    alert_rule_test:
      - eval_time: 5m
        alertname: LanternStoreFoundDamage
        exp_alerts:
          - exp_labels: {severity: ticket, instance: s1}
            exp_annotations:
              summary: A store node found its files damaged, and takes a peer's copy.
      - {eval_time: 70m, alertname: LanternStoreFoundDamage, exp_alerts: []}

  - name: losing every gateway pages, and losing one does not
    interval: 15s
    input_series:
      - {series: 'up{job="lantern-gateway",instance="g1"}', values: 1 0x20}
      - {series: 'up{job="lantern-gateway",instance="g2"}', values: 1x8 0x12}
      - {series: 'up{job="lantern-worker",instance="w1"}', values: 1x21}
      - {series: 'up{job="lantern-store",instance="s1"}', values: 1x21}
    alert_rule_test:
      - {eval_time: 2m, alertname: LanternRoleIsAbsent, exp_alerts: []}
      - eval_time: 4m
        alertname: LanternRoleIsAbsent
        exp_alerts:
          - exp_labels: {severity: page, job: lantern-gateway}
            exp_annotations: {summary: No lantern-gateway process answers.}

  - name: a worker that its people cannot reach pages, and a few firewalls do not
    interval: 15s
    input_series:
      - {series: 'lantern_worker_participants{instance="w1"}', values: 8x20}
      - {series: 'lantern_worker_participants_unreached{instance="w1"}', values: 0 8x19}
      - {series: 'lantern_worker_participants{instance="w2"}', values: 2000x20}
      - {series: 'lantern_worker_participants_unreached{instance="w2"}', values: 30x20}
      - {series: 'lantern_worker_participants{instance="w3"}', values: 1x20}
      - {series: 'lantern_worker_participants_unreached{instance="w3"}', values: 1x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: LanternPeopleHaveNoMedia
        exp_alerts:
          - exp_labels: {severity: page, instance: w1}
            exp_annotations: {summary: "8 people have joined on w1, and cannot reach its media address."}

  - name: joins that fail page, and a few expired tokens do not
    interval: 1m
    input_series:
      - {series: 'lantern_gateway_hellos_total{kind="join"}', values: 0+1000x9 9000x10}
      - {series: 'lantern_gateway_closed_total{code="unauthenticated"}', values: 0+20x9 1000+1000x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: LanternJoinsAreFailing, exp_alerts: []}
      - eval_time: 14m
        alertname: LanternJoinsAreFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Many joins are refused for the store, for capacity or for their tokens."}

  - name: one loop that sheds pages, however idle the others are
    interval: 15s
    input_series:
      - {series: 'lantern_worker_load{instance="w1"}', values: 0.07x20}
      - {series: 'lantern_worker_sheds_total{instance="w1"}', values: 0x4 2x16}
    alert_rule_test:
      - eval_time: 2m
        alertname: LanternWorkerIsShedding
        exp_alerts:
          - exp_labels: {severity: page, instance: w1}
            exp_annotations: {summary: "w1 has an overloaded loop, and is lowering people's video."}

  - name: a certificate that is about to expire pages
    interval: 1m
    input_series:
      - {series: 'lantern_certificate_expiry_timestamp_seconds{role="store"}', values: 500000x5}
      - {series: 'lantern_certificate_expiry_timestamp_seconds{role="worker"}', values: 5000000x5}
      - {series: 'lantern_gateway_tls_expiry_timestamp_seconds{instance="without-tls"}', values: 0x5}
      - {series: 'lantern_gateway_tls_expiry_timestamp_seconds{instance="g1"}', values: 5000000x2 100000x2}
    alert_rule_test:
      - eval_time: 1m
        alertname: LanternCertificateIsExpiring
        exp_alerts:
          - &store
            exp_labels: {severity: page, role: store}
            exp_annotations: {summary: "The store certificate is about to expire, or has. No new connection can be made without it."}
      - eval_time: 5m
        alertname: LanternCertificateIsExpiring
        exp_alerts:
          - *store
          - exp_labels: {severity: page, role: site}
            exp_annotations: {summary: "The site certificate is about to expire, or has. No new connection can be made without it."}
