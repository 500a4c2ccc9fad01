# A rename by link and unlink was a false loss

- **Found by:** an independent tester (a model).
- **Symptom:** One unknown loss per file, with all packets counted. Likewise for a growing capture that rsync replaced twice between two listings.
- **Cause:** The watcher knew a surviving copy only by a rename's cookie or by its stem.
- **Fix:** A newer, non-empty file that no writer has modified or closed is presumed to be a link of the removed one, until a write shows otherwise. A version between two listed ones with the same name and first timestamp is no loss.
- **Tests:** `test_links_decompression_and_replaced_versions_are_no_loss`, `test_new_file_is_not_taken_for_a_link_of_a_deleted_one`.
- **Cost:** None. Events show neither size nor content, so an unlisted file without packets, or one that is copied to another stem and deleted, still counts as a loss.
