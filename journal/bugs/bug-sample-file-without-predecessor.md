# A capture of samples counted packets again once its predecessor was deleted

- Found by: review of [the fix for rotated captures](bug-rotated-sample-captures.md), which caused it.
- Symptom: 12 new packets instead of 10 when a grown sFlow file was collected without the file before it.
- Cause: A file's headers depend on the templates, rates and ingress ports of earlier files, so its digest differed.
- Fix: If the feed has a cursor of the same file and period with other headers, the file resumes after that cursor's
  last packet, found by its timestamp and digest.
- Test: `test_file_resumes_after_its_predecessor_is_deleted`
- Cost: Resuming a capture of samples decodes its committed part twice.
