# A slow lookup of a lost host blocked connections to other hosts

- **Found by:** an independent tester (a model). Also in 0.2.0.
- **Symptom:** with one of three hosts down and 10 s per failed lookup of its name, commands timed out and the other nodes answered 503.
- **Cause:** Asio runs all lookups of an event loop on one thread, without a deadline, and joins that thread at shutdown.
- **Fix:** `resolve_address` (`src/rpc/host_resolver.cc`) runs at most one lookup per host name, on a detached thread. Callers share it
  and wait until their own deadlines. A success is cached for as long as its lookup took, so a retry succeeds even if each lookup
  exceeds the timeout. Listeners still resolve their own address synchronously, once, before they serve.
- **Test:** `HostResolverTest.BlockedLookupDelaysNoDeadlineOtherHostOrShutdown`.
- **Cost:** one thread per name whose lookup is in progress. An address can be outdated by the duration of its lookup.
