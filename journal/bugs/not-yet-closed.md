# Finds that are not yet closed

**Found by** independent testers (models). Each still needs a journal file of its own.

## Changed, but not confirmed

The changes to the tie to UTC (bafbad9), to a beacon's address (6d36dc1) and to mixed-up stations (66191c1) aim at these.
Only `field/stations_mixed_up` is known to pass on the present code.

- `audit/clocks_behind_utc`
- `audit/clocks_that_meet_move_utc`
- `deployment/agents_restarted_during_a_stop`
- `deployment/false_positions_after_a_pause`
- `deployment/fresh_counters_date_reports_late`
- `deployment/stray_stamps`
- `deployment/stray_stamps_live`
- `engine/agents_restart_together_live`
- `engine/aircraft_on_a_beacons_address`
- `engine/counters_restart_together`
- `engine/slow_crystals_move_utc`
- `field/aircraft_with_a_beacons_address`
- `field/gps_time_a_second_slow`
- `field/stations_mixed_up`

## Open, with no expected-failure test yet

- `audit/emergency_outlives_alert`
- `audit/etcd_3_6_never_serves`
- `audit/expired_certificate_reads_on`
- `audit/from_seq_repeats_in_file`
- `audit/from_seq_skips_in_file`
- `audit/full_output_exits_0`
- `clients/agent_hangs_with_its_disk`
- `clients/agent_killed_on_slow_disk`
- `clients/agent_needs_its_disk_to_start`
- `clients/backlog_delays_fresh_on_narrow_link`
- `clients/catch_up_skips_ticks`
- `clients/chatty_station_starves_nodes`
- `clients/display_misses_track_end`
- `clients/file_repeats_after_move`
- `clients/file_retry_forgets_members`
- `clients/from_seq_overrides_bookmark`
- `clients/future_seq_with_voter_down`
- `clients/gps_agent_started_in_1970`
- `clients/noisy_receiver_overloads_cluster`
- `clients/restart_with_area_leaves_track`
- `clients/spool_bad_sector`
- `clients/stalled_log_stops_displays`
- `clients/stuck_receiver_hides_aircraft`
- `engine/interferer_stalls_the_feed`
- `engine/mode_ac_supersonic`
- `engine/mode_ac_under_a_slow_radar`
- `field/altimeter_test_on_the_ground`
- `field/altitude_code_shown_as_squawk`
- `field/altitude_on_the_ground`
- `field/callsigns_disagree`
- `field/coarse_stamps`
- `field/descent_after_touchdown`
- `field/lost_link_shown_as_medical`
- `field/portable_with_another_altitude`
- `operator/bundle_overwrites_survey`
- `operator/bundle_with_two_holders`
- `operator/issue_on_full_disk`
- `operator/replace_two_at_once`
- `operator/retire_with_stale_file`
- `operator/revoke_with_idle_voter`
- `operator/unrecorded_node_keys`
- `record/late_link_cannot_connect`
- `record/play_counter_clocks`
- `record/status_over_three_seconds`
- `recovery/revoke_with_fast_clock`
- `stress/bundle_keeps_other_keys`
- `stress/cluster_file_mistakes_pass`
- `stress/guesses_pass_the_overall_limit`
- `stress/handshakes_take_every_descriptor`
- `stress/partial_uploads_fill_memory`
- `stress/readable_keys_are_used`
- `stress/stalled_log_blocks_exit`
- `stress/stalled_log_stops_displays`
- `stress/stalled_log_stops_station`
- `displays_dark_after_leap`: the merger goes on only when every voter has refused.

## Leads that nobody has repeated

`catch_up_starves_live_feed`, `kill_on_sized_links`, `narrow_links_no_shedding`, `oldest_span_expires_under_reader`,
`displays_fetch_what_they_discard`, `distant_link_hardly_drains`, `dying_disk_never_alerts`, `file_catching_up_blanks_displays`.

`engine/straight_coast_silence` still failed 3 of 8 runs when it was last run.
