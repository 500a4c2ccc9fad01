#pragma once

#include <cstddef>
#include <span>

#include "common/cut.h"
#include "layers/layer_source.h"
#include "query/execute/job_context.h"
#include "query/explore/export_sink.h"
#include "query/explore/link_transform.h"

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
