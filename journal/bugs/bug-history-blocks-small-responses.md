# One history blocked other analysts' small responses

- **Found by** an independent tester (a model), in the fixes of feed changes and response memory.
- **Symptom:** 429 for a cached live view, for as long as a large history ran.
- **Cause:** One response could overfill the semaphore that all shared.
- **Fix:** Small responses have their own.
- **Test:** `ResponseMemoryTest.LargestResponseDoesNotBlockASmallOne`.
- **Cost:** Up to a sixteenth more of the budget for responses.
