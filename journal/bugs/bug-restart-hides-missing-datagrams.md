# Datagrams that were missing after an sFlow agent's restart were no loss

Found by an independent tester (a model).

- **Symptom.** 500 of 6,500 samples were missing, and none was stated.
- **Cause.** The first datagram after a restart was treated like the first of an unknown agent.
- **Fix.** A restart opens a gap from number 1, and each source's counters then begin at 0. A datagram whose uptime shows that it is old opens none.
- **Tests.** `SflowTest.DatagramsThatAreMissingAfterARestartAreALoss`.
- **Cost.** None.
