# The repeat of a label upload got 409 after a later upload

- Found by: an independent tester (a model), by reading.
- Showed as: 409, whose advice would have undone the later upload.
- Cause: A repeat was told from another file by the table that was current.
- Fix: From feature version 5, the upload's ETag ends with a digest of the file.
- Tests: test_label_uploads.py: test_repeat_succeeds_after_a_later_upload_and_changes_nothing.
- Cost: A repeat across the raise of the feature version gets 409.
