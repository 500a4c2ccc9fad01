#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/result.h"
#include "server/table_header.h"

namespace trafmat {

struct LabelTableEntry {
  std::string version;  // In the LabelStore.
  std::uint32_t prefix_count = 0;
  std::uint32_t label_count = 0;
};

// The names of a cluster's feeds and label tables. A former name still selects its feed, until
// another feed takes it.
class FeedNameTable {
 public:
  static Result<FeedNameTable> parse(const std::string& text);
  [[nodiscard]] std::string serialize() const;

  // Names the feeds 0, 1 and so on.
  static Result<FeedNameTable> create_initial(const std::vector<std::string>& names);

  // Reads the `feeds` of GET /v1/feeds or /v1/status.
  static FeedNameTable from_listing(const boost::json::value& feeds);

  // Adds `name` and `former_names` to the description of `feed`, unless it has none.
  void append_names_json(FeedId feed, boost::json::object& output) const;

  [[nodiscard]] std::uint32_t get_revision() const { return header.revision; }

  // Whether it has no entry.
  [[nodiscard]] bool is_empty() const { return feeds_.empty() && label_tables_.empty(); }

  // Returns kConflict if `name` is the current name of another feed.
  Status set_name(FeedId feed, const std::string& name);

  // Returns an empty string for a feed without a name.
  [[nodiscard]] std::string_view get_name(FeedId feed) const;

  // Replaces each name in the comma-separated `list` with its feed's id, and keeps all other items.
  // The error for an unknown name refers to the parameter `parameter_name`.
  Result<std::string> resolve_names(std::string_view parameter_name, std::string_view list) const;

  [[nodiscard]] const auto& get_label_tables() const { return label_tables_; }
  Status set_label_table(const std::string& name, const LabelTableEntry& entry);
  Status remove_label_table(const std::string& name);

  TableHeader header;

 private:
  std::map<std::string, FeedId, std::less<>> feeds_;  // By current and former names.
  std::map<FeedId, std::string> current_names_;
  std::map<std::string, LabelTableEntry, std::less<>> label_tables_;
};

// Whether `text` is to be read as a name, rather than as an id, a range or "all".
[[nodiscard]] bool is_feed_name(std::string_view text);

// Returns kInvalidArgument, stating the rules.
Status validate_feed_name(std::string_view name);

}  // namespace trafmat
