# Samples of linked switches that counted twice had no mark

Found by an independent tester (a model). Fixed in part.

- **Symptom.** The feed represented 14.5 million packets for 7.3 million when the collector refused the agents, and stated nothing.
- **Cause.** The detector needs about N samples at 1:N, and a refusal discarded only its own batch.
- **Fix.** The refusal states one unknown loss. The samples still count twice ([why](../exporter-restarts-and-directions.md#not-solved-linked-switches)).
- **Tests.** `test_samples_that_counted_before_a_refusal_are_an_unknown_loss`; `test_linked_switches_that_draw_different_packets_count_once` is expected to fail.
- **Cost.** None.
