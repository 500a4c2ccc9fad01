# An interrupted `recover --force-takeover` accepted a later loss

Found by an independent tester (a model), by reading.

- **Symptom.** Its request stayed in the head of an idle log, whose next takeover accepted whatever was lost by then.
- **Cause.** The request had no age. A deadline would depend on the clocks of two hosts.
- **Fix.** A claim discards the request unless its process has seen the head without it in the last 20 s of its monotonic clock. A running command repeats a discarded request, and reads the outcome from `acceptance_epoch`.
- **Test.** `LogFaultTest.RequestOfAnInterruptedCommandAcceptsNoLaterLoss`.
- **Cost.** An acceptance can need two takeovers. A loss within 20 s of an interrupted command is still accepted.
