# A command aborts a large answer on a slow link

**Found by** an independent tester (a model), in the fix that probes a paused node within a body. It was never released.

**Symptom.** `query --top 10000` exited with 1 at 500 kbit/s behind a queue of 1.5 to 3 s.

**Cause.** The probe waited in the same queue as the body, timed out, and closed a connection that was receiving bytes.

**Fix.** Bytes of the body count as a response. **Test.** `test_command_keeps_a_slow_body_although_its_probes_time_out`. **Cost.** One read of the clock per part of a body.
