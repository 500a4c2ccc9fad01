#pragma once

#include <google/protobuf/util/json_util.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <string>
#include <utility>

#include "common/text.h"
#include "protocol/server.pb.h"
#include "server/table_header.h"

// The stored form of a table: the JSON of a message that has the fields format_version and sha256.
namespace trafmat {

// The version that is written. Earlier ones only lack fields.
template <typename Message>
inline constexpr std::uint32_t kTableFormatVersion = 3;

[[nodiscard]] inline std::string compute_sha256(std::string_view text) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  // Every request's token is hashed, and looking up the algorithm costs more than running it.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  TRAFMAT_CHECK(EVP_Digest(text.data(), text.size(), digest.data(), nullptr, kAlgorithm, nullptr) ==
                1);
  return format_hex(digest);
}

template <typename Message>
void encode_table_header(const TableHeader& header, Message& message) {
  message.set_revision(header.revision);
  if (header.voters.sets.empty()) {
    return;
  }
  wire::VoterConfiguration& voters = *message.mutable_voters();
  voters.set_generation_id(header.voters.generation_id);
  voters.set_placement_version(header.voters.placement_version);
  for (const VoterSet& nodes : header.voters.sets) {
    voters.add_sets(format_id_list({nodes.begin(), nodes.end()}));
  }
}

template <typename Message>
Result<TableHeader> decode_table_header(const Message& message) {
  const wire::VoterConfiguration& voters = message.voters();
  TableHeader header{message.revision(), {voters.generation_id(), voters.placement_version()}};
  for (const std::string& list : voters.sets()) {
    TRAFMAT_ASSIGN(const auto nodes, parse_id_list("voters", list, kMaxNodeCount - 1));
    header.voters.sets.emplace_back(nodes.begin(), nodes.end());
  }
  return header;
}

template <typename Message>
[[nodiscard]] std::string serialize_table_message(
    Message message, std::uint32_t format_version = kTableFormatVersion<Message>) {
  message.clear_sha256();
  message.set_format_version(format_version);
  message.set_sha256(compute_sha256(message.SerializeAsString()));
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  TRAFMAT_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return text;
}

template <typename Message>
Result<Message> parse_table_message(const std::string& text, std::string_view description) {
  Message message;
  if (!google::protobuf::util::JsonStringToMessage(text, &message).ok() ||
      message.format_version() == 0 || message.format_version() > kTableFormatVersion<Message>) {
    return make_error(ErrorCode::kCorrupt, "not a {} with a format_version of at most {}",
                      description, kTableFormatVersion<Message>);
  }
  const std::string checksum = std::exchange(*message.mutable_sha256(), "");
  if (checksum != compute_sha256(message.SerializeAsString())) {
    return make_error(ErrorCode::kCorrupt, "the {} does not match its sha256 field", description);
  }
  return message;
}

}  // namespace trafmat
