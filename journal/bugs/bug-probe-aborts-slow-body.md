# A command aborts a large answer on a slow link

**Found by** an independent tester (a model), in the fix that probes a paused node within a body. It was never released.

**Symptom.** `query --top 10000` exited with 1 at 500 kbit/s behind a queue of 1.5 to 3 s.

**Cause.** The probe waited in the same queue as the body, timed out, and closed a connection that was receiving bytes.

**Fix.** Bytes of the body count as a response. **Test.** `test_command_keeps_a_slow_body_although_its_probes_time_out`. A second tester found the same in uploads, also in the earlier code, so acknowledged bytes count too (`test_command_continues_a_slow_upload_although_its_probes_time_out`).

**Cost.** A node that pauses during an upload is left 3 s later. One read of the clock per part of a body.
