# A reset connection cancelled no queries

- **Found by** `test_disconnect_cancels_queued_and_running_evaluations`, which failed in about half of its runs on four processors.
- **Symptom:** a client closed its connection with unread responses. Its other pipelined queries were evaluated until the next response was due (QRY15).
- **Cause:** such a close resets the connection. The read of the next header received that error, and `discard_input` read again. Asio then waited for an event that never came.
- **Fix:** the reader remembers the reset, and `discard_input` reports it.
- **Test:** the same one, unchanged. It passed 24 of 24 runs with the fix.
- **Cost:** none.
