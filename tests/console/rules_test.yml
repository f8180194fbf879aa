# For `promtool test rules`. Each alert is quiet at one time, and fires for the right thing at a later.
rule_files: [../../packaging/alerts/wam.rules.yml]
evaluation_interval: 5s
tests:
  - name: WamUnfit
    interval: 1m
    input_series:
      - series: 'wam_verdict{instance="cut-off"}'
        values: 2x5
      - series: 'wam_verdict_reason{instance="cut-off",cause="no_reports"}'
        values: 2 2 stale
      - series: 'wam_verdict{instance="b"}'
        values: 1 1 2x3
      - series: 'wam_verdict_reason{instance="b",cause="mostly_blind"}'
        values: _ _ 2x3
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamUnfit"}'}
      - eval_time: 2m
        expr: 'ALERTS{alertname="WamUnfit"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamUnfit",alertstate="firing",severity="critical",cause="mostly_blind"}'
            value: 1
  - name: WamDegraded
    interval: 1m
    input_series:
      - series: 'wam_verdict{instance="a"}'
        values: 0 0 1x3
      - series: 'wam_verdict_reason{instance="a",cause="adsb_disagrees"}'
        values: _ _ 1x3
      - series: 'wam_verdict_reason{instance="a",cause="node_down"}'
        values: _ _ 1x3
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamDegraded"}'}
      - eval_time: 2m
        expr: 'ALERTS{alertname="WamDegraded"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamDegraded",alertstate="firing",severity="critical",cause="adsb_disagrees"}'
            value: 1
          - labels: 'ALERTS{alertname="WamDegraded",alertstate="firing",severity="warning",cause="node_down"}'
            value: 1
  - name: WamInterference
    interval: 1m
    input_series:
      - series: 'wam_interference_events{instance="a",kind="jamming"}'
        values: 0x4
      - series: 'wam_interference_events{instance="a",kind="spoofing"}'
        values: 0 0 1x2
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamInterference"}'}
      - eval_time: 2m
        expr: 'ALERTS{alertname="WamInterference"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamInterference",alertstate="firing",severity="critical",kind="spoofing"}'
            value: 1
  - name: WamCertificateExpiring
    interval: 1m
    input_series:
      - series: 'wam_certificate_lasts_seconds{instance="a",role="node",holder="n1"}'
        values: 5184100-60x5
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamCertificateExpiring"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamCertificateExpiring"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamCertificateExpiring",alertstate="firing",severity="warning",role="node",holder="n1"}'
            value: 1
  - name: WamNotServing
    interval: 1m
    input_series:
      - series: 'wam_publishing{instance="a"}'
        values: 1 1 0x20
      - series: 'wam_publishing{instance="b"}'
        values: 0x22
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamNotServing",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamNotServing",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamNotServing",alertstate="firing",severity="critical"}'
            value: 1
  - name: WamNodeDown
    interval: 1m
    input_series:
      - series: 'up{job="wam",instance="a"}'
        values: 1 1 0x20
      - series: 'up{job="wam",instance="b"}'
        values: 1x22
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamNodeDown",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamNodeDown",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamNodeDown",alertstate="firing",severity="warning",job="wam",instance="a"}'
            value: 1
  - name: WamNodeNotReady
    interval: 1m
    input_series:
      - series: 'wam_ready{instance="a"}'
        values: 0x20
      - series: 'wam_ready{instance="b"}'
        values: 1x20
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamNodeNotReady",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamNodeNotReady",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamNodeNotReady",alertstate="firing",severity="warning",instance="a"}'
            value: 1
  - name: WamNoMargin
    interval: 1m
    input_series:
      - series: 'wam_survives_one_failure{instance="a"}'
        values: 0x20
      - series: 'wam_member_up{instance="a",member="n1"}'
        values: 1x20
      - series: 'wam_member_up{instance="a",member="n2"}'
        values: _ _ _ 0x17
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="WamNoMargin",alertstate="firing"}'}
      - eval_time: 6m
        expr: 'ALERTS{alertname="WamNoMargin",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamNoMargin",alertstate="firing",severity="warning"}'
            value: 1
  - name: WamProblem
    interval: 1m
    input_series:
      - series: 'wam_problems{instance="a"}'
        values: 1 1 0 1x10
    promql_expr_test:
      - {eval_time: 6m, expr: 'ALERTS{alertname="WamProblem",alertstate="firing"}'}
      - eval_time: 9m
        expr: 'ALERTS{alertname="WamProblem",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamProblem",alertstate="firing",severity="warning"}'
            value: 1
  - name: WamOverloaded
    interval: 1m
    input_series:
      - series: 'wam_shedding_level{instance="a"}'
        values: 0 0 2x20
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamOverloaded",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamOverloaded",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamOverloaded",alertstate="firing",severity="critical"}'
            value: 1
  - name: WamNodeClockWrong
    interval: 1m
    input_series:
      - series: 'wam_clock_error_seconds{instance="a"}'
        values: -3x20
      - series: 'wam_clock_error_seconds{instance="b"}'
        values: 0.2x20
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamNodeClockWrong",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamNodeClockWrong",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamNodeClockWrong",alertstate="firing",severity="warning",instance="a"}'
            value: 1
  - name: WamDiskFilling
    interval: 1m
    input_series:
      - series: 'wam_disk_lasts_seconds{instance="a"}'
        values: Inf Inf 90000x20
      - series: 'wam_disk_lasts_seconds{instance="b"}'
        values: Inf Inf Inf Inf
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamDiskFilling",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamDiskFilling",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamDiskFilling",alertstate="firing",severity="warning",instance="a"}'
            value: 1
  - name: WamDiskFull
    interval: 1m
    input_series:
      - series: 'wam_disk_lasts_seconds{instance="a"}'
        values: 4000-200x19
      - series: 'wam_storing{instance="b"}'
        values: 1x20
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamDiskFull",alertstate="firing"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamDiskFull",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamDiskFull",alertstate="firing",severity="critical",instance="a"}'
            value: 1
  - name: WamStationStale
    interval: 1m
    input_series:
      - series: 'wam_station_usable{instance="a",station="3",name="Cape"}'
        values: 1 1 0x20
      - series: 'wam_station_usable{instance="b",station="3",name="Cape"}'
        values: 1 1 0x20
      - series: 'wam_station_usable{instance="a",station="4",name="Hill"}'
        values: 1x22
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamStationStale",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamStationStale",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamStationStale",alertstate="firing",severity="warning",station="3",name="Cape"}'
            value: 1
  - name: WamStationOutOfTouch
    interval: 1m
    input_series:
      - series: 'wam_station_trouble{instance="a",station="3",name="Ceuta",trouble="deaf"}'
        values: 1x4
      - series: 'wam_station_trouble{instance="a",station="7",name="Tarifa",trouble="out_of_touch"}'
        values: _ _ 1x2
    promql_expr_test:
      - {eval_time: 1m30s, expr: 'ALERTS{alertname="WamStationOutOfTouch"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamStationOutOfTouch"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamStationOutOfTouch",alertstate="firing",severity="warning",station="7",name="Tarifa"}'
            value: 1
  - name: WamReceiverDead
    interval: 1m
    input_series:
      - series: 'wam_station_trouble{instance="a",station="3",name="Ceuta",trouble="deaf"}'
        values: 1x4
      - series: 'wam_station_trouble{instance="a",station="7",name="Tarifa",trouble="receiver_mute"}'
        values: _ _ 1x2
    promql_expr_test:
      - {eval_time: 1m30s, expr: 'ALERTS{alertname="WamReceiverDead"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamReceiverDead"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamReceiverDead",alertstate="firing",severity="warning",station="7",name="Tarifa",trouble="receiver_mute"}'
            value: 1
  - name: WamStationDeaf
    interval: 1m
    input_series:
      - series: 'wam_station_trouble{instance="a",station="3",name="Ceuta",trouble="receiver_mute"}'
        values: 1x4
      - series: 'wam_station_trouble{instance="a",station="7",name="Tarifa",trouble="deaf"}'
        values: _ _ 1x2
    promql_expr_test:
      - {eval_time: 1m30s, expr: 'ALERTS{alertname="WamStationDeaf"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamStationDeaf"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamStationDeaf",alertstate="firing",severity="warning",station="7",name="Tarifa"}'
            value: 1
  - name: WamSpoolLosing
    interval: 1m
    input_series:
      - series: 'wam_station_trouble{instance="a",station="3",name="Ceuta",trouble="deaf"}'
        values: 1x4
      - series: 'wam_station_trouble{instance="a",station="7",name="Tarifa",trouble="spool_overflowed"}'
        values: _ _ 1x2
    promql_expr_test:
      - {eval_time: 1m30s, expr: 'ALERTS{alertname="WamSpoolLosing"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamSpoolLosing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamSpoolLosing",alertstate="firing",severity="warning",station="7",name="Tarifa",trouble="spool_overflowed"}'
            value: 1
  - name: WamMaintenanceOverdue
    interval: 1m
    input_series:
      - series: 'wam_maintenance_overdue{instance="a"}'
        values: 0 0 0 1x20
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamMaintenanceOverdue",alertstate="firing"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamMaintenanceOverdue",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamMaintenanceOverdue",alertstate="firing",severity="warning"}'
            value: 1
  - name: WamStationsLost
    interval: 1m
    input_series:
      - series: 'wam_station_usable{instance="a",station="3"}'
        values: 1 1 1 0x20
      - series: 'wam_station_usable{instance="a",station="4"}'
        values: 1x23
    promql_expr_test:
      - {eval_time: 3m, expr: 'ALERTS{alertname="WamStationsLost",alertstate="firing"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamStationsLost",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamStationsLost",alertstate="firing",severity="critical"}'
            value: 1
  - name: WamStationFaulty
    interval: 1m
    input_series:
      - series: 'wam_station_at_fault{instance="a",station="3",name="Cape"}'
        values: 1x20
      - series: 'wam_station_at_fault{instance="a",station="4",name="Hill"}'
        values: 0 0 1 0x20
    promql_expr_test:
      - {eval_time: 4m, expr: 'ALERTS{alertname="WamStationFaulty",alertstate="firing"}'}
      - eval_time: 6m
        expr: 'ALERTS{alertname="WamStationFaulty",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamStationFaulty",alertstate="firing",severity="warning",station="3",name="Cape"}'
            value: 1
  - name: WamBeaconLost
    interval: 1m
    input_series:
      - series: 'wam_beacon_usable{instance="a",beacon="F00001",name="Mast"}'
        values: 1 1 0x20
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamBeaconLost",alertstate="firing"}'}
      - eval_time: 3m
        expr: 'ALERTS{alertname="WamBeaconLost",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamBeaconLost",alertstate="firing",severity="warning",beacon="F00001",name="Mast"}'
            value: 1
  - name: WamUpdatesMissed
    interval: 1m
    input_series:
      - series: 'wam_updates_made_total{instance="a"}'
        values: 0+6000x5 34000+4000x15
      - series: 'wam_updates_due_total{instance="a"}'
        values: 0+6000x21
    promql_expr_test:
      - {eval_time: 5m, expr: 'ALERTS{alertname="WamUpdatesMissed",alertstate="firing"}'}
      - eval_time: 10m
        expr: 'ALERTS{alertname="WamUpdatesMissed",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamUpdatesMissed",alertstate="firing",severity="critical"}'
            value: 1
  - name: WamReportsLate
    interval: 1m
    input_series:
      - series: 'wam_report_age_seconds_bucket{instance="a",le="1.5"}'
        values: 0+600x5 3570+570x15
      - series: 'wam_report_age_seconds_count{instance="a"}'
        values: 0+600x21
    promql_expr_test:
      - {eval_time: 5m, expr: 'ALERTS{alertname="WamReportsLate",alertstate="firing"}'}
      - eval_time: 10m
        expr: 'ALERTS{alertname="WamReportsLate",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamReportsLate",alertstate="firing",severity="critical"}'
            value: 1
  - name: WamInaccurate
    interval: 1m
    input_series:
      - series: 'wam_adsb_distance_meters_bucket{instance="a",le="150"}'
        values: 0+600x5 3500+500x15
      - series: 'wam_adsb_distance_meters_count{instance="a"}'
        values: 0+600x21
    promql_expr_test:
      - {eval_time: 5m, expr: 'ALERTS{alertname="WamInaccurate",alertstate="firing"}'}
      - eval_time: 15m
        expr: 'ALERTS{alertname="WamInaccurate",alertstate="firing"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamInaccurate",alertstate="firing",severity="critical"}'
            value: 1
  - name: WamNearCapacity
    interval: 1m
    input_series:
      - series: 'wam_capacity_used_ratio{instance="a"}'
        values: 0.5x14
      - series: 'wam_capacity_used_with_one_lost_ratio{instance="a"}'
        values: 0.69x6 0.7x7
    promql_expr_test:
      - {eval_time: 6m, expr: 'ALERTS{alertname="WamNearCapacity"}'}
      - eval_time: 13m
        expr: 'ALERTS{alertname="WamNearCapacity"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamNearCapacity",alertstate="firing",severity="warning"}'
            value: 1
  - name: WamNodeShort
    interval: 1m
    input_series:
      - series: 'wam_member_short{instance="a",member="n2",resource="disk"}'
        values: _ _ 1x5
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamNodeShort"}'}
      - eval_time: 5m
        expr: 'ALERTS{alertname="WamNodeShort"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamNodeShort",alertstate="firing",severity="warning",member="n2",resource="disk"}'
            value: 1
  - name: WamFeedGone
    interval: 1m
    input_series:
      - series: 'wam_feed_connected{instance="a",holder="tower"}'
        values: 1 0x4
      - series: 'wam_feed_connected{instance="b",holder="tower"}'
        values: 1 1 1 0 0
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="WamFeedGone"}'}
      - eval_time: 4m
        expr: 'ALERTS{alertname="WamFeedGone"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamFeedGone",alertstate="firing",severity="critical",holder="tower"}'
            value: 1
  - name: WamArchiveOld
    interval: 1m
    input_series:
      - series: 'wam_archive_age_seconds{instance="was-down"}'
        values: 90000x4
      - series: 'wam_archive_age_seconds{instance="b"}'
        values: 10700+60x4
    promql_expr_test:
      - {eval_time: 1m, expr: 'ALERTS{alertname="WamArchiveOld"}'}
      - eval_time: 2m
        expr: 'ALERTS{alertname="WamArchiveOld"}'
        exp_samples:
          - labels: 'ALERTS{alertname="WamArchiveOld",alertstate="firing",severity="warning"}'
            value: 1
  - name: An overload blames no station or beacon
    interval: 1m
    input_series:
      - series: 'wam_station_usable{instance="a",station="1",name="cape"}'
        values: 0x4
      - series: 'wam_beacon_usable{instance="a",beacon="F00001",name="mast"}'
        values: 0x4
      - series: 'wam_verdict_reason{instance="a",cause="overloaded"}'
        values: 1 1 1 stale
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname=~"WamStation.*|WamBeaconLost"}'}
      - eval_time: 4m
        expr: 'count(ALERTS{alertname=~"WamStation.*|WamBeaconLost",alertstate="firing"})'
        exp_samples: [{labels: '{}', value: 3}]
