# Other analysts' exports made a node refuse an analyst who followed windows

Found by an independent tester (a model). Beside five slow exports, every request of an analyst with one long poll got 429.

- **Cause.** `FairSemaphore` admitted a principal with a permit, or with recent waits, only while *all* principals together
  used less than half of the capacity. Each refusal added to the waits.
- **Fix.** A principal must leave free what it holds itself, or recently held. Refused waits only affect the order.
  Its large permits count only in part against a small request. Slots and request bodies use the same class.
- **Test.** `WorkContextTest.PermitsOfOthersDoNotCountAgainstAPrincipalsHalf`.
- **Cost.** Many analysts in costly loops can together fill more than half of a resource.
