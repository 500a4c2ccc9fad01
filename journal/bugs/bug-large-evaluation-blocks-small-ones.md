# On a small node, an analyst's large evaluation blocks all of their small ones

- **Found by** the promise check, as a violation of `recovery`.
- **Symptom:** with `memory_limit=256MiB`, a level-17 export got 429 for 120 s while level-27 requests of the same credential followed each other.
- **Cause:** the largest evaluation takes 6 of such a node's 8 slots, and a principal must leave free as much as it holds.
- **Fix:** below 16 slots, evaluations of one slot have their own semaphore.
- **Test:** `WorkContextTest.LargestEvaluationLeavesItsPrincipalASlotOnNodesOfEverySize`, which fails without the fix.
- **Cost:** a small node can coordinate seven small evaluations beside a large one, instead of one.
