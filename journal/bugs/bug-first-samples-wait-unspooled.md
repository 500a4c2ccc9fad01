# A socket's first samples stayed unspooled for 3.5 s in an outage

- **Found by:** the script of `full_spool_disk_prevents_start`, whose set-up no longer filled its disk.
- **Symptom:** if the cluster stopped between a socket's session and its first datagram, the socket was not read for 3 s. Those samples formed one larger frame, which was spooled 500 ms later. Without a session, it took 1.5 s. The documented limit is about 750 ms. This was a regression of 206d91e.
- **Cause:** the first datagram began the lookup of the feed's state, and `spool_delay` followed that wait.
- **Fix:** the lookup begins when the session opens. With a spool, the first datagram waits 700 ms for a session. After a wait has timed out, the first frame is spooled at once.
- **Test:** `test_socket_requests_its_cursors_before_its_first_datagram` in `tests/system/test_interrupted_lookups.py`. The script passes again.
- **Cost:** one lookup for a socket that receives nothing.
- **Limit:** an outage that begins during that lookup still delays the first frame by 3 s, and a pipe's first packets wait 1 s for the leader.
