# The copy of a pipe was refused although all commands had one spool

**Found by** an independent tester (a model). A new IPFIX domain first appeared in a pipe that began during an outage, or after its collector's crash. A second pipe began during an outage. After the first pipe's copy was collected, the second one's was refused.

**Cause.** Since af0bde5, the second pipe is decoded with the spool's cache, which lacked that domain. Its copy was decoded with all or none of the feed's templates, and the first copy had added that domain to them.

**Fix.** If the selected state does not give the pipe's samples, an IPFIX file is also decoded with the cursors that were committed before the pipe's. That state is used only if it gives exactly those samples.

**Cost.** The start of such a copy is read up to twice more. The records for which the pipe had no template are then stated as lost. No format changes.

**Test.** `test_copy_is_accepted_after_the_copy_of_an_earlier_pipe_adds_a_template` failed before.

**Open.** The cache can differ from those cursors too: after a command without the spool, or if a crashed pipe had cached a new template and its copy adds another. `test_copy_of_a_pipe_with_an_outdated_cache_is_accepted` shows the first case.
