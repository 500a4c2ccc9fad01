# The Python client got no answer through a slow port forward

Found by an independent tester (a model).

- **Symptom.** `UnavailableError` from a healthy node with a round trip of 1 s.
- **Cause.** Each immediate local handshake reset the probes' timeout to 0.5 s.
- **Fix.** A handshake never lowers that timeout.
- **Tests.** `test_fast_handshake_keeps_the_timeout_of_slow_probes`.
- **Cost.** None.
