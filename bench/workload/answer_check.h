#pragma once

#include "protocol/workload.pb.h"
#include "workload/oracle.h"

namespace trafmat {

// Compares every metric of an answer that passed the AnswerValidator with the oracle's. Of a
// history it checks one random point. A window listing has no metrics.
[[nodiscard]] wire::OracleCheck check_answer(const Oracle& oracle,
                                             const wire::SampledAnswer& sample);

}  // namespace trafmat
