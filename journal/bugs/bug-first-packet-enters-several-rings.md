# A packet counted several times at the start of an interface collector

- **Found by** an independent tester (a model).
- **Symptom:** in 4 of about 2,300 starts under load, one packet counted 4 to 8 times.
- **Cause,** by reading: joining a fanout group unlinks a socket's own hook without an RCU grace period. A packet that was being delivered still visited those hooks after their filters had opened.
- **Fix:** the sockets join first, and then allocate their rings, which takes a grace period anyway. The filters open after that.
- **Test:** `test_rings_accept_packets_only_a_grace_period_after_they_have_joined` checks that order of the system calls with strace. The race itself needs a processor that stalls within a packet's delivery, which no test can cause. The tester's script had no duplicate in 511 starts, of which about one would have had it before; that is weak evidence.
- **Cost:** none.
