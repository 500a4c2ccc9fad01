#pragma once

#include <cstdint>

#include "server/table_quorum.h"

namespace trafmat {

// The part of a table that TableStore maintains.
struct TableHeader {
  std::uint32_t revision = 0;  // Increases with every change, also of `voters`.
  VoterConfiguration voters;

  bool operator==(const TableHeader&) const = default;
};

}  // namespace trafmat
