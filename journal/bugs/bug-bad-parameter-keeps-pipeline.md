# A batch after a 400 still committed

- **Found by** an independent tester (a model).
- **Symptom:** The successor of a pipelined batch with a bad parameter got 200.
- **Cause:** The handler checked parameters and the feed's grant after the body, when the successor had started.
- **Fix:** `HttpRoute::check_head` runs before the body is read, and its refusal closes the connection.
- **Test:** `test_bad_batch_parameter_voids_the_pipelined_successor`.
- **Cost:** None.
