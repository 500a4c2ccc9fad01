# A file that was replaced during a listing was lost silently

- Found by: a test of a compressed ring, whose loss count varied if its pause interrupted a listing.
- Symptom: A name was reused twice while a follower was suspended within a listing. The first new file was neither read nor stated as a loss.
- Cause: The inotify events of a listing were applied after it, and the first file that got a listed name was presumed to be the listed one.
- Fix: After it inspects a new file, the follower applies the events, and records the name as listed only if it still has that content.
- Test: `test_name_that_is_reused_twice_during_a_listing_is_a_loss`. `test_overwritten_files_of_a_compressed_ring_are_losses` now requires the exact count wherever its pause falls.
- Cost: Each new file is opened once more.
