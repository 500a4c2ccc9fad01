# A follower reported retries before its first listing

- **Found by** a run of the system tests under AddressSanitizer.
- **Symptom:** `test_file_without_packets_is_no_copy_of_a_deleted_one` failed once on an overloaded machine: a file that was deleted after `collect --follow` had printed `retrying` was not stated as a loss. Delaying `getdents64` gives the same failure every time.
- **Cause:** the writer started before the first listing, and a file that no listing or creation event has shown is unknown to the follower.
- **Fix:** `InputSequence` completes the first listing before it starts the writer.
- **Test:** `test_file_deleted_after_the_first_retry_is_a_loss_despite_a_slow_listing`.
- **Cost:** the session opens after the first listing, not during it.
