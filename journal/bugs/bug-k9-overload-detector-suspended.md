# A slow node kept its tiles while a rebuild ran

Known from an earlier run; an independent tester (a model) wrote the script. A node that shared a processor with 16 busy
processes kept its tiles for 33 to 45 s after another node's restart, and queries got 503.

- **Cause.** No node became overloaded during a rebuild, and capacities do not change then. The slow node's own rebuild was
  the longest. Its delay was also only 0.1 to 0.7 s, so lifting the exemption alone would seldom have relieved it.
- **Fix.** During a rebuild or planned move and for 15 s afterward (without which the script took 37 and 42 s), a busy node whose mean delay is eight times that of every other node becomes
  overloaded. The exemption of 15 s after a failure remains, and a rebuild that delays several nodes overloads none.
- **Failed attempt.** The first version compared only delays. With 8 nodes on one core, seven nodes became overloaded in turn,
  each during the rebuild that the previous one had caused. The others must now be mostly idle, and a rebuild has one overload at most.
- **Test.** `OverloadDetectorTest.BusyNodeThatAloneDelaysARebuildIsOverloaded` and the three tests after it.
- **Result.** The node loses its tiles after 15 s.
- **Cost.** A second rebuild, if the node was slow only briefly.
