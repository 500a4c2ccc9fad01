#pragma once

#include <boost/json/object.hpp>

#include "query/execute/job_context.h"
#include "query/explore/export_format.h"
#include "query/explore/export_sink.h"
#include "query/explore/link_reader.h"

namespace trafmat {

// Writes the matrix of `reader` to `sink` in any format except kTar. The output depends only on the
// matrix, `format` and `description`. Buffers take about 1/16 of the memory limit at most; the
// result is kOverloaded if that does not become available. kGrb also uses free memory as a cache.
Task<Status> export_matrix(LinkReader& reader, ExportFormat format, boost::json::object description,
                           JobContext context, ExportSink& sink);

}  // namespace trafmat
