# Every run thinned with the same draws

- Found by: an independent tester (a model)
- Symptom: 100 short runs kept 300 packets instead of about 50.
- Cause: The seed was constant.
- Fix: `collect` uses a random seed. Cursors describe the input, so resuming does not depend on it.
- Test: `test_runs_thin_independently`
- Cost: Two runs of `collect` thin differently. `analyze` stays reproducible.
