# Label tables and their answers exceeded the memory limit

- **Found by** an independent tester (a model): `clients/label_row_exceeds_memory, long_labels_exceed_memory, label_matrix_exceeds_memory, answers/label_queries_exceed_memory`.
- **Symptom:** 1,081 MiB on a node of 256 MiB for one row of commas; 340 for long labels; 450 to 700 for concurrent queries.
- **Cause:** a row had no limit, an upload reserved by line ends, evicted tables stayed uncharged, and all shards' responses were parsed at once.
- **Fix:** rows are bounded. The layout pass bounds the prefixes and label bytes before they are reserved. A table holds its reservation while anything refers to it. A coordinator reserves the responses, parses one at a time, and holds no table while it waits; a shard refuses too many pairs itself. My first two versions livelocked: coordinators held the memory, and then the analysts' share of it, that the tables needed.
- **Test:** `tests/system/queries/test_label_uploads.py`.
- **Cost:** on a small node, queries by many large tables load them repeatedly: the script that uploads ten tables of 900,000 rows and sends 90 queries took 39 s on three shared cores.
- **A tester then found** 429s and waits of 16 s for two tables during ingest at 192 MiB. Tables now wait only for each other, within half of the budget, and then reserve as a job; the slowest query took 3.4 s.
  An upload is refused by its true size, so 2 million rows now fit 192 MiB (146 MiB with random hosts). `test_table_that_exceeds_the_memory_limit_is_refused` checks that, and refuses 2.3 million instead.
