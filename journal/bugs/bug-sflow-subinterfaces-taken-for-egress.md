# `--sflow-direction ingress` omitted the samples of a port with subinterfaces

Found by an independent tester (a model).

- **Symptom.** 999 of 1,000 samples were missing, without a loss.
- **Cause.** The one interface that all samples of a source shared was taken for its own, but was the uplink.
- **Fix.** An inferred direction excludes samples only after the device has sampled traffic twice.
- **Tests.** `SflowRepeatedTrafficTest.InferredDirectionExcludesOnlyRepeatedTraffic`.
- **Cost.** As in 0.4.0, `ingress` counts the samples of a device that samples only egress at aggregates.
