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

  - name: losing every relay pages, even if their targets go too
    interval: 15s
    input_series:
      - {series: 'up{job="lantern-relay",instance="r1"}', values: 1 0x7 stale}
      - {series: 'up{job="lantern-relay",instance="r2"}', values: 1x8 stale}
      - {series: 'up{job="lantern-gateway",instance="g1"}', values: 1x21}
      - {series: 'up{job="lantern-worker",instance="w1"}', values: 1x21}
      - {series: 'up{job="lantern-store",instance="s1"}', values: 1x21}
    alert_rule_test:
      - {eval_time: 2m, alertname: LanternRoleIsAbsent, exp_alerts: []}
      - eval_time: 4m
        alertname: LanternRoleIsAbsent
        exp_alerts:
          - exp_labels: {severity: page, job: lantern-relay}
            exp_annotations: {summary: No lantern-relay process answers.}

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
      - {series: 'lantern_gateway_joins_refused_total{protocol="livekit",code="unauthenticated"}', values: 0+20x9 1000+1000x10}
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
      - {series: 'lantern_worker_sheds_total{instance="w2",reason="cap"}', values: 0x4 2x16}
    alert_rule_test:
      - eval_time: 2m
        alertname: LanternWorkerIsShedding
        exp_alerts:
          - exp_labels: {severity: page, instance: w1}
            exp_annotations: {summary: "w1 is short of CPU or bandwidth, and is lowering people's video."}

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

  # Each overload fires when it lasts. The second series is a brief or harmless one, and must not.
  - name: LanternGatewayIsBehind
    interval: 15s
    input_series:
      - {series: 'lantern_gateway_input_delay_seconds{instance="g1"}', values: 0.5x30}
      - {series: 'lantern_gateway_input_delay_seconds{instance="g2"}', values: 0x3 2 0x26}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternGatewayIsBehind, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternGatewayIsBehind
        exp_alerts:
          - exp_labels: {severity: page, instance: g1}
            exp_annotations: {summary: "g1 lacks CPU. Calls go on, and joins come last or are refused."}

  - name: LanternGatewayIsRefusing
    interval: 15s
    input_series:
      - {series: 'lantern_gateway_shed_total{instance="g1",what="request",reason="link_full"}', values: 0+5x30}
      - {series: 'lantern_gateway_shed_total{instance="g2",what="lossy",reason="slow_client"}', values: 0+900x30}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternGatewayIsRefusing, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternGatewayIsRefusing
        exp_alerts:
          - exp_labels: {severity: page, instance: g1, reason: link_full}
            exp_annotations: {summary: "g1 refuses joins or changes for link_full."}

  - name: LanternGatewayIsFlooded
    interval: 15s
    input_series:
      - {series: 'lantern_gateway_connections_shed_total{instance="g1"}', values: 0+50x30}
      - {series: 'lantern_gateway_connections_shed_total{instance="g2"}', values: 0 500x29}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternGatewayIsFlooded, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternGatewayIsFlooded
        exp_alerts:
          - exp_labels: {severity: ticket, instance: g1}
            exp_annotations: {summary: "g1 closes connections that never joined, to make room."}

  - name: LanternJoinsAreQueued
    interval: 15s
    input_series:
      - {series: 'lantern_worker_joins_waiting{instance="w1"}', values: 3000x30}
      - {series: 'lantern_worker_joins_waiting{instance="w2"}', values: 0x26 1500 1500 0}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternJoinsAreQueued, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternJoinsAreQueued
        exp_alerts:
          - exp_labels: {severity: ticket, instance: w1}
            exp_annotations: {summary: "A rush of joins is waiting on w1."}

  - name: LanternWorkerIsRefusing
    interval: 15s
    input_series:
      - {series: 'lantern_worker_refusals_total{instance="w1",reason="full"}', values: 0+5x30}
      - {series: 'lantern_worker_refusals_total{instance="w2",reason="no_quorum"}', values: 0+5x30}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternWorkerIsRefusing, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternWorkerIsRefusing
        exp_alerts:
          - exp_labels: {severity: page, instance: w1, reason: full}
            exp_annotations: {summary: "w1 refuses joins or changes for full."}

  - name: LanternRoomIsOverItsBudget
    interval: 15s
    input_series:
      - {series: 'lantern_worker_refusals_total{instance="w1",reason="room_rate"}', values: 0+5x30}
      - {series: 'lantern_worker_refusals_total{instance="w2",reason="room_size"}', values: 0 9x29}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternRoomIsOverItsBudget, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternRoomIsOverItsBudget
        exp_alerts:
          - exp_labels: {severity: ticket, instance: w1, reason: room_rate}
            exp_annotations: {summary: "A room on w1 is held back for room_rate. The others are unaffected."}

  - name: LanternFeedsAreBehind
    interval: 15s
    input_series:
      - {series: 'lantern_worker_sessions_behind{instance="w1"}', values: 40x30}
      - {series: 'lantern_worker_sessions_behind{instance="w2"}', values: 0x27 900 0}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternFeedsAreBehind, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternFeedsAreBehind
        exp_alerts:
          - exp_labels: {severity: ticket, instance: w1}
            exp_annotations: {summary: "Clients of w1 get their rooms' events late."}

  - name: LanternLinkIsBackedUp
    interval: 15s
    input_series:
      - {series: 'lantern_link_backlog_bytes{instance="w1"}', values: 20000000x30}
      - {series: 'lantern_link_backlog_bytes{instance="w2"}', values: 50000x30}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternLinkIsBackedUp, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternLinkIsBackedUp
        exp_alerts:
          - exp_labels: {severity: ticket, instance: w1}
            exp_annotations: {summary: "Another server does not read what w1 sends."}

  - name: LanternFleetIsNearlyFull
    interval: 15s
    input_series:
      - {series: 'lantern_store_fleet_load{instance="s1"}', values: 0.75x30}
      - {series: 'lantern_store_fleet_load{instance="s2"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternFleetIsNearlyFull, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternFleetIsNearlyFull
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "After the loss that is planned for, the workers would be over 60% busy. New rooms are refused from 70%."}

  - name: LanternCellIsBorrowing
    interval: 15s
    input_series:
      - {series: 'lantern_store_workers{instance="s1",state="borrowed"}', values: 3x50}
      - {series: 'lantern_store_workers{instance="s2",state="serving"}', values: 30x50}
    alert_rule_test:
      - {eval_time: 5m, alertname: LanternCellIsBorrowing, exp_alerts: []}
      - eval_time: 11m
        alertname: LanternCellIsBorrowing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: s1, state: borrowed}
            exp_annotations: {summary: "The cell that s1 leads has too few workers, and uses those of other cells."}

  - name: LanternWorkerIsSick
    interval: 15s
    input_series:
      - {series: 'lantern_store_workers_sidelined{instance="s1"}', values: 1x30}
      - {series: 'lantern_store_workers_sidelined{instance="s2"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternWorkerIsSick, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternWorkerIsSick
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A worker is kept empty, because it stutters or its clients suffer."}

  - name: LanternStoreIsPushingBack
    interval: 15s
    input_series:
      - {series: 'lantern_store_push_backs_total{instance="s1"}', values: 0+20x30}
      - {series: 'lantern_store_push_backs_total{instance="s2"}', values: 0x25 300x4}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternStoreIsPushingBack, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternStoreIsPushingBack
        exp_alerts:
          - exp_labels: {severity: page, instance: s1}
            exp_annotations: {summary: "The store on s1 takes changes more slowly than they come."}

  - name: LanternStoreDiskIsSlow
    interval: 15s
    input_series:
      - {series: 'lantern_store_log_writes_waiting{instance="s1"}', values: 400x30}
      - {series: 'lantern_store_log_writes_waiting{instance="s2"}', values: 2x30}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternStoreDiskIsSlow, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternStoreDiskIsSlow
        exp_alerts:
          - exp_labels: {severity: ticket, instance: s1}
            exp_annotations: {summary: "Writes are waiting for the disk of s1."}

  - name: LanternAdminReadsAreRefused
    interval: 15s
    input_series:
      - {series: 'lantern_store_reads_refused_total{instance="s1"}', values: 0+2x30}
      - {series: 'lantern_store_reads_refused_total{instance="s2"}', values: 7x30}
    alert_rule_test:
      - {eval_time: 45s, alertname: LanternAdminReadsAreRefused, exp_alerts: []}
      - eval_time: 7m
        alertname: LanternAdminReadsAreRefused
        exp_alerts:
          - exp_labels: {severity: ticket, instance: s1}
            exp_annotations: {summary: "Somebody reads more logs or lists from s1 than its budget allows."}

  - name: strangers at a relay are no alarm, but a full buffer is
    interval: 15s
    input_series:
      - {series: 'lantern_relay_packets_dropped_total{instance="r1",reason="no_flow"}', values: 0+900x20}
      - {series: 'lantern_relay_packets_dropped_total{instance="r2",reason="overflow"}', values: 0+9x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: LanternRelayHasAnotherSecret, exp_alerts: []}
      - eval_time: 4m
        alertname: LanternRelayIsDropping
        exp_alerts:
          - exp_labels: {severity: page, instance: r2}
            exp_annotations:
              summary: The relay r2 cannot keep up with its packets.

  - name: a full interface queue opens a ticket
    interval: 1m
    input_series:
      - {series: 'lantern_worker_packets_sent_total{instance="w1"}', values: 0+600000x20}
      - {series: 'lantern_worker_send_queue_drops_total{instance="w1"}', values: 0+6000x20}
      - {series: 'lantern_worker_packets_sent_total{instance="w2"}', values: 0+600000x20}
      - {series: 'lantern_worker_send_queue_drops_total{instance="w2"}', values: 0+60x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: LanternWorkerDropsSends
        exp_alerts:
          - exp_labels: {severity: ticket, instance: w1}
            exp_annotations: {summary: The machine of w1 drops what it is to send.}

  - name: a backup is old a day after the last, though its gateway has restarted
    interval: 1h
    input_series:
      - {series: 'lantern_gateway_last_backup_timestamp_seconds{instance="g1"}', values: 0x30 108000 0x30}
    alert_rule_test:
      - {eval_time: 29h, alertname: LanternBackupIsOld, exp_alerts: []}
      - {eval_time: 55h, alertname: LanternBackupIsOld, exp_alerts: []}
      - eval_time: 57h
        alertname: LanternBackupIsOld
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: No backup has been stored for over 26 hours.

  - name: rejoins of LiveKit's clients open a ticket, and resumes do not
    interval: 1m
    input_series:
      - {series: 'lantern_gateway_livekit_calls', values: 1000x40}
      - {series: 'lantern_gateway_livekit_rejoins_total', values: 0+1x40}
      - {series: 'lantern_gateway_livekit_resumes_total{call="rebuilt"}', values: 0+100x40}
      - {series: 'lantern_gateway_livekit_resumes_total{call="lost"}', values: 0x20 0+3x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: LanternLiveKitClientsRejoin, exp_alerts: []}
      - eval_time: 35m
        alertname: LanternLiveKitClientsRejoin
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "LiveKit's clients have to join again, and others see them leave."}
