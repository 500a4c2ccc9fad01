#pragma once

#include <boost/json/object.hpp>

namespace trafmat {

// Adds `unreported_logs` and `warnings` to the document of GET /v1/status. A warning needs an
// operator, although the cluster may still be healthy.
void append_status_warnings(boost::json::object& status);

}  // namespace trafmat
