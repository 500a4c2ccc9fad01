#include "cli/feed_names.h"

#include <boost/json/parse.hpp>

#include "common/text.h"
#include "server/feed_name_table.h"

namespace trafmat {
namespace {

namespace json = boost::json;

Result<FeedNameTable> fetch_feed_names(const ClientOptions& client) {
  TRAFMAT_ASSIGN(const std::string body, client.send_request({.path = "/v1/feeds"}));
  return FeedNameTable::from_listing(json::parse(body).at("feeds"));
}

// `key` is the field that holds `value`, directly or in a list.
void label_feeds(const FeedNameTable& names, std::string_view key, json::value& value) {
  if (json::object* object = value.if_object()) {
    for (auto& field : *object) {
      label_feeds(names, field.key(), field.value());
    }
  } else if (json::array* items = value.if_array()) {
    for (json::value& item : *items) {
      label_feeds(names, key, item);
    }
  } else if (value.is_int64() && (key == "feed" || key.ends_with("feeds"))) {
    const auto feed = value.to_number<FeedId>();
    if (const std::string_view name = names.get_name(feed); !name.empty()) {
      value = fmt::format("{} ({})", feed, name);
    }
  }
}

}  // namespace

Result<FeedId> resolve_feed(const ClientOptions& client, const std::string& text) {
  std::string id = text;
  if (is_feed_name(text)) {
    TRAFMAT_ASSIGN(const FeedNameTable names, fetch_feed_names(client));
    TRAFMAT_ASSIGN(id, names.resolve_names("--feed", text));
  }
  TRAFMAT_ASSIGN(const FeedId feed, parse_integer("--feed", id, 0, kMaxFeedCount - 1));
  return feed;
}

void show_feed_names(const ClientOptions& client, json::value& document) {
  if (const Result<FeedNameTable> names = fetch_feed_names(client)) {
    label_feeds(*names, "", document);
  }
}

}  // namespace trafmat
