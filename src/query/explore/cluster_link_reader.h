#pragma once

#include "query/execute/job_context.h"
#include "query/explore/link_reader.h"
#include "query/explore/link_transform.h"
#include "query/explore/shard_messages.h"

namespace trafmat {

// Reads the selected links of a cut from the ExportServers of the nodes that hold it. If one of
// them fails, reading continues on the nodes that take over its tiles.
class ClusterLinkReader final : public LinkReader {
 public:
  ClusterLinkReader(ClusterView& cluster, const LayerSource& layers, Cut cut,
                    const LinkSelection& selection, JobContext context);

  Task<Result<LinkIndex>> build_index(std::size_t sample_stride) override;
  Task<Result<std::vector<LayerPtr>>> read_links(KeyRange range) override;

  // Makes the nodes release their layers before their idle timeout.
  Task<> close_sessions();

 private:
  ClusterView& cluster_;
  JobContext context_;
  CutShards shards_;
  bool has_filter_;
  wire::ExportRequest session_request_;  // The fields that all requests share.
};

}  // namespace trafmat
