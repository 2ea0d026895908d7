# docs/runbook.md says what to do about each alert. The scrape job must be named "furlong".
groups:
  - name: furlong
    rules:
      # A host that still reports the close after another has had the open for 30 s is cut off, and is not exempt.
      - record: host:furlong_is_market_closed:confirmed
        expr: >-
          furlong_is_market_closed == 1 unless
          (min_over_time(furlong_is_market_closed[30s]) == 1 and on (stream) max_over_time(furlong_is_market_closed[30s]) == 0)

      - alert: FurlongReaderBlind
        # The second term catches a reader that was blind only between two scrapes.
        expr: >-
          (furlong_reader_status == 2 or increase(furlong_blind_transitions_total[1m]) > 0)
          unless on (stream, host) host:furlong_is_market_closed:confirmed
        labels: {severity: critical}
        annotations:
          summary: "Reader {{ $labels.reader }} on {{ $labels.host }} had no fresh prices for over a second"

      - alert: FurlongReaderMostlyStale
        expr: >-
          rate(furlong_stale_seconds_total[1m]) > 0.5 unless furlong_reader_status == 2
          unless on (stream, host) max_over_time(host:furlong_is_market_closed:confirmed[1m])
        labels: {severity: critical}
        annotations:
          summary: "Reader {{ $labels.reader }} on {{ $labels.host }} is stale {{ $value | humanizePercentage }} of the time"

      - alert: FurlongInvalidInstruments
        expr: furlong_invalid_instruments > 0 unless on (stream, host) host:furlong_is_market_closed:confirmed
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} instruments on {{ $labels.host }} have fields that the feed has not restated"

      - alert: FurlongReaderStalled
        expr: furlong_poll_age_seconds{role="reader"} > 5
        labels: {severity: warning}
        annotations:
          summary: "Reader {{ $labels.reader }} on {{ $labels.host }} stopped polling"

      - alert: FurlongDaemonDown
        expr: up{job="furlong"} == 0 or furlong_process_id == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The daemon at {{ $labels.instance }} is not running"

      - alert: FurlongDaemonRestarted
        # In a container, the process id is the same after a restart.
        expr: changes(furlong_process_id[5m]) > 0 or changes(furlong_start_time_seconds[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} of {{ $labels.host }} restarted"

      - alert: FurlongNoActivePublisher
        expr: >-
          group by (stream) (furlong_process_id) unless on (stream) furlong_is_active == 1
          unless on (stream) host:furlong_is_market_closed:confirmed
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Stream {{ $labels.stream }} has no active publisher"

      - alert: FurlongFailover
        expr: increase(furlong_takeovers_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The publisher on {{ $labels.host }} started a new epoch of stream {{ $labels.stream }}"

      - alert: FurlongNoStandby
        expr: >-
          group by (stream) (furlong_is_active == 1) unless on (stream) furlong_is_standby_ready == 1
          unless on (stream) host:furlong_is_market_closed:confirmed
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No standby is ready to take over stream {{ $labels.stream }}"

      - alert: FurlongStandbyNotReady
        # The average also catches a standby that is ready for moments, or whose reason changes.
        expr: >-
          avg_over_time(furlong_is_standby_ready[1m]) < 0.5 and ignoring (reason) furlong_standby_not_ready
          and max_over_time(furlong_is_active[1m]) == 0 and furlong_is_active offset 1m
          and on (stream) furlong_is_active == 1
          unless on (stream) max_over_time(host:furlong_is_market_closed:confirmed[1m])
        labels: {severity: warning}
        annotations:
          summary: "A takeover by the standby on {{ $labels.host }} would not continue the stream"

      - alert: FurlongFeedConflict
        expr: furlong_feed_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: "The feed on {{ $labels.host }} contradicted itself, and is ignored until a new session or a reset"

      - alert: FurlongFeedLate
        expr: furlong_feed_excess_delay_seconds > 0 unless on (stream) host:furlong_is_market_closed:confirmed
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The feed reaches {{ $labels.host }} {{ $value | humanizeDuration }} too late"

      - alert: FurlongFeedReset
        expr: increase(furlong_feed_resets_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An operator reset the feed of stream {{ $labels.stream }} on {{ $labels.host }}"

      - alert: FurlongFeedGap
        # The second term catches a gap that a new process counted before its first scrape.
        expr: >-
          increase(furlong_feed_gaps_total[1m]) > 0
          or (furlong_feed_gaps_total > 0 and time() - furlong_start_time_seconds < 60)
        labels: {severity: warning}
        annotations:
          summary: "The publisher on {{ $labels.host }} missed part of the upstream feed"

      - alert: FurlongFeedLineSilent
        expr: label_replace(furlong_path_is_up{kind="feed_line"} == 0, "line", "$1", "path", "line_(.)")
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Feed line {{ $labels.line }} is silent or slow on {{ $labels.host }}, so any loss on the other is a feed gap"

      - alert: FurlongPathDown
        expr: furlong_path_is_up{kind!="feed_line"} == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "On {{ $labels.host }}, the {{ $labels.kind }} {{ $labels.path }} is down or slow"

      - alert: FurlongRepairBudgetExhausted
        expr: increase(furlong_host_budget_exhaustions_total[1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The recovery server on {{ $labels.host }} delayed repairs for {{ $labels.requesting_host }}"

      - alert: FurlongWireFormatMismatch
        expr: >-
          furlong_other_wire_format > 0 and ignoring (peer) increase(furlong_datagrams_other_wire_format_total[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.peer }} sends wire format {{ $value }}, which {{ $labels.host }} cannot read"

      - alert: FurlongReloadFailed
        expr: furlong_has_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} of {{ $labels.host }} refused the cluster file, and keeps its earlier hosts"

      - alert: FurlongStageLate
        expr: rate(furlong_stage_late_samples_total[1m]) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "On {{ $labels.host }}, the stage {{ $labels.stage }} often takes over half of max_age"

      - alert: FurlongInstrumentsNearLimit
        expr: max by (stream) (furlong_instruments / furlong_max_instruments) > 0.9
        labels: {severity: warning}
        annotations:
          summary: "Stream {{ $labels.stream }} uses {{ $value | humanizePercentage }} of max_instruments"

      - alert: FurlongRingNearLimit
        expr: furlong_ring_slots / furlong_peak_update_rate < 0.05
        labels: {severity: warning}
        annotations:
          summary: "At the peak rate, the ring of {{ $labels.host }} holds only {{ $value | humanizeDuration }}"
