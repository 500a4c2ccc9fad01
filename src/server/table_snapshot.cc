#include "server/table_snapshot.h"

#include <optional>

#include "common/file.h"
#include "protocol/server.pb.h"
#include "server/table_format.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kRecoveryRevisionGap = 100'000;

template <typename Message>
void add_newest_table(const std::vector<TableSnapshot>& snapshots, const char* table_name,
                      TableSnapshot& output) {
  const std::string key = get_table_key(table_name);
  std::optional<Message> newest;
  for (const TableSnapshot& snapshot : snapshots) {
    const auto entry = snapshot.find(key);
    if (entry == snapshot.end()) {
      continue;
    }
    if (const auto table = parse_table_message<Message>(entry->second, table_name);
        table && (!newest || table->revision() > newest->revision())) {
      newest = *table;
    }
  }
  if (newest) {
    newest->set_revision(newest->revision() + kRecoveryRevisionGap);
    output[key] = serialize_table_message(*newest);
  }
}

}  // namespace

std::string get_table_key(std::string_view table_name) {
  return "/trafmat/" + std::string(table_name);
}

TableSnapshot read_saved_tables(const std::filesystem::path& credentials_file,
                                const std::filesystem::path& feed_names_file) {
  TableSnapshot snapshot;
  for (const auto& [name, path] :
       {std::pair(kCredentialTableName, credentials_file), {kFeedNameTableName, feed_names_file}}) {
    if (Result<std::string> text = read_text_file(path)) {
      snapshot[get_table_key(name)] = std::move(*text);
    }
  }
  return snapshot;
}

TableSnapshot merge_saved_tables(const std::vector<TableSnapshot>& snapshots) {
  TableSnapshot merged;
  add_newest_table<wire::CredentialTable>(snapshots, kCredentialTableName, merged);
  add_newest_table<wire::FeedNameTable>(snapshots, kFeedNameTableName, merged);
  return merged;
}

}  // namespace trafmat
