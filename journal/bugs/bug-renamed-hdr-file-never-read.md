# A follower never read `F.hdr` after it had seen it as `F.hdr.part`

- **Found by:** an independent tester (a model).
- **Symptom:** 0 of 5,000 packets, and five unknown losses.
- **Cause:** The refusal under the first name outlived the rename.
- **Fix:** A file whose head becomes valid is unread. An invalid file with `.hdr` within its name is an incomplete upload for 20 s after its close.
- **Tests:** `test_hdr_file_is_read_once_it_has_its_name`.
- **Cost:** A visible temporary name without `.hdr` is still a false loss.
