#pragma once

#include <cstddef>
#include <span>

#include "common/cut.h"
#include "evaluate/job_context.h"
#include "explore/export_sink.h"
#include "explore/link_transform.h"
#include "tile/layer_source.h"

// The Graph Challenge's tar archive: the concatenation of its members.
namespace trafmat {

inline constexpr std::size_t kArchiveMemberPacketCount = get_window_size(kMinLevel);

// Returns the member "`member_index`.grb" for the selected links of the unpacked `layers`, which
// hold at most kArchiveMemberPacketCount packets.
[[nodiscard]] SharedBytes encode_archive_member(std::size_t member_index,
                                                std::span<const LayerPtr> layers,
                                                const LinkSelection& selection);

// Writes the archive of `cut`. An empty cut gives one empty matrix.
Task<Status> export_archive(LayerSource& source, Cut cut, LinkSelection selection,
                            JobContext context, ExportSink& sink);

}  // namespace trafmat
