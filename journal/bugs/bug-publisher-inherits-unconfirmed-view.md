# A publisher on a host that had just started inherited a view that never existed

- **Cause.** The time of a node's initial view is the monotonic clock's epoch. While the host's uptime was below `open_lag.refusal`, that view counted as recent, and the first open
  round was postponed as after a failover. That is 2.5 s within 10 s of a boot, but `OpenQueriesThatWaitAtALevelShareTheNextEvaluation` sets both to an hour.
- **Wrong guess.** The test was listed as flaky under load, and a longer `demand_timeout` changed nothing. It failed 15 of 15 runs at an uptime below an hour.
- **Fix.** Only a confirmed view is inherited. The test then passed 150 of 150 runs, six at a time on three cores, at an uptime of 45 minutes.
