# Prometheus rules. Scrape each process's --ops address with a job named
# lantern-store, lantern-worker, lantern-gateway or lantern-relay. With several shards, give
# store targets a `shard` label. docs/runbook.md says what to do for each alert.
groups:
  - name: lantern
    rules:
      - alert: LanternStoreHasNoLeader
        expr: max by (shard) (lantern_store_leading{job="lantern-store"} or 0 * up{job="lantern-store"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The store has no leader. Media flows, but nobody can join and no room can move.

      - alert: LanternRoleIsAbsent
        expr: |
          label_replace(absent(up{job="lantern-gateway"} == 1), "job", "lantern-gateway", "", "")
          or label_replace(absent(up{job="lantern-worker"} == 1), "job", "lantern-worker", "", "")
          or label_replace(absent(up{job="lantern-store"} == 1), "job", "lantern-store", "", "")
          or (count by (job) (last_over_time(up{job="lantern-relay"}[1h])) unless count by (job) (up{job="lantern-relay"} == 1))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No {{ $labels.job }} process answers.

      # One person's firewall pages nobody.
      - alert: LanternPeopleHaveNoMedia
        expr: |
          max_over_time(lantern_worker_participants_unreached[30s]) >= 3
          and 2 * max_over_time(lantern_worker_participants_unreached[30s]) > lantern_worker_participants
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} people have joined on {{ $labels.instance }}, and cannot reach its media address."

      - alert: LanternJoinsAreFailing
        expr: |
          sum(increase(lantern_gateway_joins_refused_total{code=~"unavailable|full|unauthenticated"}[2m]))
            > 0.25 * sum(increase(lantern_gateway_hellos_total{kind="join"}[2m])) + 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Many joins are refused for the store, for capacity or for their tokens.

      - alert: LanternWorkerIsShedding
        expr: sum without (reason) (increase(lantern_worker_sheds_total{reason!~"cap|offender"}[2m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is short of CPU or bandwidth, and is lowering people's video."

      - alert: LanternCertificateIsExpiring
        expr: |
          min by (role) (lantern_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
          or label_replace(min(lantern_gateway_tls_expiry_timestamp_seconds > 0), "role", "site", "", "") - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: The {{ $labels.role }} certificate is about to expire, or has. No new connection can be made without it.

      - alert: LanternRoomsHaveNoOwner
        expr: lantern_store_rooms_homeless > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} rooms are waiting for a worker."

      - alert: LanternFleetIsFull
        expr: increase(lantern_store_rooms_refused_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: New rooms are being refused for want of workers, or of space in the store.

      - alert: LanternStoreIsShortOfSpace
        expr: lantern_store_shortage > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The store refuses some work for lack of memory or of disk space.

      - alert: LanternSavedRoomsAreNearlyFull
        expr: lantern_store_saved_room_space_ratio > 0.7
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Saved rooms take most of the space that the store has for them.

      - alert: LanternGatewayCannotReachStore
        expr: lantern_gateway_shards_unavailable > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing joins, because it hears no store leader."

      # Most damage is found as a node starts, before the first scrape could see a zero.
      - alert: LanternStoreFoundDamage
        expr: >-
          increase(lantern_store_damage_found_total[1h]) > 0
          or (lantern_store_damage_found_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: ticket}
        annotations:
          summary: A store node found its files damaged, and takes a peer's copy.

      - alert: LanternStoreSetALogAside
        expr: lantern_store_logs_set_aside > 0
        labels: {severity: page}
        annotations:
          summary: A store node came back with a log that may have changes which its shard lacks.

      - alert: LanternStoreStartedNewEra
        expr: max by (shard) (lantern_store_era) > min by (shard) (min_over_time(lantern_store_era[1h]))
        labels: {severity: page}
        annotations:
          summary: The store lost a majority of its disks, and every client had to join again.

      - alert: LanternProcessIsDown
        expr: up{job=~"lantern-(store|worker|gateway|relay|recorder)"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: LanternStoreNodeIsNotVoting
        expr: lantern_store_voting == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is up but cannot join the store. Its log says why."

      - alert: LanternChangesAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(lantern_worker_commit_seconds_bucket[5m]))) > 0.05
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Changes take {{ $value | humanizeDuration }} to commit at p99.

      - alert: LanternHandoffsAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(lantern_worker_client_gap_seconds_bucket[30m]))) > 2
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of handoffs left a client without media for 2 s.

      - alert: LanternWorkersKeepFailing
        expr: sum(increase(lantern_store_verdicts_total{finding!="recovered"}[30m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: Workers were found failed {{ $value | humanize }} times in half an hour.

      - alert: LanternWorkerIsOverloaded
        expr: avg_over_time(lantern_worker_load[5m]) > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is close to dropping video layers."

      - alert: LanternWorkerDropsArrivals
        expr: rate(lantern_worker_datagrams_overflowed_total[5m]) > 0.001 * rate(lantern_worker_packets_received_total[5m]) + 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The media sockets of {{ $labels.instance }} overflow.

      - alert: LanternWorkerDropsSends
        expr: |
          rate(lantern_worker_datagrams_dropped_total[5m]) > 0.001 * rate(lantern_worker_packets_sent_total[5m]) + 1
          or rate(lantern_worker_send_queue_drops_total[5m]) > 0.001 * rate(lantern_worker_packets_sent_total[5m]) + 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The machine of {{ $labels.instance }} drops what it is to send.

      - alert: LanternRoomIsQuarantined
        expr: lantern_store_rooms_quarantined > 0
        labels: {severity: ticket}
        annotations:
          summary: A room keeps killing its owners. The store leader's log names it.

      - alert: LanternRecordingsHaveNoRecorder
        expr: sum(rate(lantern_worker_recording_vacant_seconds_total[1m])) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Recordings are waiting for a recorder, so their meetings are not being recorded."

      - alert: LanternRecordingsAreInTrouble
        expr: lantern_recorder_recordings_troubled > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot store or finish some recordings."

      - alert: LanternWebhooksAreDropped
        expr: increase(lantern_worker_webhook_events_total{outcome="dropped"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gave up on some webhook events."

      - alert: LanternLogLinesAreDropped
        expr: increase(lantern_log_lines_dropped_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: Nothing reads the standard error of {{ $labels.instance }}.

      - alert: LanternCertificateExpiresSoon
        expr: min by (role) (lantern_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The {{ $labels.role }} certificate expires within 60 days.

      - alert: LanternCredentialsHaveProblems
        expr: lantern_credentials_problems > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use a file of its credentials, or a line in one."

  # Each kind of overload. Calls in progress go on through all of them.
  - name: lantern-overload
    rules:
      - alert: LanternGatewayIsBehind
        expr: max_over_time(lantern_gateway_input_delay_seconds[30s]) > 0.25
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} lacks CPU. Calls go on, and joins come last or are refused."

      - alert: LanternGatewayIsRefusing
        expr: sum by (instance, reason) (rate(lantern_gateway_shed_total{what!="lossy"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses joins or changes for {{ $labels.reason }}."

      - alert: LanternGatewayIsFlooded
        expr: rate(lantern_gateway_connections_shed_total[1m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} closes connections that never joined, to make room."

      - alert: LanternJoinsAreQueued
        expr: lantern_worker_joins_waiting > 1000
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A rush of joins is waiting on {{ $labels.instance }}."

      - alert: LanternWorkerIsRefusing
        expr: rate(lantern_worker_refusals_total{reason=~"full|join_queue|store_backlog"}[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses joins or changes for {{ $labels.reason }}."

      - alert: LanternRoomIsOverItsBudget
        expr: |
          rate(lantern_worker_refusals_total{reason=~"room_rate|room_size|owner_busy|owner_queue"}[1m]) > 0
          or rate(lantern_worker_sheds_total{reason=~"cap|offender"}[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A room on {{ $labels.instance }} is held back for {{ $labels.reason }}. The others are unaffected."

      - alert: LanternFeedsAreBehind
        expr: lantern_worker_sessions_behind > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Clients of {{ $labels.instance }} get their rooms' events late."

      - alert: LanternLinkIsBackedUp
        expr: |
          lantern_link_backlog_bytes > 8 * 1024 * 1024
          or increase(lantern_link_overflows_total[5m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Another server does not read what {{ $labels.instance }} sends."

      - alert: LanternRelayIsDropping
        expr: sum by (instance) (rate(lantern_relay_packets_dropped_total{reason=~"overflow|backlog"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The relay {{ $labels.instance }} cannot keep up with its packets."

      - alert: LanternRelayHasAnotherSecret
        expr: sum by (instance) (rate(lantern_relay_packets_dropped_total{reason="unsealed"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The relay {{ $labels.instance }} cannot open what some worker announces."

      - alert: LanternFleetIsNearlyFull
        expr: max(lantern_store_fleet_load) > 0.6
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "After the loss that is planned for, the workers would be over 60% busy. New rooms are refused from 70%."

      - alert: LanternCellIsBorrowing
        expr: lantern_store_workers{state="borrowed"} > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The cell that {{ $labels.instance }} leads has too few workers, and uses those of other cells."

      - alert: LanternWorkerIsSick
        expr: max(lantern_store_workers_sidelined) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A worker is kept empty, because it stutters or its clients suffer."

      - alert: LanternStoreIsPushingBack
        expr: rate(lantern_store_push_backs_total[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The store on {{ $labels.instance }} takes changes more slowly than they come."

      - alert: LanternStoreDiskIsSlow
        expr: lantern_store_log_writes_waiting > 100
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Writes are waiting for the disk of {{ $labels.instance }}."

      - alert: LanternAdminReadsAreRefused
        expr: rate(lantern_store_reads_refused_total[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Somebody reads more logs or lists from {{ $labels.instance }} than its budget allows."

      # Gateways forget a backup when they restart, so this looks back through their history.
      - alert: LanternBackupIsOld
        expr: time() - (max(max_over_time(lantern_gateway_last_backup_timestamp_seconds[15d])) > 0) > 26 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "No backup has been stored for over 26 hours."

      - alert: LanternLiveKitClientsRejoin
        expr: >-
          sum(increase(lantern_gateway_livekit_rejoins_total[10m])) + sum(increase(lantern_gateway_livekit_resumes_total{call="lost"}[10m]))
          > 10 + 0.01 * sum(lantern_gateway_livekit_calls)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "LiveKit's clients have to join again, and others see them leave."
