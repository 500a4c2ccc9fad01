# An export ended with another request's cancellation

Seen once by an independent tester (a model), after a node was killed.

- **Cause.** A shard opened an export's session, and summed a cached key range, in the work context of the first request.
  When that was cancelled, the retry that shared the result failed too.
- **Fix.** Sessions open through `SingleFlight`. A read repeats a cached sum that failed.
- **Tests.** `ClusterLinkReaderTest.CancelledReadDoesNotFailOneThatSharesItsSessions`, `MatrixExportTest.CancelledReadDoesNotFailTheNextOne`.
- **Cost.** None.
