# Input of `promtool test rules`. Each case lists every alert that fires, so it also shows that no other does.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 5s

tests:
  - name: healthy cluster
    interval: 5s
    input_series:
      - {series: 'up{job="furlong"}', values: 1+0x30}
      - {series: 'furlong_process_id{stream="s", host="a"}', values: 7+0x30}
      - {series: 'furlong_is_active{stream="s", host="a"}', values: 1+0x30}
      - {series: 'furlong_is_active{stream="s", host="b"}', values: 0+0x30}
      - {series: 'furlong_is_standby_ready{stream="s", host="a"}', values: 0+0x30}
      - {series: 'furlong_is_standby_ready{stream="s", host="b"}', values: 1+0x30}
      - {series: 'furlong_takeovers_total{stream="s", host="a"}', values: 1+0x30}
      - {series: 'furlong_feed_gaps_total', values: 3+0x30}
      - {series: 'furlong_feed_datagrams_total{line="a"}', values: 1+9x30}
      - {series: 'furlong_feed_datagrams_total{line="b"}', values: 0+0x30}
      - {series: 'furlong_reader_status', values: 0 1 0+0x28}
      - {series: 'furlong_blind_transitions_total', values: 2+0x30}
      - {series: 'furlong_poll_age_seconds{role="reader"}', values: 0.1+0x30}
      - {series: 'furlong_host_budget_exhaustions_total', values: 4+0x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[2m])', eval_time: 2m, exp_samples: []}

  - name: blind and stalled readers
    interval: 5s
    input_series:
      - {series: 'furlong_reader_status{host="c", reader="blind"}', values: 0 2+0x10}
      - {series: 'furlong_reader_status{host="c", reader="recovered"}', values: 0+0x11}
      - {series: 'furlong_blind_transitions_total{host="c", reader="recovered"}', values: 0 1+0x10}
      - {series: 'furlong_poll_age_seconds{host="c", role="reader", reader="paused"}', values: 0+5x11}
    promql_expr_test:
      - expr: &firing sum without (alertstate, severity, role) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="FurlongReaderBlind", host="c", reader="blind"}', value: 1}
          - {labels: '{alertname="FurlongReaderBlind", host="c", reader="recovered"}', value: 1}
          - {labels: '{alertname="FurlongReaderStalled", host="c", reader="paused"}', value: 1}

  - name: the active publisher crashes and stays down
    interval: 5s
    input_series:
      - {series: 'up{job="furlong", instance="a:14600"}', values: 1 1 0+0x30}
      - {series: 'furlong_is_active{stream="s", host="a"}', values: 1 1 stale}
      - {series: 'furlong_is_active{stream="s", host="b"}', values: 0 0 1+0x30}
      - {series: 'furlong_is_standby_ready{stream="s", host="b"}', values: 1 1 0+0x30}
      - {series: 'furlong_takeovers_total{stream="s", host="b"}', values: 0 0 1+0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="FurlongDaemonDown", job="furlong", instance="a:14600"}', value: 1}
          - {labels: '{alertname="FurlongFailover", stream="s", host="b"}', value: 1}
          - {labels: '{alertname="FurlongNoStandby", stream="s"}', value: 1}

  - name: a sole linked feed handler exits
    interval: 5s
    input_series:
      - {series: 'furlong_process_id{stream="s", host="a"}', values: 7 7 0+0x10}
      - {series: 'furlong_is_active{stream="s", host="a"}', values: 1 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 40s
        exp_samples:
          - {labels: '{alertname="FurlongDaemonDown", stream="s", host="a"}', value: 1}
          - {labels: '{alertname="FurlongDaemonRestarted", stream="s", host="a"}', value: 1}
          - {labels: '{alertname="FurlongNoActivePublisher", stream="s"}', value: 1}

  - name: feed gap, silent line and exhausted repair budget
    interval: 5s
    input_series:
      - {series: 'furlong_path_is_up{host="a", kind="feed_line", path="line_a"}', values: 1+0x6}
      - {series: 'furlong_path_is_up{host="a", kind="feed_line", path="line_b"}', values: 0+0x6}
      - {series: 'furlong_path_is_up{host="a", kind="recovery_server", path="b"}', values: 1 0 0 1+0x3}
      - {series: 'furlong_path_is_up{host="a", kind="received_group", path="mirror_group"}', values: 0+0x6}
      - {series: 'furlong_feed_gaps_total{host="a"}', values: 0 1+0x5}
      - {series: 'furlong_host_budget_exhaustions_total{host="a", requesting_host="c"}', values: 0+1x6}
      - {series: 'furlong_host_budget_exhaustions_total{host="a", requesting_host="d"}', values: 0+0x6}
    promql_expr_test:
      - expr: *firing
        eval_time: 20s
        exp_samples:
          - {labels: '{alertname="FurlongFeedGap", host="a"}', value: 1}
          - {labels: '{alertname="FurlongFeedLineSilent", host="a", kind="feed_line", path="line_b", line="b"}', value: 1}
          - {labels: '{alertname="FurlongPathDown", host="a", kind="received_group", path="mirror_group"}', value: 1}
          - {labels: '{alertname="FurlongRepairBudgetExhausted", host="a", requesting_host="c"}', value: 1}

  - name: mostly stale reader, invalid instruments and a restart with the same process id
    interval: 5s
    input_series:
      - {series: 'furlong_stale_seconds_total{host="c", reader="slow"}', values: 0+4.9x20}
      - {series: 'furlong_stale_seconds_total{host="c", reader="fast"}', values: 0+0.1x20}
      - {series: 'furlong_invalid_instruments{host="c"}', values: 967+0x20}
      - {series: 'furlong_invalid_instruments{host="d"}', values: 0+0x15 9 9 9}
      - {series: 'furlong_start_time_seconds{host="c"}', values: 100 107+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="FurlongReaderMostlyStale", host="c", reader="slow"}', value: 1}
          - {labels: '{alertname="FurlongInvalidInstruments", host="c"}', value: 1}
          - {labels: '{alertname="FurlongDaemonRestarted", host="c"}', value: 1}

  - name: the feed stops after the close, and host d misses the next open
    interval: 5s
    input_series:
      - {series: 'furlong_is_active{stream="s", host="a"}', values: 1+0x70}
      - {series: 'furlong_is_standby_ready{stream="s", host="b"}', values: 1 0+0x40 1+0x30}
      - {series: 'furlong_is_market_closed{stream="s", host="c"}', values: 0 1+0x40 0+0x30}
      - {series: 'furlong_reader_status{stream="s", host="c"}', values: 0 2+0x40 0+0x30}
      - {series: 'furlong_blind_transitions_total{stream="s", host="c"}', values: 0 1+0x70}
      - {series: 'furlong_stale_seconds_total{stream="s", host="c"}', values: 0+5x41 205+0x30}
      - {series: 'furlong_is_market_closed{stream="s", host="d"}', values: 0 1+0x70}
      - {series: 'furlong_reader_status{stream="s", host="d"}', values: 0 2+0x70}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[200s])', eval_time: 200s, exp_samples: []}
      - expr: group without (alertstate, severity) (count_over_time(ALERTS[5m]))
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="FurlongReaderBlind", stream="s", host="d"}', value: 1}

  - name: another wire format and a refused reload
    interval: 5s
    input_series:
      - {series: 'furlong_other_wire_format{host="a", peer="b"}', values: 2+0x6}
      - {series: 'furlong_datagrams_other_wire_format_total{host="a"}', values: 1+9x6}
      - {series: 'furlong_other_wire_format{host="c", peer="upgraded"}', values: 2+0x6}
      - {series: 'furlong_datagrams_other_wire_format_total{host="c"}', values: 9+0x6}
      - {series: 'furlong_has_reload_failed{host="a"}', values: 0 1+0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 20s
        exp_samples:
          - {labels: '{alertname="FurlongWireFormatMismatch", host="a", peer="b"}', value: 1}
          - {labels: '{alertname="FurlongReloadFailed", host="a"}', value: 1}

  - name: feed faults, and a standby that is ready for moments
    interval: 5s
    input_series:
      - {series: 'furlong_is_active{stream="s", host="a"}', values: 1+0x20}
      - {series: 'furlong_is_active{stream="s", host="b"}', values: 0+0x20}
      - {series: 'furlong_is_standby_ready{stream="s", host="a"}', values: 0+0x20}
      - {series: 'furlong_is_standby_ready{stream="s", host="b"}', values: 0+0x9 1 0+0x9}
      - {series: 'furlong_standby_not_ready{stream="s", host="b", reason="feed_behind"}', values: 1+0x9 stale 1+0x9}
      - {series: 'furlong_feed_conflict{stream="s", host="a"}', values: 0+0x15 1+0x4}
      - {series: 'furlong_feed_excess_delay_seconds{stream="s", host="a"}', values: 0+0x17 2 2 2}
      - {series: 'furlong_feed_excess_delay_seconds{stream="s", host="b"}', values: 2+0x20}
      - {series: 'furlong_feed_resets_total{stream="s", host="a"}', values: 0 1+0x19}
      - {series: 'furlong_feed_gaps_total{stream="s", host="c"}', values: _x15 1+0x5}
      - {series: 'furlong_start_time_seconds{stream="s", host="c"}', values: _x15 72+0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 95s
        exp_samples:
          - {labels: '{alertname="FurlongStandbyNotReady", stream="s", host="b"}', value: 1}
          - {labels: '{alertname="FurlongFeedConflict", stream="s", host="a"}', value: 1}
          - {labels: '{alertname="FurlongFeedLate", stream="s", host="b"}', value: 1}
          - {labels: '{alertname="FurlongFeedReset", stream="s", host="a"}', value: 1}
          - {labels: '{alertname="FurlongFeedGap", stream="s", host="c"}', value: 1}

  - name: headroom
    interval: 5s
    input_series:
      - {series: 'furlong_stage_late_samples_total{host="a", stage="sending"}', values: 0+10x30}
      - {series: 'furlong_stage_late_samples_total{host="a", stage="publication"}', values: 0+1x30}
      - {series: 'furlong_instruments{stream="s", host="a"}', values: 950+0x30}
      - {series: 'furlong_max_instruments{stream="s", host="a"}', values: 1000+0x30}
      - {series: 'furlong_instruments{stream="t", host="a"}', values: 850+0x30}
      - {series: 'furlong_max_instruments{stream="t", host="a"}', values: 1000+0x30}
      - {series: 'furlong_ring_slots{host="a"}', values: 262144+0x30}
      - {series: 'furlong_peak_update_rate{host="a"}', values: 10000000+0x30}
      - {series: 'furlong_ring_slots{host="b"}', values: 1048576+0x30}
      - {series: 'furlong_peak_update_rate{host="b"}', values: 0+0x10 10000000+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 140s
        exp_samples:
          - {labels: '{alertname="FurlongStageLate", host="a", stage="sending"}', value: 1}
          - {labels: '{alertname="FurlongInstrumentsNearLimit", stream="s"}', value: 1}
          - {labels: '{alertname="FurlongRingNearLimit", host="a"}', value: 1}
