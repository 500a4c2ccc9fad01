# `recover --force-takeover` refused feed names

- **Found by** an independent tester (a model).
- **Symptom:** `--force-takeover=amsterdam must be an integer`.
- **Cause:** the command parsed its arguments without the table of names.
- **Fix:** it reads that table from etcd. `publisher` always means the publisher's log.
- **Test:** `test_takeover_after_the_loss_of_two_hosts[amsterdam-0]`.
- **Cost:** none.
