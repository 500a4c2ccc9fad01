# A lost feed that was added again got its discarded packets in the next recovery

- **Found by** an independent tester (a model).
- **Symptom:** the feed was added before the node with its old segments rejoined, and got no batch. After the next `recover`, its `next_sequence` went from 0 to 300000.
- **Cause:** a takeover stores no `takeover_end` if the head has no `newest_segment`, so no disk showed that the log had restarted at 0.
- **Fix, tests and cost:** those of [the refused addition](bug-lost-feed-cannot-be-added-again.md). The feed's first takeover now stores its end.
