#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "cli/client_options.h"
#include "common/identifiers.h"

namespace trafmat {

// Returns the feed that the option --feed gives by id or name. Only a name needs the cluster.
Result<FeedId> resolve_feed(const ClientOptions& client, const std::string& text);

// Replaces the id of each named feed in `document` with text such as "3 (amsterdam)", for tables.
// Keeps the ids if the cluster does not list its feeds.
void show_feed_names(const ClientOptions& client, boost::json::value& document);

}  // namespace trafmat
