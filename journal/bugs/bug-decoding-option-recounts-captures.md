# Other decoding options counted a capture again

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart with `--decapsulate`, collected files counted twice; with `--mtu`, they were false losses.
- **Cause:** Cursors digest decoded headers and did not record the decoding options.
- **Fix:** A cursor lists the options of each range of its headers. A file with the same first timestamp is decoded with those up to the cursor, and with the new ones after it. For a cursor of 0.2.0, the options are found by trial: with and without `--decapsulate`, and with no MTU, 1,500 or the current one. A pipe, concatenation or overlap is refused if it matches nothing but has the last timestamps of a capture with other options.
- **Tests:** tests/system/test_decoding_changes.py.
- **Cost:** 17 bytes per cursor. A file with other options or a cursor of 0.2.0 is read once more per run. The 64th change of options within one file is refused. A second tap with other options is refused if it shares those two timestamps.
