# The default sFlow direction omitted distinct packets of a short input

- Found by: the review in [test-changes-review.md](../test-changes-review.md). No release had it.
- Symptom: sflow-flow-samples.pcap gave 3 packets instead of its reference value 5, without a warning.
- Cause: The [fix of K12](bug-sflow-both-directions.md) let one ingress sample stand for all traffic of its port.
- Fix: By default, a port's ingress samples replace the egress samples of its packets from its second one on, or from its first at rate 1. Until then only the same packet is omitted, by a hash of the fields that forwarding keeps. Egress samples that counted meanwhile replace later ingress samples, as before, so longer inputs keep their totals. A warning gives the omitted number. `once` is unchanged.
- Rejected: Omitting only equal packets. Two samplers at 1:N draw the same packet once in N times, so nearly all traffic would count twice again.
- Test: `test_sflow_default_direction_warns_of_each_omitted_sample` failed before, in all 7 cases. The tests of the reference values use the default options again.
- Cost: The threshold is a choice: two is the lowest that gives the reference values. A port with only one ingress sample counts it beside its egress samples. Samples of such ports are hashed; speed was not measured.
