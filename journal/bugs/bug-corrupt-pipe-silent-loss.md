# A running capture's pipe that ended at a corrupt record stated no loss

- **Found by:** checking every exit path of a pipe.
- **Symptom:** `collect` exited with 1 and discarded the rest of the pipe. The feed stated no loss before the next collector's packets.
- **Cause:** after a read error, the collector reported the capture's end or removed its run marker, as after the end of the input.
- **Fix:** the capture stays marked as running, so the next input states one unknown loss unless it is a copy. A stop or a refusal as a repeat is unchanged.
- **Test:** `test_corrupt_pipe_is_one_loss_unless_its_intact_copy_follows` in `tests/system/test_collector_handovers.py`.
- **Cost:** none.
