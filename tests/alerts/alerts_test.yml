rule_files: [../../packaging/alerts.yml]
tests:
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
