# The survivors of a crash marked themselves down in turn

- **Found by** an independent tester (a model).
- **Symptom:** with one of three nodes down after a broken link, the crash of another stopped ingest, although two connected nodes remained.
- **Cause:** a node that receives heartbeats and gets no answers concludes that it cannot send. The heartbeats came from the down node,
  which it never calls. So it marked itself down instead of the crashed node, and the other survivor rejoined and did the same.
- **Fix:** only heartbeats of up nodes count.
- **Test:** `FailureDetectorLinkTest.HeartbeatsOfADownNodeDoNotHideTheCrashOfTheLastPeer`.
- **Cost:** none.
