rule_files: [../../packaging/alerts.yml]
tests:
  - name: A feed with a problem or without a leader raises an alert
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_configured{feed="0"}', values: 1x5 }
      - { series: 'trafmat_feed_problem{feed="0"}', values: 0x5 }
      - { series: 'trafmat_feed_configured{feed="1"}', values: 1x5 }
      - { series: 'trafmat_feed_problem{feed="1"}', values: 1x5 }
      - { series: 'trafmat_feed_configured{feed="2", feed_name="bern"}', values: 1x5 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TrafmatFeedUnavailable
        exp_alerts:
          - exp_labels: { feed: "1", severity: critical }
            exp_annotations: { summary: Feed 1 accepts no batches }
          - exp_labels: { feed: "2", feed_name: bern, severity: critical }
            exp_annotations: { summary: Feed 2 accepts no batches }
  - name: Only a silent feed that is not retired raises an alert
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_idle_seconds{feed="0"}', values: 0+60x5 }
      - { series: 'trafmat_feed_retired{feed="0"}', values: 0x5 }
      - { series: 'trafmat_feed_idle_seconds{feed="1"}', values: 0+60x5 }
      - { series: 'trafmat_feed_retired{feed="1"}', values: 1x5 }
      - { series: 'trafmat_feed_idle_seconds{feed="2"}', values: 0x5 }
      - { series: 'trafmat_feed_retired{feed="2"}', values: 0x5 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TrafmatFeedSilent
        exp_alerts:
          - exp_labels: { feed: "0", severity: warning }
            exp_annotations: { summary: Feed 0 sends no batches }
  - name: A feed that never sent raises an alert
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_seen_packets{feed="0"}', values: 0x5 }
      - { series: 'trafmat_feed_retired{feed="0"}', values: 0x5 }
      - { series: 'trafmat_feed_seen_packets{feed="1"}', values: 0x5 }
      - { series: 'trafmat_feed_retired{feed="1"}', values: 1x5 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TrafmatFeedSilent
        exp_alerts:
          - exp_labels: { feed: "0", severity: warning }
            exp_annotations: { summary: Feed 0 sends no batches }
  - name: Degraded segments of feeds and of the publisher are added
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_degraded_segments{feed="0"}', values: 2x20 }
      - { series: trafmat_publisher_degraded_segments, values: 1x20 }
    alert_rule_test:
      - eval_time: 20m
        alertname: TrafmatSegmentsDegraded
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: 3 segments have too few copies }
  - name: A loss raises an alert, also during a change of leader, and an old loss does not
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_lost_packets{feed="0",instance="a"}', values: 7x4 stale }
      - { series: 'trafmat_feed_unknown_losses{feed="0",instance="a"}', values: 0x4 stale }
      - { series: 'trafmat_feed_lost_packets{feed="0",instance="b"}', values: _x5 7x20 }
      - { series: 'trafmat_feed_unknown_losses{feed="0",instance="b"}', values: _x5 1x20 }
    alert_rule_test:
      - { eval_time: 4m, alertname: TrafmatPacketsLost, exp_alerts: [] }
      - eval_time: 6m
        alertname: TrafmatPacketsLost
        exp_alerts:
          - exp_labels: { feed: "0", severity: critical }
            exp_annotations: { summary: Feed 0 lost packets in the last 10 minutes }
      - { eval_time: 20m, alertname: TrafmatPacketsLost, exp_alerts: [] }
  - name: A loss during a long outage raises an alert, also under a new feed name
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_lost_packets{feed="0",instance="a"}', values: 7x4 stale }
      - { series: 'trafmat_feed_unknown_losses{feed="0",instance="a"}', values: 0x4 stale }
      - { series: 'trafmat_feed_lost_packets{feed="0",feed_name="ams",instance="b"}', values: _x60 9x20 }
      - { series: 'trafmat_feed_unknown_losses{feed="0",feed_name="ams",instance="b"}', values: _x60 0x20 }
      - { series: 'trafmat_feed_lost_packets{feed="1",instance="a"}', values: 7x4 stale _x54 7x20 }
      - { series: 'trafmat_feed_unknown_losses{feed="1",instance="a"}', values: 0x4 stale _x54 0x20 }
    alert_rule_test:
      - eval_time: 61m
        alertname: TrafmatPacketsLost
        exp_alerts:
          - exp_labels: { feed: "0", feed_name: ams, severity: critical }
            exp_annotations: { summary: Feed 0 lost packets in the last 10 minutes }
      - { eval_time: 72m, alertname: TrafmatPacketsLost, exp_alerts: [] }
  - name: A restore that lowers the count of losses raises an alert
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_lost_packets{feed="0"}', values: 70x4 stale _x54 7x20 }
      - { series: 'trafmat_feed_unknown_losses{feed="0"}', values: 0x4 stale _x54 1x20 }
    alert_rule_test:
      - eval_time: 61m
        alertname: TrafmatPacketsLost
        exp_alerts:
          - exp_labels: { feed: "0", severity: critical }
            exp_annotations: { summary: Feed 0 lost packets in the last 10 minutes }
      - { eval_time: 72m, alertname: TrafmatPacketsLost, exp_alerts: [] }
  - name: Over a second of unobserved time raises an alert, also in a failover or an outage
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_unobserved_seconds{feed="0",instance="a"}', values: 300x4 stale }
      - { series: 'trafmat_feed_unobserved_seconds{feed="0",instance="b"}', values: _x5 360x80 }
      - { series: 'trafmat_feed_unobserved_seconds{feed="1",instance="a"}', values: 300x4 300.9x80 }
      - { series: 'trafmat_feed_unobserved_seconds{feed="2",instance="a"}', values: 5x4 stale }
      - { series: 'trafmat_feed_unobserved_seconds{feed="2",feed_name="ams",instance="b"}', values: _x60 7x20 }
      - { series: 'trafmat_feed_configured{feed="0",instance="a"}', values: 1x80 }
      - { series: 'trafmat_feed_configured{feed="3",instance="a"}', values: _x30 1x50 }
      - { series: 'trafmat_feed_unobserved_seconds{feed="3",instance="a"}', values: _x30 4x50 }
    alert_rule_test:
      - { eval_time: 4m, alertname: TrafmatFeedUnobserved, exp_alerts: [] }
      - eval_time: 6m
        alertname: TrafmatFeedUnobserved
        exp_alerts:
          - exp_labels: { feed: "0", severity: warning }
            exp_annotations: { summary: No input covered 1m 0s of feed 0 }
      - { eval_time: 20m, alertname: TrafmatFeedUnobserved, exp_alerts: [] }
      - eval_time: 31m
        alertname: TrafmatFeedUnobserved
        exp_alerts:
          - exp_labels: { feed: "3", severity: warning }
            exp_annotations: { summary: No input covered 4s of feed 3 }
      - eval_time: 61m
        alertname: TrafmatFeedUnobserved
        exp_alerts:
          - exp_labels: { feed: "2", feed_name: ams, severity: warning }
            exp_annotations: { summary: No input covered 2s of feed 2 }
      - { eval_time: 72m, alertname: TrafmatFeedUnobserved, exp_alerts: [] }
  - name: One minute far above the median raises an alert, and the start of usual traffic does not
    interval: 1m
    input_series:
      - { series: 'trafmat_traffic_unique_links{instance="a"}', values: 0x29 9000000x30 }
      - { series: 'trafmat_traffic_max_fan_out{instance="a"}', values: 0x29 50000x9 300000 50000x19 }
      - { series: 'trafmat_traffic_max_fan_out{instance="b"}', values: 0x29 50000x9 300000 50000x19 }
      - { series: 'trafmat_traffic_max_fan_in{instance="a"}', values: 0x29 80000x9 150000 80000x3 900000x5 }
      - { series: 'trafmat_traffic_max_destination_packets{instance="a"}', values: 0x29 2000000x14 9000000x5 }
    alert_rule_test:
      - { eval_time: 31m, alertname: TrafmatScanner, exp_alerts: [] }
      - eval_time: 40m
        alertname: TrafmatScanner
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: One source reached 300k destinations in 5 s; trafmat history names it }
      - { eval_time: 41m, alertname: TrafmatScanner, exp_alerts: [] }
      - { eval_time: 40m, alertname: TrafmatFlood, exp_alerts: [] }
      - { eval_time: 40m, alertname: TrafmatPacketFlood, exp_alerts: [] }
      - eval_time: 46m
        alertname: TrafmatFlood
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: 900k sources reached one destination in 5 s; trafmat history names it }
      - eval_time: 46m
        alertname: TrafmatPacketFlood
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: One destination received 9M packets in 5 s; trafmat history names it }
  - name: An IPv6 flood raises an alert across a failover, and steady IPv6 after an idle start does not
    interval: 1m
    input_series:
      # Feed 0 has 1,000 IPv6 samples/s at 1:100, and from minute 20 to 25 ten times as many.
      - series: trafmat_feed_skipped_by_reason{feed="0",reason="ipv6",instance="a"}
        values: 0+60000x20 stale
      - series: trafmat_feed_skipped_by_reason{feed="0",reason="ipv6",instance="b"}
        values: _x21 1800000+600000x4 4260000+60000x9
      - { series: 'trafmat_feed_skipped_by_reason{feed="0",reason="not_ip"}', values: 0x20 600+600x14 }
      - { series: 'trafmat_feed_seen_packets{feed="0"}', values: 0+1000000x35 }
      - { series: 'trafmat_feed_sampling_rate{feed="0"}', values: 100x35 }
      - { series: 'trafmat_feed_skipped_by_reason{feed="1",reason="ipv6"}', values: 0x19 60000000+60000000x15 }
      - { series: 'trafmat_feed_seen_packets{feed="1"}', values: 0x19 90000000+90000000x15 }
      - { series: 'trafmat_feed_sampling_rate{feed="1"}', values: 1x35 }
    alert_rule_test:
      - { eval_time: 20m, alertname: TrafmatSkippedFlood, exp_alerts: [] }
      - eval_time: 21m
        alertname: TrafmatSkippedFlood
        exp_alerts:
          - exp_labels: { feed: "0", reason: ipv6, severity: warning }
            exp_annotations: { summary: "Feed 0 skips 1M packets/s as ipv6, which no matrix shows" }
      - { eval_time: 26m, alertname: TrafmatSkippedFlood, exp_alerts: [] }
  - name: A scan that dominates the traffic needs no history, and a small fan-in is no flood
    interval: 1m
    input_series:
      - { series: trafmat_traffic_unique_links, values: 30000x5 }
      - { series: trafmat_traffic_max_fan_out, values: 20000x5 }
      - { series: trafmat_traffic_max_fan_in, values: 10x4 9000 }
    alert_rule_test:
      - eval_time: 0m
        alertname: TrafmatScanner
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: One source reached 20k destinations in 5 s; trafmat history names it }
      - { eval_time: 5m, alertname: TrafmatFlood, exp_alerts: [] }
  - name: A flood spread over a /20 raises no address's peak, and is an alert for that length
    interval: 1m
    input_series:
      - { series: trafmat_traffic_valid_packets, values: 1000000x90 1600000x5 }
      - { series: trafmat_traffic_max_destination_packets, values: 100000x96 }
      - series: trafmat_traffic_max_destination_prefix_packets{prefix_length="24"}
        values: 110000x96
      - series: trafmat_traffic_max_destination_prefix_packets{prefix_length="20"}
        values: 120000x90 600000x5
      - series: trafmat_traffic_max_destination_prefix_packets{prefix_length="16"}
        values: 900000x90 1500000x5
    alert_rule_test:
      # The /16 has most packets at all times.
      - { eval_time: 90m, alertname: TrafmatPrefixFlood, exp_alerts: [] }
      - { eval_time: 91m, alertname: TrafmatPacketFlood, exp_alerts: [] }
      - eval_time: 91m
        alertname: TrafmatPrefixFlood
        exp_alerts:
          - exp_labels: { severity: warning, prefix_length: "20" }
            exp_annotations: { summary: One /20 received 600k packets in 5 s; trafmat history --group 20 names it }
  - name: A prefix with most packets needs no history, unless one of its addresses has them
    interval: 1m
    input_series:
      - { series: trafmat_traffic_valid_packets, values: 1000000x5 }
      - { series: trafmat_traffic_max_destination_packets, values: 30000x2 670000x2 }
      - series: trafmat_traffic_max_destination_prefix_packets{prefix_length="20"}
        values: 680000x5
    alert_rule_test:
      - eval_time: 1m
        alertname: TrafmatPrefixFlood
        exp_alerts:
          - exp_labels: { severity: warning, prefix_length: "20" }
            exp_annotations: { summary: One /20 received 680k packets in 5 s; trafmat history --group 20 names it }
      - { eval_time: 5m, alertname: TrafmatPrefixFlood, exp_alerts: [] }
  - name: Amplification raises the bytes of a prefix more than its packets
    interval: 1m
    input_series:
      - series: trafmat_traffic_max_destination_prefix_packets{prefix_length="24"}
        values: 4000000x90 8000000x5
      - series: trafmat_traffic_max_destination_prefix_bytes{prefix_length="24"}
        values: 900000000x90 6000000000x5
      - series: trafmat_traffic_max_destination_prefix_bytes{prefix_length="32"}
        values: 100000000x90 500000000x5
    alert_rule_test:
      - { eval_time: 90m, alertname: TrafmatByteFlood, exp_alerts: [] }
      - { eval_time: 91m, alertname: TrafmatPrefixFlood, exp_alerts: [] }
      - eval_time: 91m
        alertname: TrafmatByteFlood
        exp_alerts:
          - exp_labels: { severity: warning, prefix_length: "24" }
            exp_annotations: { summary: One /24 received 6GB in 5 s; trafmat query --from=-1m --weight bytes --group 24 names it }
  - name: Rollups that stay late are an alert
    interval: 1m
    input_series:
      - { series: trafmat_rollup_lag_seconds, values: 6x5 66+60x10 }
    alert_rule_test:
      - { eval_time: 8m, alertname: TrafmatRollupsLate, exp_alerts: [] }
      - eval_time: 12m
        alertname: TrafmatRollupsLate
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: Reports and prefix peaks are late or incomplete }
  - name: A disk that approaches its quota is filling, although its file system is large
    interval: 1m
    input_series:
      - { series: 'trafmat_node_disk_available_bytes{instance="a"}', values: 1000000-10x40 }
      - { series: 'trafmat_node_disk_usable_bytes{instance="a"}', values: 600-10x40 }
    alert_rule_test:
      - eval_time: 40m
        alertname: TrafmatDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: The disk of a fills within an hour }
  - name: The publisher is unavailable with a problem, and without a leader
    interval: 1m
    input_series:
      - { series: trafmat_node_problem, values: 0x9 }
      - { series: trafmat_publisher_problem, values: 0 0 1 1 1 0 0 stale }
    alert_rule_test:
      - { eval_time: 1m, alertname: TrafmatPublisherUnavailable, exp_alerts: [] }
      - eval_time: 4m
        alertname: TrafmatPublisherUnavailable
        exp_alerts: &publisher_alerts
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No node publishes new windows }
      - { eval_time: 6m, alertname: TrafmatPublisherUnavailable, exp_alerts: [] }
      - { eval_time: 9m, alertname: TrafmatPublisherUnavailable, exp_alerts: *publisher_alerts }
  - name: A cluster of which no node answers scrapes raises a critical alert
    interval: 1m
    input_series:
      - { series: 'up{job="trafmat",instance="a"}', values: 1x3 0x3 }
      - { series: 'up{job="trafmat",instance="b"}', values: 1 0x6 }
      - { series: 'up{job="other",instance="c"}', values: 1x7 }
    alert_rule_test:
      - { eval_time: 3m, alertname: TrafmatClusterUnavailable, exp_alerts: [] }
      - eval_time: 5m
        alertname: TrafmatClusterUnavailable
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No node answers scrapes }
  - name: A loss before an added feed's first scrape raises an alert, and a renamed feed's old loss does not
    interval: 1m
    input_series:
      - { series: 'trafmat_feed_configured{feed="0",instance="a"}', values: 1x20 }
      - { series: 'trafmat_feed_configured{feed="1",instance="a"}', values: 1 1 stale }
      - { series: 'trafmat_feed_configured{feed="1",feed_name="ams",instance="a"}', values: _x2 1x18 }
      - { series: 'trafmat_feed_configured{feed="1",feed_name="ams",instance="b"}', values: _x3 1x17 }
      - { series: 'trafmat_feed_lost_packets{feed="1",feed_name="ams"}', values: _x2 7x18 }
      - { series: 'trafmat_feed_unknown_losses{feed="1",feed_name="ams"}', values: _x2 0x18 }
      - { series: 'trafmat_feed_configured{feed="2",instance="a"}', values: _x4 1x16 }
      - { series: 'trafmat_feed_lost_packets{feed="2"}', values: _x4 10x16 }
      - { series: 'trafmat_feed_unknown_losses{feed="2"}', values: _x4 0x16 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TrafmatPacketsLost
        exp_alerts:
          - exp_labels: { feed: "2", severity: critical }
            exp_annotations: { summary: Feed 2 lost packets in the last 10 minutes }
      - { eval_time: 15m, alertname: TrafmatPacketsLost, exp_alerts: [] }
  - name: One skipped interval raises an alert
    interval: 1m
    input_series:
      - { series: trafmat_traffic_skipped_intervals, values: 0 0 1 0 }
    alert_rule_test:
      - eval_time: 2m
        alertname: TrafmatPeaksSkipped
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Intervals are not evaluated yet, so the traffic alerts are late" }
      - { eval_time: 3m, alertname: TrafmatPeaksSkipped, exp_alerts: [] }
