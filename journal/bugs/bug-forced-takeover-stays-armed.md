# Forcing a serving log discarded it at the next restart

- **Found by** an independent tester (a model).
- **Symptom:** a feed lost all acknowledged batches although every disk was intact.
- **Cause:** the command permitted any takeover within 60 s to use whichever members answered.
- **Fix:** a leader records in the head that its takeover failed for lack of copies. The command acts only on such a head, the next claim consumes the permission, and the command waits for the result.
- **Test:** `LogFaultTest.ForcingAServingLogLeavesItsNextTakeoverUnforced`.
- **Cost:** one more etcd write per failed takeover. The command takes 10 s to find that a log needs nothing.
