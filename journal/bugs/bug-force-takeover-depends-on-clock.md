# `recover --force-takeover` depended on its host's clock

- **Found by** an independent tester (a model).
- **Symptom:** with a clock a minute behind the leader's, the command timed out. With one ahead, its request outlasted it.
- **Cause:** the command stored a deadline by its own clock, and the leader compared it with another.
- **Fix:** the request has no deadline, and the command withdraws it at its timeout. It makes one only after a failure that it
  has seen happen, so a running leader consumes it within 2 s.
- **Regression:** [forced-takeover-request-never-expires](bug-forced-takeover-request-never-expires.md).
- **Test:** `test_takeover_after_the_loss_of_two_hosts[0--3600]`.
- **Cost:** the command takes up to 5 s longer.
