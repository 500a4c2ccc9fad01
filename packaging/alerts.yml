# Prometheus alert rules for a scrape job named trafmat.
groups:
  - name: trafmat
    rules:
      - alert: TrafmatNodeDown
        expr: up{job="trafmat"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: TrafmatClusterUnavailable
        # The rules below need a node's series. A node without etcd and its peers refuses scrapes.
        expr: max(up{job="trafmat"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node answers scrapes
      - alert: TrafmatFeedUnavailable
        # A feed without a working leader has no trafmat_feed_problem.
        expr: >-
          min by (feed, feed_name) (trafmat_feed_problem) == 1
          or max by (feed, feed_name) (trafmat_feed_configured) unless on (feed) trafmat_feed_problem
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Feed {{ $labels.feed }} accepts no batches"
      - alert: TrafmatPublisherUnavailable
        expr: count(trafmat_node_problem) unless min(trafmat_publisher_problem) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node publishes new windows
      - alert: TrafmatFeedSilent
        # A feed that never sent has no idle time.
        expr: >-
          min by (feed, feed_name) (trafmat_feed_idle_seconds and trafmat_feed_retired == 0) > 60
          or max by (feed, feed_name) (trafmat_feed_seen_packets and trafmat_feed_retired == 0) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Feed {{ $labels.feed }} sends no batches"
      - alert: TrafmatFeedLagging
        expr: max by (feed, feed_name) (trafmat_feed_lag_seconds) > 0.8
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Tile owners slow down feed {{ $labels.feed }}"
      - alert: TrafmatPacketsLost
        # The series moves with the feed's leader, so increase() would miss a loss in a failover.
        # The second comparison spans an outage, during which there is no series, and a restore,
        # which can lower the count.
        # The third is for a feed that was just added, and so was listed later than the others.
        expr: >-
          max by (feed, feed_name) (trafmat_feed_lost_packets + trafmat_feed_unknown_losses)
          > min by (feed, feed_name) (min_over_time(trafmat_feed_lost_packets[10m]) + min_over_time(trafmat_feed_unknown_losses[10m]))
          or max by (feed, feed_name) (trafmat_feed_lost_packets + trafmat_feed_unknown_losses)
          != on (feed) group_left
          max by (feed) (last_over_time(trafmat_feed_lost_packets[3d] offset 10m) + last_over_time(trafmat_feed_unknown_losses[3d] offset 10m))
          or max by (feed, feed_name) (trafmat_feed_lost_packets + trafmat_feed_unknown_losses) > 0
          unless on (feed) last_over_time(trafmat_feed_lost_packets[3d] offset 10m)
          and on (feed) (
          sum by (instance, feed) (count_over_time(trafmat_feed_configured[3d]))
          < on (instance) group_left
          max by (instance) (count_over_time(trafmat_feed_configured[3d])))
        labels: { severity: critical }
        annotations:
          summary: "Feed {{ $labels.feed }} lost packets in the last 10 minutes"
      - alert: TrafmatFeedUnobserved
        # The three comparisons are those of TrafmatPacketsLost.
        expr: >-
          max by (feed, feed_name) (trafmat_feed_unobserved_seconds)
          - min by (feed, feed_name) (min_over_time(trafmat_feed_unobserved_seconds[10m])) > 1
          or max by (feed, feed_name) (trafmat_feed_unobserved_seconds)
          - on (feed) group_left
          max by (feed) (last_over_time(trafmat_feed_unobserved_seconds[3d] offset 10m)) > 1
          or max by (feed, feed_name) (trafmat_feed_unobserved_seconds) > 1
          unless on (feed) last_over_time(trafmat_feed_unobserved_seconds[3d] offset 10m)
          and on (feed) (
          sum by (instance, feed) (count_over_time(trafmat_feed_configured[3d]))
          < on (instance) group_left
          max by (instance) (count_over_time(trafmat_feed_configured[3d])))
        labels: { severity: warning }
        annotations:
          summary: "No input covered {{ $value | humanizeDuration }} of feed {{ $labels.feed }}"
      - alert: TrafmatSegmentsDegraded
        expr: sum({__name__=~"trafmat_(feed|publisher|rollups|labels)_degraded_segments"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} segments have too few copies"
      - alert: TrafmatSegmentsUnavailable
        expr: sum({__name__=~"trafmat_(feed|publisher|rollups|labels)_unavailable_segments"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} segments have no readable copy"
      - alert: TrafmatStorageStopped
        expr: trafmat_node_problem == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has a full or failed disk"
      - alert: TrafmatDiskFilling
        expr: predict_linear(trafmat_node_disk_usable_bytes[30m], 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} fills within an hour"
      - alert: TrafmatEtcdUnreachable
        expr: trafmat_node_etcd_reachable == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd, which failover needs"
      - alert: TrafmatEtcdMemberFailed
        expr: max by (member) (trafmat_etcd_problem) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The etcd member {{ $labels.member }} is down, without a leader or out of space"
      - alert: TrafmatCertificateExpiring
        expr: trafmat_node_certificate_remaining_seconds < 60 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days"
      - alert: TrafmatEtcdCertificateExpiring
        expr: trafmat_etcd_certificate_remaining_seconds < 60 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of the etcd member {{ $labels.member }} expires within 60 days"
      - alert: TrafmatRequestsRefused
        expr: sum(rate(trafmat_http_responses_total{code=~"429|5.."}[5m])) / sum(rate(trafmat_http_responses_total[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 1% of requests are refused"
      - alert: TrafmatPeaksSkipped
        expr: max(trafmat_traffic_skipped_intervals) > 0
        labels: { severity: warning }
        annotations:
          summary: "Intervals are not evaluated yet, so the traffic alerts are late"
      - alert: TrafmatRollupsLate
        expr: >-
          max(trafmat_rollup_lag_seconds) > 60 or max(trafmat_rollup_deferred_intervals) > 0
          or max(trafmat_rollups_problem) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Reports and prefix peaks are late or incomplete
  # Each gauge is a peak over the 5-second intervals of the last minute, so scrape at least every
  # 45 s. An incident is 4 times the median of the last day, or half of all links.
  - name: trafmat-traffic
    interval: 5s  # Prometheus's default of 1m would skip scrapes, and with them peaks.
    rules:
      # Times without traffic are not part of the medians.
      - record: trafmat:unique_links:peak
        expr: max(trafmat_traffic_unique_links) > 0
      - record: trafmat:fan_out:peak
        expr: max(trafmat_traffic_max_fan_out) > 0
      - record: trafmat:fan_in:peak
        expr: max(trafmat_traffic_max_fan_in) > 0
      - record: trafmat:destination_packets:peak
        expr: max(trafmat_traffic_max_destination_packets) > 0
      - record: trafmat:destination_prefix_packets:peak
        expr: max by (prefix_length) (trafmat_traffic_max_destination_prefix_packets) > 0
      - record: trafmat:destination_prefix_share:peak
        expr: trafmat:destination_prefix_packets:peak / scalar(max(trafmat_traffic_valid_packets) > 0)
      - record: trafmat:destination_prefix_bytes:peak
        expr: >-
          max by (prefix_length)
          (trafmat_traffic_max_destination_prefix_bytes{prefix_length=~"24|32"}) > 0
      # The series moves with the feed's leader, so rate() would miss the minute of a failover.
      - record: trafmat:skipped_packets:rate
        expr: >-
          (max by (feed, feed_name, reason) (trafmat_feed_skipped_by_reason)
          - on (feed, reason) group_left
          max by (feed, reason) (trafmat_feed_skipped_by_reason offset 1m))
          * on (feed) group_left max by (feed) (trafmat_feed_sampling_rate) / 60
          and on (feed) max by (feed) (trafmat_feed_seen_packets)
          > max by (feed) (trafmat_feed_seen_packets offset 1m)
      - alert: TrafmatScanner
        expr: >-
          trafmat:fan_out:peak > 10000 and (
          trafmat:fan_out:peak > 4 * quantile_over_time(0.5, trafmat:fan_out:peak[1d])
          or trafmat:fan_out:peak > trafmat:unique_links:peak / 2)
        labels: { severity: warning }
        annotations:
          summary: "One source reached {{ $value | humanize }} destinations in 5 s; trafmat history names it"
      - alert: TrafmatFlood
        expr: >-
          trafmat:fan_in:peak > 10000 and (
          trafmat:fan_in:peak > 4 * quantile_over_time(0.5, trafmat:fan_in:peak[1d])
          or trafmat:fan_in:peak > trafmat:unique_links:peak / 2)
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} sources reached one destination in 5 s; trafmat history names it"
      - alert: TrafmatPacketFlood
        expr: >-
          trafmat:destination_packets:peak > 1e6
          > 4 * quantile_over_time(0.5, trafmat:destination_packets:peak[1d])
        labels: { severity: warning }
        annotations:
          summary: "One destination received {{ $value | humanize }} packets in 5 s; trafmat history names it"
      # 625 million bytes in 5 s are 1 Gbit/s.
      - alert: TrafmatByteFlood
        expr: >-
          trafmat:destination_prefix_bytes:peak > 625e6
          > 4 * quantile_over_time(0.5, trafmat:destination_prefix_bytes:peak[1d])
        labels: { severity: warning }
        annotations:
          summary: >-
            One /{{ $labels.prefix_length }} received {{ $value | humanize }}B in 5 s;
            trafmat query --from=-1m --weight bytes --group {{ $labels.prefix_length }} names it
      # No matrix has these packets, so this is the only alert for an IPv6 flood.
      - alert: TrafmatSkippedFlood
        expr: >-
          trafmat:skipped_packets:rate > 1e5
          > 4 * quantile_over_time(0.5, trafmat:skipped_packets:rate[1d])
        labels: { severity: warning }
        annotations:
          summary: >-
            Feed {{ $labels.feed }} skips {{ $value | humanize }} packets/s as {{ $labels.reason }},
            which no matrix shows
      # A prefix that also had a large share an hour ago is the network's own. TrafmatPacketFlood
      # covers a prefix whose packets go mostly to one address.
      - alert: TrafmatPrefixFlood
        expr: >-
          trafmat:destination_prefix_packets:peak > 1e5
          > 2 * scalar(trafmat:destination_packets:peak) and (
          trafmat:destination_prefix_packets:peak
          > 4 * quantile_over_time(0.5, trafmat:destination_prefix_packets:peak[1d])
          or trafmat:destination_prefix_share:peak > 0.5
          unless trafmat:destination_prefix_share:peak offset 1h > 0.25)
        labels: { severity: warning }
        annotations:
          summary: >-
            One /{{ $labels.prefix_length }} received {{ $value | humanize }} packets in 5 s;
            trafmat history --group {{ $labels.prefix_length }} names it
