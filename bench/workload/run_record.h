#pragma once

#include <filesystem>

#include "common/result.h"
#include "protocol/workload.pb.h"

namespace trafmat {

Status write_run_record(const std::filesystem::path& path, const wire::RunRecord& record);

// Adds the measurements of the file at `path` to `record`. Returns kInvalidArgument
// if the file is malformed or the two belong to different runs.
Status merge_run_record(const std::filesystem::path& path, wire::RunRecord& record);

}  // namespace trafmat
