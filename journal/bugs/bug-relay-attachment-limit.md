# A fetch of totals could exceed 16,384 attachments

Found by an independent tester (a model) from reading; not reproduced on a cluster.

- **Cause.** A shard writes a message per key range, axis and reducer. Responses were limited only in bytes, and those to
  a relay not at all. Hundreds of source prefixes on about 290 nodes would fail on every retry.
- **Fix.** A response ends at the limit, and the relay asks again from the unfinished reducer.
- **Test.** `TotalsOutboxTest.ResponsesStayWithinTheAttachmentLimit`. No test makes a relay ask again.
- **Cost.** `EvaluationFetchResponse.message_counts` can be shorter than the request's reducers.
