# One broken path of the publisher failed reads on every node

- **Found by** an independent tester (a model), after reads of all tails were shared from nine leaders. With cells, 0.4.0 has it too.
- **Symptom:** while the publisher's node could not reach one leader and etcd was paused, `index=open` and time ranges got 503 on nodes that reached every leader.
- **Cause:** a caller asked the leaders itself only if its call to the publisher failed as a whole, and waited 6 s for that call.
- **Fix:** it repeats each unanswered query directly, and without cells waits only 0.5 s for the publisher.
- **Test:** `LeaderRelayTest.CallerAsksALeaderThatThePublisherCannotReach`
- **Cost:** a leader that is late by over 0.5 s is asked twice.
