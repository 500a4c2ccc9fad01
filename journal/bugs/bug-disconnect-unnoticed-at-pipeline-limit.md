# A disconnect cancels nothing while a connection is at its pipelining limit

- **Found by** CI: `test_disconnect_cancels_queued_and_running_evaluations` failed twice under load.
- **Symptom:** a client pipelined 16 costly queries and disconnected. All 16 were evaluated (QRY15). Long polls likewise stayed for their 30 s.
- **Cause:** `HttpSession` noticed a disconnect only by reading, and does not read at a limit. Only the first request's response ended the pause, and that request can be admitted last.
- **Fix:** during the pause, the session checks `POLLRDHUP` every 50 ms, and then sends the probe that tells a disconnect from a half-close.
- **Test:** `test_disconnect_cancels_a_request_before_any_response[16]` and `[200]` fail without the fix. `test_half_closed_client_gets_every_pipelined_answer` checks the opposite.
- **Cost:** 20 `poll` calls per second for a paused connection with unanswered reads.
