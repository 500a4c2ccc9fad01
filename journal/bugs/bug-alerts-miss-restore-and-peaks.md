# Alerts could miss a restore's loss, and a peak

- Found by: an independent tester (a model), by reading.
- Showed as: A count of losses that fell from 70 to 8 raised no alert.
- Cause: The rule looked only for an increase. The traffic rules ran at Prometheus's default of a minute, which skips scrapes.
- Fix: The comparison across an outage accepts any change, and the traffic group has `interval: 5s`. With 15 s, the script `packet_flood_alert_blind_with_sampled_feed` got no alert within its 12 s.
- Tests: alerts_test.yml: A restore that lowers the count of losses raises an alert. The interval has no test.
- Cost: Four times as many samples of the recorded series.
