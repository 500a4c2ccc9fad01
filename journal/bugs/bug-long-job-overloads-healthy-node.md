# One long job took the roles of a healthy node

Found by an independent tester (a model), in unreleased code.

- **Symptom.** Setting a label table of 3.5 million rows made a node with two workers overloaded.
- **Cause.** The pool counted a job's busy time continuously, but its CPU time only at its end, so the node's speed seemed to be 0.
- **Fix.** `WorkerPool::get_cpu_time` reads the clocks of the running workers.
- **Test.** `WorkerPoolTest.CpuTimeIncludesARunningJob`.
- **Cost.** One system call per running worker and load sample.
