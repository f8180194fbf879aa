# Prometheus alert rules for one wam cluster, scraped as job "wam". docs/runbook.md says what to do
# about each. "critical": controllers are affected, or data is about to be. "warning": they are not.
groups:
  # These repeat the verdict, which has already waited out what is brief. A node that is cut off
  # says unfit, so the best of the nodes' counts.
  - name: wam-verdict
    interval: 1s
    rules:
      - alert: WamUnfit
        expr: max by (cause) (wam_verdict_reason) == 2 and on () min(wam_verdict) == 2
        labels: {severity: critical}
        annotations:
          summary: Controllers cannot rely on the picture ({{ $labels.cause }}).

      - alert: WamDegraded
        expr: max by (cause) (wam_verdict_reason) == 1 and on () min(wam_verdict) == 1
        labels:
          severity: >-
            {{ if match "^(node|disk|certificate|station)_" $labels.cause }}warning{{ else }}critical{{ end }}
        annotations:
          summary: The service is degraded ({{ $labels.cause }}).

  - name: wam
    interval: 5s
    rules:
      - alert: WamNotServing
        expr: absent(wam_publishing == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No node says that reports are being published on time.

      # A node whose console alone is out of reach counts too: nobody would see it fail.
      - alert: WamNodeDown
        expr: up{job="wam"} == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: The node at {{ $labels.instance }} does not answer.

      - alert: WamNodeNotReady
        expr: wam_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node at {{ $labels.instance }} runs, and is not doing its share.

      - alert: WamNoMargin
        expr: min(wam_survives_one_failure) == 0 and max(count by (instance) (wam_member_up)) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The cluster would not survive one more failure.

      - alert: WamProblem
        expr: max(wam_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Status names a problem that has lasted, such as lost history or a failing disk.

      - alert: WamCertificateExpiring
        expr: min by (role, holder) (wam_certificate_lasts_seconds) < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: >-
            The certificate that {{ $labels.role }} {{ $labels.holder }} uses has
            {{ $value | humanizeDuration }} left.

      - alert: WamOverloaded
        expr: max(wam_shedding_level) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The cluster is shedding work.

      - alert: WamNearCapacity
        expr: max(wam_capacity_used_with_one_lost_ratio or wam_capacity_used_ratio) >= 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            With one node lost, the fullest would use {{ $value | humanizePercentage }} of its CPU.

      - alert: WamNodeShort
        expr: max by (member, resource) (wam_member_short) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.member }} is short of {{ $labels.resource }}.

      - alert: WamFeedGone
        expr: max by (holder) (wam_feed_connected) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The feed of consumer {{ $labels.holder }} is connected to no node.

      - alert: WamArchiveOld
        expr: min(wam_archive_age_seconds) > 3 * 3600
        labels: {severity: warning}
        annotations:
          summary: The last good archive lacks the last {{ $value | humanizeDuration }}.

      - alert: WamNodeClockWrong
        expr: abs(wam_clock_error_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The wall clock at {{ $labels.instance }} is more than 1 s off.

      - alert: WamDiskFilling
        expr: wam_disk_lasts_seconds < +Inf
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: >-
            The retention does not fit at {{ $labels.instance }}, whose disk will be full in
            {{ $value | humanizeDuration }}.

      - alert: WamDiskFull
        expr: wam_disk_lasts_seconds < 3600 or wam_storing == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node at {{ $labels.instance }} cannot save receptions, or soon will not.

      # Every voter sees every station, so take one answer. Links stall for seconds every day.
      # In an overload it is the nodes that are late, so stations and beacons are not blamed.
      - alert: WamStationStale
        expr: >-
          max by (station, name) (wam_station_usable) == 0
          unless on () wam_verdict_reason{cause="overloaded"}
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Station {{ $labels.station }} cannot be used.

      - alert: WamStationOutOfTouch
        expr: max by (station, name) (wam_station_trouble{trouble="out_of_touch"})
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: The link, machine or agent of station {{ $labels.station }} is down.

      - alert: WamReceiverDead
        expr: max by (station, name, trouble) (wam_station_trouble{trouble=~"receiver_.*"})
        for: 20s
        labels: {severity: warning}
        annotations:
          summary: Station {{ $labels.station }} has a sound link, but nothing from its receiver.

      - alert: WamStationDeaf
        expr: max by (station, name) (wam_station_trouble{trouble="deaf"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Station {{ $labels.station }} hears under a fifth of what it did.

      - alert: WamSpoolLosing
        expr: max by (station, name, trouble) (wam_station_trouble{trouble=~"spool_.*"})
        labels: {severity: warning}
        annotations:
          summary: The spool of station {{ $labels.station }} has overflowed, or its disk fails.

      - alert: WamMaintenanceOverdue
        expr: max(wam_maintenance_overdue) > 0
        labels: {severity: warning}
        annotations:
          summary: A station is still disabled after the end of its maintenance.

      - alert: WamStationsLost
        expr: >-
          max(avg by (instance) (wam_station_usable)) < 0.75
          unless on () wam_verdict_reason{cause="overloaded"}
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the stations can be used.

      - alert: WamStationFaulty
        expr: max by (station, name) (avg_over_time(wam_station_at_fault[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clock or survey of station {{ $labels.station }} is wrong.

      - alert: WamBeaconLost
        expr: >-
          max by (beacon, name) (wam_beacon_usable) == 0
          unless on () wam_verdict_reason{cause="overloaded"}
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Beacon {{ $labels.beacon }} is silent or misplaced.

      # The next three need some traffic, so that one aircraft at night cannot fire them. Each
      # landing misses about 30 updates.
      - alert: WamUpdatesMissed
        expr: >-
          max(rate(wam_updates_made_total[2m]) / (rate(wam_updates_due_total[2m]) >= 10)) < 0.9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of due updates are being made.

      - alert: WamReportsLate
        expr: >-
          max(rate(wam_report_age_seconds_bucket{le="1.5"}[2m])
          / ignoring (le) (rate(wam_report_age_seconds_count[2m]) >= 1)) < 0.99
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of reports are published within 1.5 s.

      - alert: WamInaccurate
        expr: >-
          max(rate(wam_adsb_distance_meters_bucket{le=~"150(.0)?"}[5m])
          / ignoring (le) (rate(wam_adsb_distance_meters_count[5m]) >= 1)) < 0.95
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of reports lie within 150 m of sound ADS-B.

      - alert: WamInterference
        expr: max by (kind) (wam_interference_events) > 0
        labels: {severity: critical}
        annotations:
          summary: ADS-B cannot be trusted in an area, because of {{ $labels.kind }}.
