#include "server/feed_name_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/list_text.h"
#include "protocol/server.pb.h"
#include "server/table_format.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxNameLength = 64;
// Former names included. The table stays below etcd's limit of 1.5 MiB.
constexpr std::size_t kMaxNameCount = 8192;
constexpr std::size_t kMaxLabelTableCount = 256;

}  // namespace

bool is_feed_name(std::string_view text) {
  return !text.empty() && absl::ascii_isalpha(text.front()) && text != "all";
}

Status validate_feed_name(std::string_view name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (!is_feed_name(name) || name.size() > kMaxNameLength ||
      !std::ranges::all_of(name, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name={} must have 1 to {} letters, digits or \"._-\", start with a letter, "
                      "and not be \"all\"",
                      name, kMaxNameLength);
  }
  return {};
}

Result<FeedNameTable> FeedNameTable::parse(const std::string& text) {
  TRAFMAT_ASSIGN(const auto message,
                 parse_table_message<wire::FeedNameTable>(text, "feed name table"));
  FeedNameTable table;
  TRAFMAT_ASSIGN(table.header, decode_table_header(message));
  for (const wire::FeedName& entry : message.names()) {
    table.feeds_[entry.name()] = entry.feed();
    if (!entry.is_former()) {
      table.current_names_[entry.feed()] = entry.name();
    }
  }
  for (const wire::LabelTableName& entry : message.label_tables()) {
    table.label_tables_[entry.name()] = {entry.version(), entry.prefix_count(),
                                         entry.label_count()};
  }
  return table;
}

std::string FeedNameTable::serialize() const {
  wire::FeedNameTable message;
  encode_table_header(header, message);
  for (const auto& [name, feed] : feeds_) {
    wire::FeedName& entry = *message.add_names();
    entry.set_name(name);
    entry.set_feed(feed);
    entry.set_is_former(get_name(feed) != name);
  }
  for (const auto& [name, table] : label_tables_) {
    wire::LabelTableName& entry = *message.add_label_tables();
    entry.set_name(name);
    entry.set_version(table.version);
    entry.set_prefix_count(table.prefix_count);
    entry.set_label_count(table.label_count);
  }
  return serialize_table_message(std::move(message));
}

Result<FeedNameTable> FeedNameTable::create_initial(const std::vector<std::string>& names) {
  FeedNameTable table;
  for (FeedId feed = 0; feed < names.size(); ++feed) {
    TRAFMAT_TRY(table.set_name(feed, names[feed]));
  }
  table.header.revision = names.empty() ? 0 : 1;  // Any change in a running cluster supersedes it.
  return table;
}

FeedNameTable FeedNameTable::from_listing(const json::value& feeds) {
  FeedNameTable table;
  for (const json::value& entry : feeds.as_array()) {
    const auto feed = entry.at("feed").to_number<FeedId>();
    if (const json::value* name = entry.as_object().if_contains("name")) {
      table.current_names_[feed] = name->as_string();
      table.feeds_.emplace(name->as_string(), feed);
    }
    if (const json::value* names = entry.as_object().if_contains("former_names")) {
      for (const json::value& name : names->as_array()) {
        table.feeds_.emplace(name.as_string(), feed);
      }
    }
  }
  return table;
}

void FeedNameTable::append_names_json(FeedId feed, json::object& output) const {
  const std::string_view current_name = get_name(feed);
  if (current_name.empty()) {
    return;
  }
  output["name"] = current_name;
  json::array& former_names = output["former_names"].emplace_array();
  for (const auto& [name, named_feed] : feeds_) {
    if (named_feed == feed && name != current_name) {
      former_names.emplace_back(name);
    }
  }
}

Status FeedNameTable::set_name(FeedId feed, const std::string& name) {
  TRAFMAT_TRY(validate_feed_name(name));
  const auto entry = feeds_.find(name);
  if (entry == feeds_.end() && feeds_.size() >= kMaxNameCount) {
    return make_error(ErrorCode::kTooLarge,
                      "a cluster has at most {} current and former feed names", kMaxNameCount);
  }
  if (entry != feeds_.end() && get_name(entry->second) == name) {
    return entry->second == feed
               ? Status()
               : make_error(ErrorCode::kConflict, "name={} belongs to feed={}; rename that first",
                            name, entry->second);
  }
  feeds_[name] = feed;
  current_names_[feed] = name;
  ++header.revision;
  return {};
}

Status FeedNameTable::set_label_table(const std::string& name, const LabelTableEntry& entry) {
  if (!label_tables_.contains(name) && label_tables_.size() >= kMaxLabelTableCount) {
    return make_error(ErrorCode::kTooLarge, "a cluster has at most {} label tables",
                      kMaxLabelTableCount);
  }
  label_tables_[name] = entry;
  ++header.revision;
  return {};
}

Status FeedNameTable::remove_label_table(const std::string& name) {
  if (label_tables_.erase(name) == 0) {
    return make_error(ErrorCode::kNotFound, "name={} is no label table", name);
  }
  ++header.revision;
  return {};
}

std::string_view FeedNameTable::get_name(FeedId feed) const {
  const auto entry = current_names_.find(feed);
  return entry == current_names_.end() ? std::string_view() : entry->second;
}

Result<std::string> FeedNameTable::resolve_names(std::string_view parameter_name,
                                                 std::string_view list) const {
  std::vector<std::string> items = split_list(list);
  for (std::string& item : items) {
    if (!is_feed_name(item)) {
      continue;
    }
    const auto entry = feeds_.find(item);
    if (entry == feeds_.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}={} is neither the id nor the name of a feed", parameter_name, item);
    }
    item = std::to_string(entry->second);
  }
  return absl::StrJoin(items, ",");
}

}  // namespace trafmat
