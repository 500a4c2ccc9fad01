# A restarted socket collector did not continue its exporters

- Found by: an earlier run, as a known issue.
- Symptom: After a restart, IPFIX records were lost until the next template, and sFlow traffic that is sampled in both
  directions counted twice at first. A gap after a capture was not stated. A pipe behind spooled frames did the same.
- Cause: A socket stored only sequence numbers, and read no cursors. Spooled frames outdated those of the feed.
- Fix: A socket stores templates, rates and ports, and fetches the cursors before it decodes its first datagram. The
  cursors of spooled frames precede those of the feed. A gap is one unknown loss, as between two sockets: a count would
  be stated again by a capture of that period.
- Tests: `tests/system/test_socket_restarts.py`. All but the control cases failed before.
- Cost: The socket is not read during one lookup of at most 3 s. Each log record has up to 2,560 more bytes for each
  of the last 16 runs; an sFlow socket without egress samples adds none. A template or rate that changes during a stop
  of under 15 minutes, without a restart of the exporter's sequence, applies only from its next announcement, as after
  a lost datagram. Speed was not measured.
- A socket or pipe that begins during an outage measures its gap once its session opens.
- One that also ended in the outage had no key for its sequence numbers, so the gap before it was not stated, and a
  capture after such a socket stated the socket's samples as lost. Its deferred cursor now has those numbers, with
  encrypted exporter ids. The collector that delivers the spool compares them with the feed's, and converts them to a
  sample cursor. `test_gap_before_a_buffered_pipe_is_a_loss` and `test_only_gaps_around_a_spooled_socket_are_losses`
  failed before. It costs 16 bytes per exporter in each spooled frame, and one lookup of at most 3 s per such run.
