#pragma once

#include <cstdint>
#include <filesystem>

#include "common/result.h"

// Changes the cluster id in the data of a stopped etcd member. etcd stores it only at the start of
// each file of its write-ahead log, and refuses the messages of peers that have another one.
//
// Each record's CRC-32C also covers all earlier records. The successors of an id are therefore
// those 2^15 ids whose encoding has the same length and checksum, in a cycle.
namespace trafmat {

[[nodiscard]] std::uint64_t get_next_cluster_id(std::uint64_t id);

// Whether get_next_cluster_id leads from `base` to `id` in less than half a cycle. False if equal.
[[nodiscard]] bool is_later_cluster_id(std::uint64_t id, std::uint64_t base);

// As etcd decides whether to restart or to bootstrap.
[[nodiscard]] bool has_write_ahead_log(const std::filesystem::path& data_directory);

// Returns the new id after an interrupted write_cluster_id that has changed any file.
Result<std::uint64_t> read_cluster_id(const std::filesystem::path& data_directory);

// `id` must be equal to or later than the stored one. Writes only the files that have another.
Status write_cluster_id(const std::filesystem::path& data_directory, std::uint64_t id);

}  // namespace trafmat
