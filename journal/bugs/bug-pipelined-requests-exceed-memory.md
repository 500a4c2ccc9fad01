# Pipelined requests exceeded memory_limit

- **Found by** an independent tester (a model).
- **Symptom:** 64 connections with 1,024 small batches each took a 192 MiB node to 266 MiB.
- **Cause:** The limits were per connection, and only bodies were charged.
- **Fix:** Each unanswered request is charged to the budget and to a total per node. Above an eighth of the budget, a connection is read only while it has no unanswered request, so none can block another. The script's peak is now 69 MiB.
- **Test:** `test_pipelined_batches_of_many_connections_are_bounded` and `test_unread_error_responses_are_bounded`.
- **Cost:** Two atomic operations and a reservation per request.
