# Two kinds of compressed upload were withheld or a false loss

- **Found by:** an independent tester (a model).
- **Symptom:** `NAME.pcap.gz.part` waited for another file after its rename. An open upload that had paused before the follower started was a loss after 20 s.
- **Cause:** The follower recognized compression only by the suffix, and a writer only by its events.
- **Fix:** It also recognizes the signature. An incomplete file that is older than the watch may be open until an event closes it or a later file appears.
- **Tests:** `test_upload_that_began_before_the_follower_is_no_loss`.
- **Cost:** The loss of such a file, if it is abandoned and the newest, is stated up to an hour later.
