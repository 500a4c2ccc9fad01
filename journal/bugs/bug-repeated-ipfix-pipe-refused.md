# A repeated pipe of samples was refused once the feed had its templates

- Found by: an independent tester (a model).
- Symptom: An IPFIX pipe that was first read without the stored templates was refused when it was piped again.
- Cause: The second read had more samples, and only a file resumed by its records.
- Fix: `StreamRewinder` buffers until the comparison ends, and a pipe resumes by its records too.
- Test: `test_pipe_that_lacked_the_stored_template_resumes`
- Cost: Up to 64 MiB of memory. A longer pipe with the first record of an earlier capture and other records after it
  is refused, and must be collected as a file.
